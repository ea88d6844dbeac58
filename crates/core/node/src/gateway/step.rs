//! The gateway's part in a post, a void or a return. A payment's first step goes the way of a `transfer`.
//!
//! It looks up the steps before this one, as [`Preparation`] directs. The nearest replica will do
//! for that, so a step normally crosses the link once. But a missing step may only mean that the replica
//! is behind, so no call is refused for that until the replica has been asked again, after a barrier.
//! If a first step arrives meanwhile, the replica sends it unasked, and the barrier is not waited for.
//!
//! Invariant: nothing about a payment is revealed, and nothing is logged, until the caller is known to own
//! the account on whose behalf the step is taken.

use ledger::{
    AccountId, ArchiveOffset, BadStep, CallRef, Epoch, FollowUp, Foregone, PartitionId, Placement,
    Preparation, RecentStep, StepOutcome, StepRequest, TransferId,
};
use serde::Serialize;
use service::{Caller, PaymentReply, Reply, RetryReason};

use crate::gateway::Outbox;
use crate::message::{Finding, Query, Request, Response, StepFinding};
use crate::offer::may_debit;

#[derive(Serialize)]
pub(super) struct StepTask {
    /// What was asked for, and how far its lookups have come.
    goal: Preparation,
    stage: Stage,
    caller: Caller,
    placement: Placement,
    /// The payee's account, which the caller must own. The first step names it.
    account: Option<AccountId>,
    is_permitted: bool,
    has_logged: bool,
    /// A replica that has finished this epoch has every step that was acknowledged before the call.
    fresh_after: Option<Epoch>,
    needs_barrier: bool,
}

#[derive(Serialize)]
enum Stage {
    LookingUp,
    /// The lookups are done, and only the caller's rights are awaited.
    Ready(Box<Result<StepRequest, Reply>>),
    Logged,
}

impl StepTask {
    pub fn new(id: TransferId, follow_up: FollowUp, caller: Caller, placement: Placement) -> Self {
        let goal = Preparation::new(id, follow_up);
        Self {
            goal,
            stage: Stage::LookingUp,
            caller,
            placement,
            account: None,
            is_permitted: caller == Caller::Operator,
            has_logged: false,
            fresh_after: None,
            needs_barrier: false,
        }
    }

    /// Says that the call's offer may have been logged.
    pub fn note_offered(&mut self) {
        self.has_logged = true;
    }

    /// The step's partitions are not known in advance, and no epoch finishes without all of them.
    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        self.placement.all().any(test)
    }

    /// Sends the requests, for the first time or again.
    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.ask_for_owner(origin, outbox);
        self.look_up(origin, outbox);
    }

    fn ask_for_owner(&self, origin: CallRef, outbox: &mut Outbox) {
        if let Some(account) = self.account.filter(|_| !self.is_permitted) {
            outbox.ask(self.placement.of_account(account), origin, Query::Owner(account));
        }
    }

    fn look_up(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.stage = Stage::LookingUp;
        let (key, after) = (self.goal.wanted(), self.fresh_after);
        let (home, query) = (self.placement.of_id(key.id), Query::Step(key, self.caller));
        if self.needs_barrier && after.is_none() {
            outbox.read(home, origin, query);
        } else {
            outbox.send_request(home, Request { origin, after, query });
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match response {
            // The replica may be behind.
            Response::Owner(None) => {
                let account = self.account.filter(|_| !self.is_permitted)?;
                outbox.read(self.placement.of_account(account), origin, Query::Account(account));
            }
            Response::Owner(owner) if may_debit(self.caller, owner) => self.is_permitted = true,
            Response::Account(_, it) if may_debit(self.caller, it.map(|it| it.member)) => {
                self.is_permitted = true
            }
            Response::Owner(_) | Response::Account(..) => return Some(Reply::Forbidden),
            Response::Busy(_) if !self.has_logged => {
                return Some(Reply::Retry(RetryReason::Overloaded));
            }
            Response::Paused(_, side) => return Some(Reply::Retry(side.into())),
            // The step was logged after the call arrived, so its epoch serves as a barrier's would.
            Response::Undecided(_, epoch) if Some(epoch) > self.fresh_after => {
                let (id, follow_up) = self.goal.asked();
                (self.goal, self.fresh_after) = (Preparation::new(id, follow_up), Some(epoch));
                self.look_up(origin, outbox);
            }
            response => self.take_finding(*response.into_finding()?, origin, outbox),
        }
        // Only the answer that there is no such payment needs no rights.
        let Stage::Ready(next) = &self.stage else { return None };
        match **next {
            _ if !self.is_permitted && self.account.is_some() => None,
            Err(ref reply) => Some(reply.clone()),
            Ok(ref it) if outbox.view.doubt.is_some_and(|doubt| doubt.concerns_request(it)) => {
                Some(Reply::Retry(RetryReason::ClocksInDoubt))
            }
            Ok(request) => {
                let payers = self.placement.of_account(request.step.payment.debit);
                outbox.log(payers, request.into_command(false));
                (self.stage, self.has_logged) = (Stage::Logged, true);
                None
            }
        }
    }

    fn take_finding(&mut self, found: StepFinding, origin: CallRef, outbox: &mut Outbox) {
        let StepFinding { key, after, finding } = found;
        // A decision is true whenever it arrives. An absence is of use only as the latest lookup's result.
        let is_awaited = matches!(self.stage, Stage::LookingUp)
            && after >= self.fresh_after
            && (after.is_some() || !self.needs_barrier);
        let next = match finding {
            _ if key != self.goal.wanted() => return,
            Finding::Decided(step, at) => {
                self.needs_barrier = false;
                self.take_decision(step, at, origin, outbox).map(Err)
            }
            _ if !is_awaited => return,
            Finding::AbsentBelow(offset) => {
                self.unless_stale(self.goal.absent(offset, origin, &self.placement), after)
            }
        };
        self.fresh_after = self.fresh_after.max(after);
        match next {
            Some(next) => self.stage = Stage::Ready(next.into()),
            None => self.look_up(origin, outbox),
        }
    }

    /// Returns the reply, unless the next step must be looked up.
    fn take_decision(
        &mut self,
        RecentStep { decision, origin: cause }: RecentStep,
        at: Option<ArchiveOffset>,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        if self.account.is_none() {
            if decision.as_plain().is_some_and(|it| it.transfer.is_reservation()) {
                return Some(PaymentReply::Invalid(BadStep::UnknownTransfer).into());
            }
            // The payee is no party to a declined payment, which would tell it about the payer's funds.
            if matches!(decision.outcome, StepOutcome::Declined(_)) && !self.is_permitted {
                return Some(Reply::Forbidden);
            }
            self.account = Some(decision.step.payment.legs.first().credit);
            self.ask_for_owner(origin, outbox);
        }
        Some(match self.goal.found(decision, at)? {
            Foregone::Replay => {
                let (result, replayed) = ((&decision).into(), cause != Some(origin));
                PaymentReply::Decided { result, replayed }.into()
            }
            Foregone::Conflict => Reply::Conflict,
            Foregone::Invalid(reason) => PaymentReply::Invalid(reason).into(),
        })
    }

    /// Returns `None` for a refusal that may only mean that the replica is behind.
    fn unless_stale(
        &mut self,
        next: Result<StepRequest, BadStep>,
        after: Option<Epoch>,
    ) -> Option<Result<StepRequest, Reply>> {
        if after.is_none() && next.is_err() {
            self.needs_barrier = true;
            return None;
        }
        Some(next.map_err(|why| PaymentReply::Invalid(why).into()))
    }
}
