//! Looks up a transfer by its ID. The ID's partition gives the decision. A member may see it only
//! if it is a party, so the accounts' owners are read next. The payee is a party only to a transfer
//! that settled, because a decline would tell it about the payer's funds.

use ledger::{
    AccountId, CallRef, Decision, DecisionNotice, Outcome, PartitionId, Placement, TransferId,
};
use service::{Caller, Reply};

use super::{HistoryQuery, Steps};
use crate::message::{Query, Response};
use crate::outbox::Outbox;

pub(in crate::gateway) struct Lookup {
    id: TransferId,
    caller: Caller,
    placement: Placement,
    decision: Option<Decision>,
    /// The transfer's accounts whose owners have not been read yet.
    parties: Vec<AccountId>,
    /// Takes the call over if the ID was used by a payment that is no plain transfer.
    steps: Option<Steps>,
}

impl Lookup {
    pub fn new(id: TransferId, caller: Caller, placement: Placement) -> Self {
        Self { id, caller, placement, decision: None, parties: Vec::new(), steps: None }
    }

    fn open_queries(&self) -> impl Iterator<Item = (PartitionId, Query)> {
        let id_partition = self
            .decision
            .is_none()
            .then(|| (self.placement.of_id(self.id), Query::Decision(self.id, self.caller)));
        let owner = |&account| (self.placement.of_account(account), Query::Account(account));
        id_partition.into_iter().chain(self.parties.iter().map(owner))
    }
}

impl HistoryQuery for Lookup {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.open_queries().any(|(partition, _)| test(partition))
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        if let Some(steps) = &mut self.steps {
            return steps.start(origin, outbox);
        }
        self.open_queries().for_each(|(partition, query)| outbox.read(partition, origin, query));
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        if let Some(steps) = &mut self.steps {
            return steps.on_response(response, origin, outbox);
        }
        let tell = |decision| Some(Reply::Decision(Box::new(decision)));
        match (response, self.decision) {
            (Response::Step(_), None) => {
                self.steps
                    .insert(Steps::new(self.id, self.caller, self.placement))
                    .start(origin, outbox);
                None
            }
            (Response::Unused(..), None) => Some(Reply::UnknownTransfer),
            (Response::Decided(notice), None) if notice.decision.transfer.is_reservation() => {
                Some(Reply::UnknownTransfer)
            }
            (Response::Decided(DecisionNotice { decision, .. }), None)
                if self.caller == Caller::Operator =>
            {
                tell(decision)
            }
            (Response::Decided(DecisionNotice { decision, .. }), None) => {
                self.decision = Some(decision);
                self.parties = vec![decision.transfer.debit];
                if decision.outcome == Outcome::Settled {
                    self.parties.push(decision.transfer.credit);
                }
                self.start(origin, outbox);
                None
            }
            (Response::Account(_, Some(account)), Some(decision))
                if self.caller.acts_for(account.member) =>
            {
                tell(decision)
            }
            (Response::Account(account, _), Some(_)) => {
                self.parties.retain(|&party| party != account);
                self.parties.is_empty().then_some(Reply::Forbidden)
            }
            _ => None,
        }
    }
}
