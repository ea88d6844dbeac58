//! An *offer* is a new transfer or step that the gateway hands to execution before it has checked it.
//!
//! A transfer is logged only if its caller owns the account and its ID is unused. Only execution can see
//! either, and asking it first would cost each call two more hops between threads, and a post four. So
//! execution makes the checks, and logs the command at once if they all pass. It decides nothing else. In any
//! other case it responds with [`Response::OfferDeclined`], and the gateway takes
//! the call through its ordinary steps.
//!
//! Invariant: an offer yields only a command that those steps would have logged, given the same replicas' answers.

use ledger::{
    AccountId, ArchiveOffset, CallRef, Command, FollowUp, MemberId, Partition, PartitionId,
    PaymentStep, Placement, Preparation, Request, StepKey, StepRequest, Transfer, TransferId,
};
use serde::Serialize;
use service::Caller;

use crate::clocks::Doubt;
use crate::late_feeds::LateFeeds;
use crate::message::Response;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Offer {
    pub origin: CallRef,
    pub caller: Caller,
    pub asked: Asked,
    /// The ID's partition.
    pub home: PartitionId,
    /// The debit account's partition, unless only an earlier step can tell.
    pub debit: Option<PartitionId>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) enum Asked {
    Transfer(Transfer),
    /// A payment's first step.
    Begin(Box<PaymentStep>),
    FollowUp(TransferId, FollowUp),
}

impl From<Transfer> for Asked {
    fn from(transfer: Transfer) -> Self {
        Self::Transfer(transfer)
    }
}

impl From<PaymentStep> for Asked {
    fn from(step: PaymentStep) -> Self {
        step.as_transfer().map_or_else(|| Self::Begin(step.into()), Self::Transfer)
    }
}

impl Asked {
    /// The key under which it would be decided. A return is taken for its payment's first, as nearly all are.
    pub fn key(&self) -> StepKey {
        match self {
            Self::Transfer(transfer) => StepKey::first(transfer.id),
            Self::Begin(step) => StepKey::first(step.payment.id),
            &Self::FollowUp(id, FollowUp::Return(..)) => {
                StepKey { id, number: *StepKey::RETURNS.start() }
            }
            &Self::FollowUp(id, _) => StepKey { id, number: StepKey::ENDING },
        }
    }

    pub fn debit(&self) -> Option<AccountId> {
        self.first_leg().map(|it| it.debit)
    }

    /// The first leg, unless only an earlier step can tell.
    pub fn first_leg(&self) -> Option<Transfer> {
        match self {
            Self::Transfer(transfer) => Some(*transfer),
            Self::Begin(step) => Some(step.payment.first_leg()),
            Self::FollowUp(..) => None,
        }
    }
}

/// What execution knows as it checks offers.
pub(crate) struct Checks<'a, Ledgers> {
    /// Returns this node's replica of a partition.
    pub ledgers: Ledgers,
    pub placement: &'a Placement,
    pub doubt: Option<Doubt>,
}

impl<'a, Ledgers: Fn(PartitionId) -> Option<&'a Partition>> Checks<'a, Ledgers> {
    /// Returns the command and the log that it belongs in, if every check passes. The archive must lack the
    /// offer's key below `absent_below`.
    pub fn command(
        &self,
        offer: &Offer,
        absent_below: ArchiveOffset,
    ) -> Option<(PartitionId, Command)> {
        let (&Offer { origin, caller, .. }, home) = (offer, (self.ledgers)(offer.home)?);
        if absent_below < home.dedup_window_start() || home.recent_step(offer.asked.key()).is_some()
        {
            return None;
        }
        let command = match offer.asked {
            Asked::Transfer(transfer) => {
                let log = self.owned_by(caller, transfer.debit, offer.debit?)?;
                (log, Command::Transfer(Request { transfer, origin, absent_below }))
            }
            Asked::Begin(ref step) => {
                let log = self.owned_by(caller, step.payment.debit, offer.debit?)?;
                (log, self.step(StepRequest { step: **step, origin, absent_below, basis: None })?)
            }
            Asked::FollowUp(id, follow_up) => {
                let mut goal = Preparation::new(id, follow_up);
                let first = home.recent_step(goal.wanted())?.decision;
                let mut foregone = goal.found(first, None);
                while foregone.is_none() && goal.wanted() != offer.asked.key() {
                    foregone = goal.found(home.recent_step(goal.wanted())?.decision, None);
                }
                if foregone.is_some() {
                    return None;
                }
                let payee = first.step.payment.legs.first().credit;
                self.owned_by(caller, payee, self.placement.of_account(payee))?;
                let request = goal.absent(absent_below, origin, self.placement).ok()?;
                (self.placement.of_account(request.step.payment.debit), self.step(request)?)
            }
        };
        // What was just read may be corrupt. The next poll halts the node.
        (!home.is_corrupt()).then_some(command)
    }

    /// The response to a new hold whose payee's feed is too late, or may be. Refusing it here costs
    /// execution least, which matters because feeds are late when the node is busy.
    pub fn objection(&self, command: &Command, late: &LateFeeds) -> Option<Response> {
        let hold = late.at_risk(command)?;
        let Some(ledger) = (self.ledgers)(self.placement.of_account(hold.payee)) else {
            return Some(Response::OfferDeclined);
        };
        let owner = ledger.account(hold.payee).map(|it| it.member);
        late.refuses(hold, owner).then_some(Response::OfferRefused)
    }

    /// Returns the partition, if its replica here shows that the caller may act for the account.
    fn owned_by(&self, caller: Caller, account: AccountId, at: PartitionId) -> Option<PartitionId> {
        let ledger = (self.ledgers)(at)?;
        let owner = ledger.account(account).map(|it| it.member);
        (may_debit(caller, owner) && !ledger.is_corrupt()).then_some(at)
    }

    fn step(&self, request: StepRequest) -> Option<Command> {
        let is_in_doubt = self.doubt.is_some_and(|doubt| doubt.concerns_request(&request));
        (!is_in_doubt).then(|| request.into_command(false))
    }
}

/// Whether the caller may debit an account with this owner. An operator may even name an account
/// that does not exist, and the transfer is then declined.
pub(crate) fn may_debit(caller: Caller, owner: Option<MemberId>) -> bool {
    owner.map_or(caller == Caller::Operator, |owner| caller.acts_for(owner))
}
