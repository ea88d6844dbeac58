//! When a replica hands its stable records to its node's gateway, which serves live feeds from them.
//!
//! The replica knows no follower, and does no work for any. It only sends its batches of records sooner once some
//! feed is followed here. The rest is in `gateway::queries::feed::live`.

use ledger::{Epoch, EpochEnd, FeedNews, MemberId, PartitionId};

use super::Replica;
use crate::Time;
use crate::outbox::Outbox;

/// Records are sent at most once in each such interval of the node's clock. All replicas therefore send together, and a
/// follower gets one page for all partitions.
const PUSH_INTERVAL: Time = Time::from_millis(4);

#[derive(Debug, Default)]
pub(super) struct Followers {
    /// Whether there has ever been one.
    exist: bool,
    /// The last epoch that has made a record or closed a cut-off.
    newest: (Epoch, EpochEnd),
    announced: Option<EpochEnd>,
    next_interval: u128,
}

impl Followers {
    pub fn note_finished(&mut self, epoch: Epoch, end: EpochEnd) {
        if end != self.newest.1 {
            self.newest = (epoch, end);
        }
    }

    /// The epoch that must become stable for the feeds to show everything.
    pub fn awaited_epoch(&self) -> Option<Epoch> {
        self.exist.then_some(self.newest.0)
    }

    /// Whether to send the records up to this end now, instead of with the next batch for the archive.
    pub fn take_turn(&mut self, stable_end: EpochEnd, now: Time) -> bool {
        let interval = now.as_nanos() / PUSH_INTERVAL.as_nanos();
        let is_due =
            self.exist && self.announced != Some(stable_end) && interval >= self.next_interval;
        if is_due {
            self.next_interval = interval + 1;
        }
        is_due
    }

    /// The records up to this end must have been sent.
    pub fn announce(&mut self, partition: PartitionId, end: EpochEnd, outbox: &mut Outbox) {
        if self.announced.replace(end) != Some(end) {
            outbox.feed_news(partition, FeedNews::Stable(end.into()));
        }
    }
}

impl Replica {
    /// The gateway had to ask for a scan of this live feed. It is told where the feed ends, and can count on from
    /// there. It must be called between two epochs.
    pub(super) fn note_follower(&mut self, member: MemberId, outbox: &mut Outbox) {
        self.followers.exist = true;
        let end = (member, self.ledger().feed_end(member), self.ledger().archive_end());
        outbox.feed_news(self.id, FeedNews::Followed(end.into()));
    }
}
