//! A follower lends its ledger to another thread, which applies the log to it.
//!
//! Invariant: while the ledger is lent out there is no leader, and no more is applied.

use std::mem;

use ledger::{CallRef, DecisionNotice, Event, Partition};
use replication::Replicator;

use super::Replica;
use crate::message::ReplicaRequest;
use crate::outbox::Outbox;
use crate::{ApplyTask, Config, Effect, Time};

/// A loan lasts a turn or two however short it is, and a follower must be able to outrun its
/// leader. So one replay takes this many times what a leader applies at a time.
const REPLAY_FACTOR: usize = 4;

/// What waits for the ledger to come back, and when it may go again.
#[derive(Debug, Default)]
pub(super) struct Loan {
    questions: Vec<(CallRef, ReplicaRequest)>,
    /// A peer's checkpoint that is to take its place.
    pub successor: Option<Box<Partition>>,
    pub missed_sweep: bool,
    pub next_at: Time,
}

impl Loan {
    pub fn keep(&mut self, origin: CallRef, question: ReplicaRequest, questions_max: usize) {
        if self.questions.len() < questions_max {
            self.questions.push((origin, question));
        }
    }
}

impl Replica {
    /// As follower, lends the ledger out with what has committed.
    pub fn lend(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Outbox) {
        let is_led_elsewhere = mail.leader(self.id).is_some_and(|leader| leader != mail.me);
        if self.leader.is_some() || is_led_elsewhere && mail.now < self.loan.next_at {
            return;
        }
        let (entries, more) =
            self.take_committed(replicator, REPLAY_FACTOR * self.bounds.apply_bytes);
        if let Some(ledger) = self.ledger.take_if(|_| !entries.is_empty()) {
            self.loan.next_at = if more { mail.now } else { mail.now + config.tuning.apply_gap };
            mail.effects.push(Effect::Apply(ApplyTask { ledger, entries, events: Vec::new() }));
        }
    }

    /// Returns the rulings that the replay came upon.
    pub fn take_back(
        &mut self,
        ApplyTask { mut ledger, events, .. }: ApplyTask,
        mail: &mut Outbox,
    ) -> impl Iterator<Item = DecisionNotice> + use<> {
        if let Some(successor) = self.loan.successor.take() {
            mail.effects.push(Effect::Discard(mem::replace(&mut ledger, successor)));
        }
        self.ledger = Some(ledger);
        if mem::take(&mut self.loan.missed_sweep) {
            self.archive(mail);
        }
        for (origin, question) in mem::take(&mut self.loan.questions) {
            self.ask(origin, question, mail);
        }
        let ruling = |event: &Event| {
            if let Event::Decided { notice: ruling, .. } = *event { Some(ruling) } else { None }
        };
        events.iter().filter_map(ruling).for_each(|ruling| self.latecomers.tell(ruling, mail));
        events.into_iter().filter_map(move |event| ruling(&event))
    }
}
