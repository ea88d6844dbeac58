//! Holds back the steps that depend on the time, until another location has been asked for its clock.
//!
//! A machine may have been suspended with both its clocks, and nothing else would show that a deadline has passed.
//! While both sites serve, the other site would show a long suspension, so only a step that is nearly due waits: see
//! `probes`. A lone site asks the witness before every such step, since all its machines may have been suspended. That
//! round trip comes before the commit's own, and doubles the step's time. Only a hypervisor can stop both clocks, so
//! a leader without one still asks only for a step that is nearly due.
//!
//! To the rest of the node that is a delay in the network.

use std::collections::VecDeque;

use ledger::{Command, PartitionId, PaymentRequest, StepAction, Timestamp};
use replication::NodeId;

use super::estimate::time_limit;
use super::{ASK_WITNESS_EVERY, CachedClocks, Clocks};
use crate::batch::{Batch, Timing};
use crate::{Message, Time};

const ASK_EVERY: Time = Time::from_millis(1);

type Addressed = (PartitionId, Batch);

pub(crate) struct UncheckedSteps {
    /// See [`crate::Tuning::has_hypervisor`].
    has_hypervisor: bool,
    /// Each with its time of arrival.
    batches: VecDeque<(Time, Addressed)>,
    asked_at: Time,
}

impl UncheckedSteps {
    pub fn new(has_hypervisor: bool) -> Self {
        Self { has_hypervisor, batches: VecDeque::new(), asked_at: Time::ZERO }
    }

    /// Returns the batch, unless it must wait.
    pub fn pass(
        &mut self,
        batch: Addressed,
        clocks: &CachedClocks,
        now: Time,
    ) -> Option<Addressed> {
        let is_any_near = |commands: &[Command]| {
            let is_near = |limit| Clocks::is_near(clocks.entry_time(now), limit);
            commands.iter().filter_map(limit_of).any(is_near)
        };
        let may_have_lost_any_time = self.has_hypervisor && clocks.is_checked_by_witness();
        let must_wait = match (&batch.1, may_have_lost_any_time) {
            (Batch::Plain(commands, _), true) => commands.iter().any(depends_on_the_time),
            (Batch::Plain(commands, _), false) => is_any_near(commands),
            (Batch::Packed(packed), true) => packed.timing().matters,
            (Batch::Packed(packed), false) => {
                let is_far = |limit| Clocks::is_far(clocks.entry_time(now), limit);
                !packed.timing().first_limit.is_none_or(is_far) && is_any_near(&packed.unpack())
            }
        };
        if !must_wait {
            return Some(batch);
        }
        self.batches.push_back((now, batch));
        None
    }

    /// Forgets the batches that arrived before this time, whose calls have ended.
    pub fn expire(&mut self, before: Time) {
        while self.batches.pop_front_if(|(at, _)| *at < before).is_some() {}
    }

    pub fn release(&mut self, clocks: &Clocks) -> Option<Addressed> {
        Some(self.batches.pop_front_if(|(at, _)| *at <= clocks.checked_until())?.1)
    }

    /// The questions that are due, each with its receiver.
    pub fn questions(
        &mut self,
        clocks: &Clocks,
        witness: NodeId,
        now: Time,
    ) -> Vec<(NodeId, Message)> {
        let Some(&(newest, _)) = self.batches.back() else { return Vec::new() };
        let is_repeat = newest <= self.asked_at;
        if now < self.asked_at + if is_repeat { ASK_WITNESS_EVERY } else { ASK_EVERY } {
            return Vec::new();
        }
        self.asked_at = now;
        if clocks.is_checked_by_witness() {
            Vec::from_iter(clocks.question(now).map(|question| (witness, Message::Clock(question))))
        } else {
            clocks.probes(now).map(|(node, probe)| (node, Message::ClockProbe(probe))).collect()
        }
    }
}

pub(crate) fn timing_of(commands: &[Command]) -> Timing {
    let first_limit = commands.iter().filter_map(limit_of).min();
    Timing { matters: commands.iter().any(depends_on_the_time), first_limit }
}

/// The deadline or the expiry on which the command's outcome depends.
fn limit_of(command: &Command) -> Option<Timestamp> {
    match (command, command.payment()) {
        (Command::Mandate(mandate), _) => mandate.approval.map(|approval| approval.expires),
        (_, Some(PaymentRequest::Step(request))) => time_limit(request),
        _ => None,
    }
}

fn depends_on_the_time(command: &Command) -> bool {
    limit_of(command).is_some()
        || matches!(command.payment(), Some(PaymentRequest::Step(request))
            if request.step.ends_a_hold() || matches!(request.step.action, StepAction::Hold(..)))
}
