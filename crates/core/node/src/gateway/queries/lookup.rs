//! A lookup: the ID's home says what became of it, and then the two accounts' owners say who may
//! know.

use ledger::{AccountId, CallRef, Decision, PartitionId, Placement, TransferId};
use service::{Caller, Reply};

use super::Query;
use crate::message::{LeaderRequest, Response};
use crate::outbox::Outbox;
use crate::query_handler::{LeaderQuery, QueryResult};

pub(in crate::gateway) struct Lookup {
    id: TransferId,
    caller: Caller,
    placement: Placement,
    decision: Option<Decision>,
    /// The decision's accounts that may yet turn out to be the caller's.
    parties: Vec<AccountId>,
}

impl Lookup {
    pub fn new(id: TransferId, caller: Caller, placement: Placement) -> Self {
        Self { id, caller, placement, decision: None, parties: Vec::new() }
    }

    fn matters(&self) -> impl Iterator<Item = (PartitionId, LeaderQuery)> {
        let home = self
            .decision
            .is_none()
            .then(|| (self.placement.of_id(self.id), LeaderQuery::Decision(self.id)));
        let owner = |&account| (self.placement.of_account(account), LeaderQuery::Owner(account));
        home.into_iter().chain(self.parties.iter().map(owner))
    }
}

impl Query for Lookup {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.matters().any(|(partition, _)| test(partition))
    }

    fn start(&self, origin: CallRef, mail: &mut Outbox) {
        self.matters().for_each(|(partition, matter)| {
            mail.work(partition, LeaderRequest::Query(origin, matter))
        });
    }

    fn hear(&mut self, answer: Response, origin: CallRef, mail: &mut Outbox) -> Option<Reply> {
        let Response::Fact(fact) = answer else { return None };
        let tell = |decision| Some(Reply::Decision(Box::new(decision)));
        match (*fact, self.decision) {
            (QueryResult::Decision(None), None) => Some(Reply::UnknownTransfer),
            (QueryResult::Decision(Some(decision)), None) if self.caller == Caller::Operator => {
                tell(decision)
            }
            (QueryResult::Decision(Some(decision)), None) => {
                self.decision = Some(decision);
                self.parties = vec![decision.transfer.debit, decision.transfer.credit];
                self.start(origin, mail);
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
