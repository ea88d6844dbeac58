//! A follower applies its log on another thread, by moving its ledger into an [`ApplyTask`].
//!
//! Invariant: while a task has the ledger, the replica does not act as leader and takes no more
//! entries from the log. Otherwise entries could be applied out of order.

use std::mem;

use ledger::{CallRef, DecisionNotice, Event, Partition};
use replication::Replicator;

use super::Replica;
use crate::message::ReplicaRequest;
use crate::outbox::Outbox;
use crate::{ApplyTask, Config, Effect, Time};

/// Even a small task keeps the ledger for one or two iterations of the event loop, and a follower
/// must be able to apply faster than its leader in order to catch up. A task therefore takes this
/// many times the bytes that a leader applies at once.
const BATCH_FACTOR: usize = 4;

/// What is waiting for an apply task to return the ledger.
#[derive(Debug, Default)]
pub(super) struct AsyncApply {
    deferred: Vec<(CallRef, ReplicaRequest)>,
    /// A peer's checkpoint that arrived during the task, and replaces the task's ledger.
    pub successor: Option<Box<Partition>>,
    /// Whether a tick found the ledger away, so that its records have yet to be archived.
    pub missed_tick: bool,
    /// The earliest time for the next task.
    pub next_at: Time,
}

impl AsyncApply {
    /// Keeps a request until the ledger is back. If too many are waiting, it is dropped and the
    /// gateway retries.
    pub fn defer(&mut self, origin: CallRef, request: ReplicaRequest, deferred_max: usize) {
        if self.deferred.len() < deferred_max {
            self.deferred.push((origin, request));
        }
    }
}

impl Replica {
    /// If this replica is a follower, starts a task that applies its committed entries. While no
    /// other node leads, it does not wait for `apply_gap`, since it may be about to lead.
    pub fn start_async_apply(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        let is_led_elsewhere = outbox.leader(self.id).is_some_and(|leader| leader != outbox.me);
        if self.leader.is_some() || is_led_elsewhere && outbox.now < self.async_apply.next_at {
            return;
        }
        let (entries, more) =
            self.take_committed(replicator, BATCH_FACTOR * self.bounds.apply_bytes);
        if let Some(ledger) = self.ledger.take_if(|_| !entries.is_empty()) {
            self.async_apply.next_at =
                if more { outbox.now } else { outbox.now + config.tuning.apply_gap };
            outbox.effects.push(Effect::Apply(ApplyTask { ledger, entries, events: Vec::new() }));
        }
    }

    /// Takes the ledger back from a finished task, and returns the decisions that the task applied.
    pub fn finish_async_apply(
        &mut self,
        ApplyTask { mut ledger, events, .. }: ApplyTask,
        outbox: &mut Outbox,
    ) -> impl Iterator<Item = DecisionNotice> + use<> {
        assert!(self.ledger.is_none(), "an apply task returned a second copy of the ledger");
        assert!(self.leader.is_none(), "a replica began to lead without its ledger");
        if let Some(successor) = self.async_apply.successor.take() {
            outbox.effects.push(Effect::Discard(mem::replace(&mut ledger, successor)));
        }
        self.ledger = Some(ledger);
        if mem::take(&mut self.async_apply.missed_tick) {
            self.archive(outbox);
        }
        for (origin, request) in mem::take(&mut self.async_apply.deferred) {
            self.on_replica_request(origin, request, outbox);
        }
        let notice = |event: &Event| {
            if let Event::Decided { notice, .. } = *event { Some(notice) } else { None }
        };
        events
            .iter()
            .filter_map(notice)
            .for_each(|notice| self.duplicate_waiters.tell(notice, outbox));
        events.into_iter().filter_map(move |event| notice(&event))
    }
}
