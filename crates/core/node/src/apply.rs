//! A batch of committed entries, together with the ledger state to which they are to be applied.
//!
//! A leader applies entries on the event loop, because clients are waiting for them. Most of a
//! node's replicas are followers, however, and applying their logs there too would take much of the
//! loop's time. A follower therefore moves its ledger into an [`ApplyTask`], and gets it back with
//! the entries applied. No state is shared between the threads, so none is locked.

use bytes::Bytes;
use ledger::{Event, Partition, PartitionId};

use crate::entry;

/// Call [`Self::run`] on any thread, and then return the task to the node with
/// [`Input::Applied`](crate::Input::Applied).
#[derive(Debug)]
pub struct ApplyTask {
    pub(crate) ledger: Box<Partition>,
    pub(crate) entries: Vec<Bytes>,
    pub(crate) events: Vec<Event>,
}

impl ApplyTask {
    pub fn partition(&self) -> PartitionId {
        self.ledger.id()
    }

    pub fn run(&mut self) {
        apply(&mut self.ledger, &std::mem::take(&mut self.entries), &mut self.events);
        // A follower acts only on the decisions that an ID's partition records. A gateway learns
        // the outcome from them if the credit partition's answer did not reach it.
        self.events.retain(|event| matches!(event, Event::Decided { tell: None, .. }));
    }
}

pub(crate) fn apply(ledger: &mut Partition, entries: &[Bytes], events: &mut Vec<Event>) {
    let commands: Vec<_> = entries.iter().flat_map(|payload| entry::commands(payload)).collect();
    ledger.prefetch(&commands);
    commands.into_iter().for_each(|command| ledger.apply(command, events));
}
