//! Looks up a transfer by its ID, with any later steps. The first lookup waits for a barrier, and the others reuse its epoch.
//!
//! A decline tells of its debit account's funds. So a member sees a declined payment only if it is the
//! payer, and a declined return only if it is the payee.

use ledger::{
    AccountId, CallRef, Epoch, PartitionId, Placement, StepDecision, StepKey, StepOutcome,
    TransferId,
};
use serde::Serialize;
use service::{Caller, PaymentHistory, PaymentReply, Reply, RetryReason};

use super::HistoryQuery;
use crate::gateway::Outbox;
use crate::message::{Finding, Query, Request, Response, StepFinding};

#[derive(Serialize)]
pub(in crate::gateway) struct Lookup {
    caller: Caller,
    placement: Placement,
    /// `None` once the last step has been found.
    wanted: Option<StepKey>,
    fresh_after: Option<Epoch>,
    steps: Vec<StepDecision>,
    /// The payment's accounts whose owners have not been read yet, and those that are the caller's.
    unread: Vec<AccountId>,
    own: Vec<AccountId>,
    is_funding: bool,
}

impl Lookup {
    pub fn new(id: TransferId, caller: Caller, placement: Placement) -> Self {
        let (fresh_after, steps, unread, own) = Default::default();
        Self {
            caller,
            placement,
            wanted: Some(StepKey::first(id)),
            fresh_after,
            steps,
            unread,
            own,
            is_funding: false,
        }
    }

    fn look_up(&self, origin: CallRef, outbox: &mut Outbox) {
        let Some(key) = self.wanted else { return };
        let (home, query) = (self.placement.of_id(key.id), Query::Step(key, self.caller));
        match self.fresh_after {
            None => outbox.read(home, origin, query),
            after => outbox.send_request(home, Request { origin, after, query }),
        }
    }

    fn read_owners(&self, origin: CallRef, outbox: &mut Outbox) {
        for &account in &self.unread {
            outbox.read(self.placement.of_account(account), origin, Query::Account(account));
        }
    }

    fn take_finding(&mut self, found: StepFinding, origin: CallRef, outbox: &mut Outbox) {
        if self.wanted.take_if(|wanted| *wanted == found.key).is_some()
            && let Finding::Decided(step, _) = found.finding
        {
            if step.decision.as_plain().is_some_and(|it| it.transfer.is_reservation()) {
                self.is_funding = true;
                return;
            }
            let payment = step.decision.step.payment;
            if self.steps.is_empty() && self.caller != Caller::Operator {
                self.unread = payment.legs.as_slice().iter().map(|leg| leg.credit).collect();
                self.unread.push(payment.debit);
                self.read_owners(origin, outbox);
            }
            self.steps.push(step.decision);
            let next = StepKey { number: step.decision.next_number(), ..found.key };
            self.wanted = Some(next).filter(|_| step.decision.may_be_followed());
            self.fresh_after = found.after;
            self.look_up(origin, outbox);
        }
    }

    fn reply(&self) -> Reply {
        let is_shown = |it: &StepDecision| match it.outcome {
            _ if self.caller == Caller::Operator => true,
            StepOutcome::Declined(_) if it.step.key().number != StepKey::ENDING => {
                self.own.contains(&it.step.payment.debit)
            }
            _ => !self.own.is_empty(),
        };
        match self.steps.first() {
            None if self.is_funding => Reply::FundingId,
            None => Reply::UnknownTransfer,
            Some(first) if !is_shown(first) => Reply::Forbidden,
            Some(first) => {
                let shown: Vec<_> = self.steps.iter().copied().filter(is_shown).collect();
                match first.as_plain().filter(|_| shown.len() == 1) {
                    Some(plain) => Reply::Decision(plain.into()),
                    None => PaymentReply::History(PaymentHistory::of(&shown)).into(),
                }
            }
        }
    }
}

impl HistoryQuery for Lookup {
    fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.placement.all().any(test)
    }

    fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.look_up(origin, outbox);
        self.read_owners(origin, outbox);
    }

    fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        if let Response::Account(id, account) = response {
            self.unread.retain(|&it| it != id);
            self.own.extend(account.filter(|it| self.caller.acts_for(it.member)).map(|it| it.id));
        } else if let Response::Busy(_) = response {
            return Some(Reply::Retry(RetryReason::Overloaded));
        } else {
            self.take_finding(*response.into_finding()?, origin, outbox);
        }
        (self.wanted.is_none() && self.unread.is_empty()).then(|| self.reply())
    }
}
