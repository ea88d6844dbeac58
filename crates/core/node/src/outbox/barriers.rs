//! Linearizable reads (P4), by barriers in the logs.
//!
//! A transfer is acknowledged only once every log has committed its epoch. A command that is sent
//! after that can therefore commit only in a later epoch. So a read waits for a *barrier*, which is
//! a command without any effect, and is then answered by any replica that has finished the epoch
//! before the barrier's. All the reads of a partition in one poll share a barrier.
//!
//! Invariant: a read is released only by a barrier that this process sent after the read arrived. An
//! earlier one could lie in or before the epoch of a transfer that was acknowledged in between.

use std::collections::VecDeque;

use ledger::{CallRef, Epoch, PartitionId};

use crate::message::{Query, Request};
use crate::outbox::Source;
use crate::{Sealed, Time};

pub(crate) struct Barriers {
    /// The name of the next barriers to be sent.
    next: CallRef,
    waiting: VecDeque<WaitingRead>,
}

struct WaitingRead {
    /// This barrier releases the read, and so does any later one, in any log.
    barrier: CallRef,
    since: Time,
    source: Source,
    partition: PartitionId,
    origin: CallRef,
    query: Sealed<Query>,
}

impl Barriers {
    pub fn new(first: CallRef) -> Self {
        Self { next: first, waiting: VecDeque::new() }
    }

    pub fn push(
        &mut self,
        source: Source,
        partition: PartitionId,
        origin: CallRef,
        query: Query,
        now: Time,
    ) {
        let barrier = self.next;
        self.waiting.push_back(WaitingRead {
            barrier,
            since: now,
            source,
            partition,
            origin,
            query: query.into(),
        });
    }

    /// If reads have arrived since the last call, returns a barrier and the logs to send it to.
    pub fn take_due(&mut self) -> Option<(CallRef, Vec<PartitionId>)> {
        let barrier = self.waiting.back().filter(|read| read.barrier == self.next)?.barrier;
        let new = self.waiting.iter().rev().take_while(|read| read.barrier == barrier);
        let mut partitions: Vec<_> = new.map(|read| read.partition).collect();
        partitions.sort_unstable();
        partitions.dedup();
        self.next.0 += 1;
        Some((barrier, partitions))
    }

    /// Returns the next read that may run, now that this barrier has committed in this epoch.
    pub fn release(
        &mut self,
        barrier: CallRef,
        epoch: Epoch,
    ) -> Option<(Source, PartitionId, Request)> {
        let is_covered =
            |read: &mut WaitingRead| (read.barrier.0..self.next.0).contains(&barrier.0);
        let WaitingRead { source, partition, origin, query, .. } =
            self.waiting.pop_front_if(is_covered)?;
        let query = query.open();
        let after = if query.needs_the_barriers_epoch() { epoch } else { epoch.previous() };
        Some((source, partition, Request { origin, after: Some(after), query }))
    }

    /// Drops the reads that arrived before this time, whose calls have been refused by now.
    pub fn expire(&mut self, before: Time) {
        while self.waiting.pop_front_if(|read| read.since < before).is_some() {}
    }
}
