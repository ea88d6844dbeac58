//! Looks up a transfer by its ID. The ID's partition gives the decision. A member may see it only
//! if it owns one of the two accounts, so their owners are read next.

use ledger::{AccountId, CallRef, Decision, PartitionId, Placement, TransferId};
use service::{Caller, Reply};

use super::Query;
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::query::{LeaderQuery, QueryResult};

pub(in crate::gateway) struct Lookup {
    id: TransferId,
    caller: Caller,
    placement: Placement,
    decision: Option<Decision>,
    /// The transfer's accounts whose owners have not been read yet.
    parties: Vec<AccountId>,
}

impl Lookup {
    pub fn new(id: TransferId, caller: Caller, placement: Placement) -> Self {
        Self { id, caller, placement, decision: None, parties: Vec::new() }
    }

    fn open_queries(&self) -> impl Iterator<Item = (PartitionId, LeaderQuery)> {
        let id_partition = self
            .decision
            .is_none()
            .then(|| (self.placement.of_id(self.id), LeaderQuery::Decision(self.id)));
        let owner = |&account| (self.placement.of_account(account), LeaderQuery::Owner(account));
        id_partition.into_iter().chain(self.parties.iter().map(owner))
    }
}

impl Query for Lookup {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.open_queries().any(|(partition, _)| test(partition))
    }

    fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        self.open_queries().for_each(|(partition, query)| {
            outbox.send_to_leader(partition, LeaderRequest::Query(origin, query))
        });
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let Response::Query(result) = response else { return None };
        let tell = |decision| Some(Reply::Decision(Box::new(decision)));
        match (*result, self.decision) {
            (QueryResult::Decision(None), None) => Some(Reply::UnknownTransfer),
            (QueryResult::Decision(Some(decision)), None) if self.caller == Caller::Operator => {
                tell(decision)
            }
            (QueryResult::Decision(Some(decision)), None) => {
                self.decision = Some(decision);
                self.parties = vec![decision.transfer.debit, decision.transfer.credit];
                self.start(origin, outbox);
                None
            }
            (QueryResult::Owner(_, Some(owner)), Some(decision)) if self.caller.acts_for(owner) => {
                tell(decision)
            }
            (QueryResult::Owner(account, _), Some(_)) => {
                self.parties.retain(|&party| party != account);
                self.parties.is_empty().then_some(Reply::Forbidden)
            }
            _ => None,
        }
    }
}
