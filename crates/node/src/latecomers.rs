//! Calls that came to an ID's home while another call held the claim, and wait for its ruling.
//!
//! The credit's partition answers only the call whose claim was granted. The others' gateways may hold no
//! replica of the home, and would hear nothing until they asked again.
//! A call that finds no room here is only slower.

use ledger::{Origin, Ruling, TransferId};

use crate::Map;
use crate::mail::Mail;
use crate::message::Answer;

const CALLS_AN_ID_MAX: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Latecomers(Map<TransferId, Vec<Origin>>);

impl Latecomers {
    /// The ID must be claimed, so that it is sure to be ruled on.
    pub fn add(&mut self, id: TransferId, origin: Origin, ids_max: usize) {
        if self.0.len() < ids_max {
            let calls = self.0.entry(id).or_default();
            if calls.len() < CALLS_AN_ID_MAX && !calls.contains(&origin) {
                calls.push(origin);
            }
        }
    }

    pub fn tell(&mut self, ruling: Ruling, mail: &mut Mail) {
        for origin in self.0.swap_remove(&ruling.decision.transfer.id).unwrap_or_default() {
            mail.answer(origin, Answer::Ruled(ruling));
        }
    }
}
