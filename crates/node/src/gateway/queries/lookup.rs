//! A lookup: the ID's home says what became of it, and then the two accounts' owners say who may know.

use ledger::{AccountId, Decision, Origin, PartitionId, Placement, TransferId};
use service::{Caller, Reply};

use super::Query;
use crate::desk::{Fact, Matter};
use crate::mail::Mail;
use crate::message::{Answer, Work};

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

    fn matters(&self) -> impl Iterator<Item = (PartitionId, Matter)> {
        let home =
            self.decision.is_none().then(|| (self.placement.of_id(self.id), Matter::Decision(self.id)));
        let owner = |&account| (self.placement.of_account(account), Matter::Owner(account));
        home.into_iter().chain(self.parties.iter().map(owner))
    }
}

impl Query for Lookup {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.matters().any(|(partition, _)| test(partition))
    }

    fn start(&self, origin: Origin, mail: &mut Mail) {
        self.matters().for_each(|(partition, matter)| mail.work(partition, Work::Consult(origin, matter)));
    }

    fn hear(&mut self, answer: Answer, origin: Origin, mail: &mut Mail) -> Option<Reply> {
        let Answer::Fact(fact) = answer else { return None };
        let tell = |decision| Some(Reply::Decision(Box::new(decision)));
        match (*fact, self.decision) {
            (Fact::Decision(None), None) => Some(Reply::UnknownTransfer),
            (Fact::Decision(Some(decision)), None) if self.caller == Caller::Operator => tell(decision),
            (Fact::Decision(Some(decision)), None) => {
                self.decision = Some(decision);
                self.parties = vec![decision.transfer.debit, decision.transfer.credit];
                self.start(origin, mail);
                None
            }
            (Fact::Owner(_, Some(owner)), Some(decision)) if self.caller.acts_for(owner) => tell(decision),
            (Fact::Owner(account, _), Some(_)) => {
                self.parties.retain(|&party| party != account);
                self.parties.is_empty().then_some(Reply::Forbidden)
            }
            _ => None,
        }
    }
}
