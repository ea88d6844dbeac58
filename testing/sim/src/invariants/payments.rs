//! Judges each reply to a payment's call against the reference's decisions (P1, P2, P4, P10, P11, P13).
//!
//! A reply must be right for the payment as it stood at some instant during the call. What is right is
//! worked out here from the steps alone, without the gateway's code.

use ledger::StepAction::{Expire, Hold, Pay, Post, Return, Void};
use ledger::StepOutcome::{Declined, Expired, Held, Settled};
use ledger::{
    AccountId, BadStep, Epoch, FollowUp, LivePosition, MemberId, Partition, PaymentStep,
    StepDecision, StepKey, Timestamp, TransferId,
};
use node::Time;
use service::{Call, Caller, PaymentCall, PaymentHistory, PaymentReply, Reply, StepResult};

use crate::clock::WallClock;
use crate::failure::check;
use crate::nodes::{DATA, W};
use crate::payment_workload::{party, step_call};
use crate::world::World;

/// Wrong clocks can have pushed the ledger's time further ahead than a run can wait.
const EXPIRY_AWAITED_MS: i64 = 30_000;

/// The first leg's amount.
fn units(it: &StepDecision) -> u64 {
    it.step.payment.legs.first().amount.get()
}

fn invalid(reason: BadStep) -> Option<Reply> {
    Some(PaymentReply::Invalid(reason).into())
}

fn replay_if(is_same: bool, decision: &StepDecision) -> Option<Reply> {
    Some(if is_same { reply_of(decision, true) } else { Reply::Conflict })
}

/// The reply that tells of this decision.
fn reply_of(decision: &StepDecision, replayed: bool) -> Reply {
    match decision.as_plain() {
        Some(plain) => Reply::Decided { outcome: plain.outcome, time: plain.time, replayed },
        None => PaymentReply::Decided { result: decision.into(), replayed }.into(),
    }
}

/// If a reply tells of a decision, its step's number and whether it is a replay.
fn told_step(reply: &Reply) -> Option<(u8, bool)> {
    match reply {
        &Reply::Decided { replayed, .. } => Some((0, replayed)),
        Reply::Payment(told) => match **told {
            PaymentReply::Decided { result: StepResult { number, .. }, replayed } => {
                Some((number, replayed))
            }
            _ => None,
        },
        _ => None,
    }
}

/// The reply to the payee of a payment with these steps, or `None` if another must be decided first.
fn follow_up_reply(follow_up: FollowUp, steps: &[StepDecision]) -> Option<Reply> {
    let (first, ending) = (&steps[0], steps.get(1).filter(|_| steps[0].outcome == Held));
    match (follow_up, ending) {
        (FollowUp::Return(id, amount, code), _) => {
            let settled = ending.unwrap_or(first);
            if settled.outcome != Settled {
                return invalid(BadStep::NotSettled);
            }
            let mut left = units(settled);
            for it in steps {
                let Return { label, .. } = it.step.action else { continue };
                check!(units(it) <= left, "P11: {it:?} returns more than the {left} that is left");
                if label.return_id == id {
                    return replay_if((units(it), label.code) == (amount.get(), code), it);
                }
                left -= if it.outcome == Settled { units(it) } else { 0 };
            }
            invalid(BadStep::ExceedsOriginal).filter(|_| amount.get() > left)
        }
        _ if first.outcome != Held => invalid(BadStep::NotHeld),
        (_, Some(it)) if it.step.action == Expire => replay_if(true, it),
        (FollowUp::Void(code), Some(it)) => replay_if(it.step.action == Void(code), it),
        (FollowUp::Post(amount), Some(it)) => replay_if(
            it.step.action == Post && units(it) == amount.map_or(units(first), |it| it.get()),
            it,
        ),
        (FollowUp::Post(Some(amount)), None) if amount.get() > units(first) => {
            invalid(BadStep::ExceedsHold)
        }
        (FollowUp::Post(Some(amount)), None) if amount.get() < units(first) => {
            invalid(BadStep::Legs).filter(|_| first.step.payment.legs.as_slice().len() > 1)
        }
        _ => None,
    }
}

/// Checks the promises that a payment's steps must keep among themselves. The checker sees only the steps
/// that some client was shown.
fn check_steps(steps: &[StepDecision]) {
    let mut return_ids = Vec::new();
    for it in steps {
        match it.step.action {
            Pay(deadline) | Hold(deadline, _) => {
                let is_late = deadline.get().is_some_and(|deadline| it.time >= deadline);
                check!(!is_late || matches!(it.outcome, Declined(_)), "P13: {it:?} is too late");
            }
            Post | Void(_) | Expire => {
                let is_overdue = steps[0].expires().map(|expires| it.time >= expires);
                check!(
                    is_overdue == Some(it.outcome == Expired),
                    "P10: {it:?} ends {:?}",
                    steps[0]
                );
            }
            Return { label, .. } => {
                check!(!return_ids.contains(&label.return_id), "P11: {it:?} is decided twice");
                return_ids.push(label.return_id);
            }
        }
    }
}

impl World<'_> {
    /// The steps of a payment that the logs have decided, each with its epoch.
    pub fn steps(&self, id: TransferId) -> (Vec<Epoch>, Vec<StepDecision>) {
        self.invariants.reference(self.setup.placement.of_id(id)).steps(id).unzip()
    }

    pub fn check_payment_reply(&mut self, caller: Caller, call: &Call, sent: Time, reply: &Reply) {
        let id = match (call, reply) {
            (_, Reply::Retry(_)) => return,
            (&Call::Member(member, _), _) if !caller.acts_for(member) => {
                return check!(*reply == Reply::Forbidden, "{call:?} gets {reply:?}");
            }
            (Call::Member(member, asked), _) => {
                return self.check_member_reply(*member, asked, sent, reply);
            }
            (Call::PaymentChain(chain), _) => {
                return self.check_chain(caller, chain.transfers(), sent, reply);
            }
            (Call::Payment(call), _) => call.id(),
            (&Call::Lookup(id), _) => id,
            _ => return check!(false, "{call:?} gets {reply:?}"),
        };
        let ((epochs, steps), mut as_replay) = (self.steps(id), Some(reply.clone()));
        check_steps(&steps);
        if let Some((number, replayed)) = told_step(reply) {
            let key = StepKey { id, number };
            let place = steps
                .iter()
                .position(|it| it.step.key() == key && reply_of(it, replayed) == *reply);
            check!(place.is_some(), "P1: {call:?} gets {reply:?}, but the logs have {steps:?}");
            let place = place.expect("it was just checked");
            as_replay = replay_if(true, &steps[place]);
            let mut first_answers =
                self.answered_steps(Time::MAX).filter(|it| (it.0, it.2) == (key, false));
            check!(
                replayed || first_answers.next().is_none(),
                "P2: two calls have caused {:?}",
                steps[place]
            );
            self.check_epoch_is_durable(epochs[place]);
        }
        let known = epochs.partition_point(|&epoch| epoch <= self.last_acknowledged(sent));
        check!(
            (known..=steps.len())
                .any(|len| self.right_reply(caller, call, &steps[..len]) == as_replay),
            "{call:?} by {caller:?} gets {reply:?}, after {known} or more of {steps:?}"
        );
    }

    /// Each step is judged alone. One that this call decided must not have overtaken an earlier one.
    fn check_chain(&mut self, caller: Caller, chain: &[PaymentStep], sent: Time, reply: &Reply) {
        let replies =
            if let Reply::Batch(all) = reply { all } else { &vec![reply.clone(); chain.len()] };
        check!(replies.len() == chain.len(), "{chain:?} gets {reply:?}");
        let mut epochs = Vec::new();
        for (&step, reply) in chain.iter().zip(replies) {
            self.check_payment_reply(caller, &step_call(PaymentCall::Begin(step)), sent, reply);
            let epoch = self.steps(step.payment.id).0.first().copied();
            let has_overtaken =
                epochs.iter().any(|&earlier: &Option<_>| earlier.is_none() || earlier > epoch);
            check!(
                told_step(reply) != Some((0, false)) || !has_overtaken,
                "{step:?} overtakes in {chain:?}"
            );
            epochs.push(epoch);
        }
    }

    fn right_reply(&self, caller: Caller, call: &Call, steps: &[StepDecision]) -> Option<Reply> {
        let account = |id: AccountId| {
            self.invariants.reference(self.setup.placement.of_account(id)).ledger().account(id)
        };
        let owns = |id: AccountId| {
            caller == Caller::Operator || account(id).is_some_and(|it| caller.acts_for(it.member))
        };
        let is_declined = |it: &StepDecision| matches!(it.outcome, Declined(_));
        let step = if let Call::Payment(step) = call { Some(**step) } else { None };
        match (step, steps.first()) {
            (Some(PaymentCall::Begin(step)), _) if !owns(step.payment.debit) => {
                let is_open = account(step.payment.debit).is_some();
                Some(if is_open { Reply::Forbidden } else { Reply::DebitNotOpen })
            }
            (Some(PaymentCall::Begin(step)), first) => replay_if(first?.step == step, first?),
            (Some(PaymentCall::FollowUp(..)), None) => invalid(BadStep::UnknownTransfer),
            (Some(PaymentCall::FollowUp(_, follow_up)), Some(first)) => {
                let is_payee = owns(first.step.payment.legs.first().credit) && !is_declined(first);
                if is_payee || caller == Caller::Operator {
                    follow_up_reply(follow_up, steps)
                } else {
                    Some(Reply::Forbidden)
                }
            }
            (_, None) => Some(Reply::UnknownTransfer),
            (_, Some(first)) => {
                let is_credited =
                    first.step.payment.legs.as_slice().iter().any(|it| owns(it.credit));
                let is_party = owns(first.step.payment.debit) || is_credited && !is_declined(first);
                let mut shown = steps.to_vec();
                shown.retain(|it| {
                    !is_declined(it) || it.step.action == Post || owns(it.step.payment.debit)
                });
                Some(match first.as_plain() {
                    _ if !is_party => Reply::Forbidden,
                    Some(plain) if shown.len() == 1 => Reply::Decision(plain.into()),
                    _ => PaymentReply::History(PaymentHistory::of(&shown)).into(),
                })
            }
        }
    }

    /// The steps whose decisions clients were told before this time, each with that reply and whether it
    /// was a replay.
    pub(super) fn answered_steps(
        &self,
        before: Time,
    ) -> impl Iterator<Item = (StepKey, &Reply, bool)> {
        self.clients.calls.iter().filter_map(move |sent| {
            let Call::Payment(call) = &sent.call else { return None };
            let (_, reply) = sent.reply.as_ref().filter(|(at, _)| *at < before)?;
            let (number, replayed) = told_step(reply)?;
            Some((StepKey { id: call.id(), number }, reply, replayed))
        })
    }

    fn last_acknowledged(&self, before: Time) -> Epoch {
        let time = |reply: &Reply| match reply {
            &Reply::Decided { time, .. } => Some(time),
            Reply::Payment(told) if let PaymentReply::Decided { result, .. } = **told => {
                Some(result.time)
            }
            _ => None,
        };
        let latest = self.answered_steps(before).max_by_key(|it| time(it.1));
        let epoch = |(key, reply, replayed): (StepKey, &Reply, bool)| {
            let (epochs, steps) = self.steps(key.id);
            let place = steps
                .iter()
                .position(|it| it.step.key() == key && reply_of(it, replayed) == *reply);
            check!(place.is_some(), "P1: {reply:?} was acknowledged for {key:?}, and is lost");
            Some(epochs[place?])
        };
        latest.and_then(epoch).unwrap_or_default()
    }

    /// A position must be the sum of the member's accounts as an epoch with its time began.
    pub(super) fn check_position(
        &self,
        member: MemberId,
        told: (LivePosition, Timestamp),
        sent: Time,
    ) {
        let references = self.invariants.references();
        let sums_after = |epoch| {
            let images = references.iter().filter_map(|it| it.state_at(Epoch(epoch)));
            let (mut balance, mut held) = (0, 0);
            for ledger in images.map(|(_, image)| Partition::from(image.clone())) {
                for it in (0..9)
                    .filter_map(|it| ledger.account(party(it)))
                    .filter(|it| it.member == member)
                {
                    (balance, held) =
                        (balance + i128::from(it.balance.0), held + ledger.held(it.id));
                }
            }
            (balance, held)
        };
        let times =
            (0..).zip(&references[0].times[1..]).skip(self.last_acknowledged(sent).0 as usize);
        let mut sums =
            times.filter(|(_, time)| **time == told.1).map(|(epoch, _)| sums_after(epoch));
        check!(
            sums.any(|it| it == (told.0.balance, told.0.held)),
            "P4: member {member} is told {told:?}"
        );
    }

    /// Healing leaves the wall clocks alone. An operator acts only if a status says that holds wait for them,
    /// and does only what it asks: sets the wrong ones right, and then perhaps restarts two data nodes.
    pub fn settle_doubts_about_the_time(&mut self) {
        const HOLDS_WAIT: &str = "so holds, and steps";
        const RESTART: &str = "restart two data nodes";
        let says = |world: &Self, words: &str| {
            let nodes = world.machines.iter().filter_map(|it| it.node());
            nodes.flat_map(|it| it.status().waiting_for).any(|it| it.contains(words))
        };
        let has_wrong_clocks =
            self.machines.iter().filter(|it| it.has_had_a_wrong_clock).count() > 1;
        // One wrong clock must delay nothing, unless it is the witness's and every data node has restarted. To the
        // nodes, that is the same as if both sites had started with a wrong time.
        let has_restarted = |node| {
            self.machine(node).starts > 1
                || self.topology.machine(node).is_some_and(|it| it.since > 0)
        };
        let may_doubt_the_start = self.machine(W.id()).has_had_a_wrong_clock
            && (self.running() & DATA).iter().all(has_restarted);
        if self.clients.payments.is_none() || !has_wrong_clocks && !may_doubt_the_start {
            return;
        }
        self.run(crate::clock::ms(300));
        if !says(self, HOLDS_WAIT) {
            return;
        }
        let lead =
            |node| WallClock::lead_ms(self.machine(node).wall_clock.shows(self.now), self.now);
        let wrong = self.setup.nodes.those(|node| lead(node).abs() > WallClock::ERROR_MAX_MS);
        wrong.iter().for_each(|node| self.set_wall_clock(node, 0, 100));
        self.run(crate::clock::ms(300));
        self.await_that("holds go on, or the status asks for restarts", |world| {
            !says(world, HOLDS_WAIT) || says(world, RESTART)
        });
        if says(self, RESTART) {
            for node in (self.running() & DATA).iter().take(2) {
                self.restart(node.into());
                self.await_that("the cluster is back to normal", Self::is_normal);
            }
            self.await_that("holds go on after two restarts", |world| !says(world, HOLDS_WAIT));
        }
    }

    /// Nobody calls any more, so the leaders must end the holds by themselves.
    ///
    /// Healing leaves the wall clocks alone. If half of them are behind, the ledger's time may stand still for
    /// ever, so an operator then sets those right.
    pub fn await_expiries(&mut self) {
        let data = self.setup.nodes & DATA;
        let lead =
            |node| WallClock::lead_ms(self.machine(node).wall_clock.shows(self.now), self.now);
        let behind = data.those(|node| lead(node) < -WallClock::ERROR_MAX_MS);
        if self.clients.payments.is_some() && 2 * behind.count() >= data.count() {
            behind.iter().for_each(|node| self.set_wall_clock(node, 0, 100));
        }
        self.await_that("every hold has ended", |world| {
            let mut expiries =
                world.invariants.references().iter().filter_map(|it| it.ledger().next_expiry());
            expiries.all(|time| WallClock::lead_ms(time, world.now) > EXPIRY_AWAITED_MS)
        });
    }
}
