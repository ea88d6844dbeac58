//! Holds back a lone site's steps that depend on the time, until the witness has been asked for its clock.
//!
//! To the rest of the node that is a delay in the network.

use std::collections::VecDeque;

use ledger::{Command, PartitionId, PaymentRequest, StepAction};

use super::{ASK_WITNESS_EVERY, Clocks};
use crate::{CheckValue, ClockReport, Time};

const ASK_EVERY: Time = Time::from_millis(1);

pub(crate) type Batch = (PartitionId, Vec<Command>, CheckValue);

#[derive(Default)]
pub(crate) struct UncheckedSteps {
    /// Each with its time of arrival.
    batches: VecDeque<(Time, Batch)>,
    asked_at: Time,
}

impl UncheckedSteps {
    /// Returns the batch, unless it must wait: see [`Clocks::checked_until`].
    pub fn pass(&mut self, batch: Batch, clocks: &Clocks, now: Time) -> Option<Batch> {
        if now < clocks.checked_until() || !batch.1.iter().any(depends_on_the_time) {
            return Some(batch);
        }
        self.batches.push_back((now, batch));
        None
    }

    /// Forgets the batches that arrived before this time, whose calls have ended.
    pub fn expire(&mut self, before: Time) {
        while self.batches.pop_front_if(|(at, _)| *at < before).is_some() {}
    }

    pub fn release(&mut self, clocks: &Clocks) -> Option<Batch> {
        Some(self.batches.pop_front_if(|(at, _)| *at <= clocks.checked_until())?.1)
    }

    pub fn question(&mut self, clocks: &Clocks, now: Time) -> Option<ClockReport> {
        let is_repeat = self.batches.back()?.0 <= self.asked_at;
        if now < self.asked_at + if is_repeat { ASK_WITNESS_EVERY } else { ASK_EVERY } {
            return None;
        }
        self.asked_at = now;
        clocks.question(now)
    }
}

fn depends_on_the_time(command: &Command) -> bool {
    match (command, command.payment()) {
        (Command::Mandate(mandate), _) => mandate.approval.is_some(),
        (_, Some(PaymentRequest::Step(it))) => {
            it.step.deadline().is_some()
                || it.step.ends_a_hold()
                || matches!(it.step.action, StepAction::Hold(..))
        }
        _ => false,
    }
}
