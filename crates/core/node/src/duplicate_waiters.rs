//! Duplicate requests that reached an ID's partition while another request held the claim. They
//! wait here for its decision, so that a retry is idempotent.
//!
//! The credit's partition answers only the call whose claim was granted. The others' gateways may
//! hold no replica of the home, and would hear nothing until they asked again. A call that finds no
//! room here is only slower.

use ledger::{CallRef, DecisionNotice, TransferId};

use crate::Map;
use crate::message::Response;
use crate::outbox::Outbox;

const CALLS_AN_ID_MAX: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct DuplicateWaiters(Map<TransferId, Vec<CallRef>>);

impl DuplicateWaiters {
    /// The ID must be claimed, so that it is sure to be ruled on.
    pub fn add(&mut self, id: TransferId, origin: CallRef, ids_max: usize) {
        if self.0.len() < ids_max {
            let calls = self.0.entry(id).or_default();
            if calls.len() < CALLS_AN_ID_MAX && !calls.contains(&origin) {
                calls.push(origin);
            }
        }
    }

    pub fn tell(&mut self, notice: DecisionNotice, outbox: &mut Outbox) {
        for origin in self.0.swap_remove(&notice.decision.transfer.id).unwrap_or_default() {
            outbox.respond(origin, Response::Decided(notice));
        }
    }
}
