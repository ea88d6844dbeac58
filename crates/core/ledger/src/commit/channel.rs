//! One end of an ordered, exactly-once channel between two partitions' logs: a transactional
//! outbox.
//!
//! The outbox is replicated state, so a message exists only once the command that caused it has
//! committed, and it survives a change of leader. Messages are numbered. The receiver logs them and
//! applies each once, in order. The node carries deliveries between leaders, and resends lost ones.
//!
//! Invariant: a message leaves the outbox only after the receiver has applied it. Otherwise a lost
//! delivery could leave a transfer with one leg.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::{AccountId, PartitionId};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Channel {
    outbox: VecDeque<Message>,
    acknowledged: u64,
    received: u64,
}

/// A run of one channel's messages, and the acknowledgement for the opposite direction.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Delivery {
    from: PartitionId,
    first: u64,
    messages: Vec<Message>,
    received: u64,
    /// The number of the sender's latest backup cut: see [`crate::BackupCut`].
    pub(crate) cut: u64,
}

impl Channel {
    /// How many messages have ever been put in the outbox.
    pub fn posted(&self) -> u64 {
        self.acknowledged + self.outbox.len() as u64
    }

    /// How many of them the other partition is known to have applied.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// How many of the other partition's messages have been applied here.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// The messages with these numbers, which are still in the outbox of the partition `from`.
    pub(crate) fn delivery(
        &self,
        from: PartitionId,
        numbers: std::ops::Range<u64>,
        cut: u64,
    ) -> Delivery {
        let offset = |number: u64| (number - self.acknowledged) as usize;
        let messages =
            self.outbox.range(offset(numbers.start)..offset(numbers.end)).copied().collect();
        Delivery { from, first: numbers.start, messages, received: self.received, cut }
    }

    pub(crate) fn enqueue(&mut self, message: Message) {
        self.outbox.push_back(message);
    }

    /// Used by `backup::rebuild`. The other messages keep their numbers.
    pub(crate) fn blank_out_votes(&mut self) {
        let votes = self
            .outbox
            .iter_mut()
            .filter(|it| matches!(it, Message::ClaimVote(..) | Message::DebitVote(..)));
        votes.for_each(|vote| *vote = Message::Blank);
    }

    /// Returns the messages that are next in order.
    pub(crate) fn accept(&mut self, mut delivery: Delivery) -> Vec<Message> {
        if let Some(done) = delivery.received.checked_sub(self.acknowledged) {
            self.outbox.drain(..done as usize);
            self.acknowledged = delivery.received;
        }
        self.received += delivery.keep_from(self.received);
        delivery.messages
    }
}

impl Delivery {
    pub fn from(&self) -> PartitionId {
        self.from
    }

    /// Whether it acknowledges more than this end has posted, which only a deposed leader can find.
    pub fn is_ahead_of(&self, channel: &Channel) -> bool {
        self.received > channel.posted()
    }

    pub fn message_count(&self) -> u64 {
        self.messages.len() as u64
    }

    pub(crate) fn messages(&self) -> &[Message] {
        &self.messages
    }

    /// The accounts that applying it will need.
    pub(crate) fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.messages.iter().filter_map(|message| match message {
            Message::ClaimVote(request, _) | Message::DebitVote(request, _) => {
                Some(request.transfer.credit)
            }
            Message::FinishDebit { transfer, .. } => Some(transfer.debit),
            _ => None,
        })
    }

    /// Drops the messages before number `next`, or all if there would be a gap. Returns how many
    /// remain.
    pub fn keep_from(&mut self, next: u64) -> u64 {
        let repeats = next.checked_sub(self.first).unwrap_or(u64::MAX).min(self.message_count());
        self.messages.drain(..repeats as usize);
        self.first = next;
        self.message_count()
    }
}
