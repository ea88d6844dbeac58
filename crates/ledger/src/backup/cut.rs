//! One consistent cut of the whole ledger, taken while transfers flow: what a backup is made of.
//!
//! The register's keeper numbers each cut, and every delivery carries its sender's latest number. A partition
//! that meets a higher one takes its snapshot *before* it applies that delivery. A marker among the messages
//! would not do, since acknowledgements overtake those.
//! Invariant: no snapshot knows of a message, or an acknowledgement, that was sent after the other end's
//! snapshot. So every message is either applied in the cut or still in its sender's outbox there.
//!
//! A snapshot holds no accounts, and so costs a live node next to nothing: `revival` refolds them from the
//! archive. It is no part of a checkpoint, so a replica that has restarted may lack it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::partition::State;
use crate::{ArchiveDigest, ArchivePosition, Delivery, Partition, PartitionId, Placement, checkpoint};

/// Drawn at random by whoever asks for a cut. A snapshot that bears it was taken after the asking.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CutTag(pub u64);

/// The latest cut that a partition has had its part in.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct LatestCut {
    number: u64,
    /// Only the keeper knows it.
    tag: CutTag,
}

/// One partition's part of a cut. It is the same on every replica.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Snapshot {
    pub(crate) state: State,
    archive_end: ArchivePosition,
    archive_digest: ArchiveDigest,
}

impl Snapshot {
    pub fn partition(&self) -> PartitionId {
        self.state.channels.id
    }

    pub fn placement(&self) -> Placement {
        self.state.channels.placement
    }

    /// Snapshots belong together if they have the same.
    pub fn cut(&self) -> u64 {
        self.state.cut.number
    }

    /// Only the keeper's has one.
    pub fn tag(&self) -> CutTag {
        self.state.cut.tag
    }

    pub fn archive_end(&self) -> ArchivePosition {
        self.archive_end
    }

    pub fn archive_digest(&self) -> ArchiveDigest {
        self.archive_digest
    }

    /// Whether every transfer that had both its votes in the `earlier` cut has committed in this one. A transfer
    /// can be acknowledged on its votes alone, so a backup takes cuts until one covers its first.
    pub fn covers(cut: &[Self], earlier: &[Self]) -> bool {
        let has_all = |receiver: &Self| {
            let sent = earlier
                .iter()
                .map(|it| it.state.channels.by_partition[receiver.partition().index()].posted());
            sent.zip(&receiver.state.channels.by_partition).all(|(sent, channel)| sent <= channel.received())
        };
        cut.iter().all(|snapshot| has_all(snapshot) && !snapshot.state.barrier.holds_a_credit())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(checkpoint::VERSION, self)).expect("a vector takes any snapshot")
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [checkpoint::VERSION, rest @ ..] => postcard::from_bytes(rest).map_err(io::Error::other),
            _ => Err(io::Error::other("the snapshot is of another version of this program")),
        }
    }
}

impl Partition {
    /// Its part of the latest cut, unless this replica was loaded from a checkpoint since.
    pub fn snapshot(&self) -> Option<&Arc<Snapshot>> {
        self.snapshot.as_ref()
    }

    /// The messages to `other` with these numbers, which are still in the outbox.
    pub fn delivery(&self, other: PartitionId, numbers: Range<u64>) -> Delivery {
        self.channel(other).delivery(self.id(), numbers, self.state.cut.number)
    }

    pub(crate) fn begin_cut(&mut self, tag: CutTag) {
        if tag != self.state.cut.tag {
            self.state.cut.tag = tag;
            self.join_cut(self.state.cut.number + 1);
            let channels = &mut self.state.channels;
            channels.placement.all().for_each(|to| channels.send_to(to, Message::Blank));
        }
    }

    pub(crate) fn join_cut(&mut self, number: u64) {
        if number <= self.state.cut.number {
            return;
        }
        self.state.cut.number = number;
        // The recent rulings are nearly all of the state, and the archive has them.
        let without_window = self.state.id_claims.without_decisions(self.archive_end());
        let id_claims = std::mem::replace(&mut self.state.id_claims, without_window);
        let state = self.state.clone();
        self.state.id_claims = id_claims;
        let (archive_end, archive_digest) = self.archive_so_far();
        self.snapshot = Some(Arc::new(Snapshot { state, archive_end, archive_digest }));
    }
}
