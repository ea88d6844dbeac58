//! A batch of committed entries, together with the ledger state to which they are to be applied.
//!
//! A leader applies at once, since clients wait for it. But most of a node's partitions are led
//! elsewhere, and applying those on the same thread would take half its time. So such a ledger is
//! lent out with a few milliseconds' entries, and comes back with them applied. Nothing is shared,
//! so nothing is locked.

use bytes::Bytes;
use ledger::{Event, Partition, PartitionId};

use crate::entry;

/// Call [`Self::run`] on any thread, and hand it back to the node.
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
        // A gateway that the leader did not tell learns of a ruling from the ID's home.
        self.events.retain(|event| matches!(event, Event::Decided { tell: None, .. }));
    }
}

pub(crate) fn apply(ledger: &mut Partition, entries: &[Bytes], events: &mut Vec<Event>) {
    let commands: Vec<_> = entries.iter().flat_map(|payload| entry::commands(payload)).collect();
    ledger.prefetch(&commands);
    commands.into_iter().for_each(|command| ledger.apply(command, events));
}
