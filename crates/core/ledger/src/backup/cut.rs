//! A backup cut: a consistent cut of all partitions, taken while transfers continue.
//!
//! The admin partition numbers each cut, and every delivery carries its sender's latest number. A
//! partition that sees a higher number saves its state *before* it applies that delivery. A
//! Chandy-Lamport marker among the messages would not be enough, because acknowledgements overtake
//! messages.
//!
//! Invariant: no partition's part of a cut reflects a message or an acknowledgement that was sent
//! after the other end saved its part. Every message is therefore either applied in the cut or
//! still in its sender's outbox there. Otherwise a restore could lose one leg of a transfer.
//!
//! The saved state holds no accounts, so it costs a running node very little. `rebuild` recomputes
//! them from the archive. It is not stored in checkpoints, so a replica that has restarted may lack
//! it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::partition::State;
use crate::{
    ArchiveDigest, ArchiveOffset, Delivery, Partition, PartitionId, Placement, checkpoint,
};

/// A random number chosen by whoever asks for a cut. A cut that carries it was taken after the
/// request.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CutTag(pub u64);

/// The latest cut in which a partition has taken part.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct LatestCut {
    number: u64,
    /// Only the admin partition knows the tag.
    tag: CutTag,
}

/// One partition's part of a cut. It is the same on every replica.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct BackupCut {
    pub(crate) state: State,
    archive_end: ArchiveOffset,
    archive_digest: ArchiveDigest,
}

impl BackupCut {
    pub fn partition(&self) -> PartitionId {
        self.state.channels.id
    }

    pub fn placement(&self) -> Placement {
        self.state.channels.placement
    }

    /// The cut's number. Parts with the same number belong together.
    pub fn cut(&self) -> u64 {
        self.state.cut.number
    }

    /// The cut's tag, which only the admin partition's part has.
    pub fn tag(&self) -> CutTag {
        self.state.cut.tag
    }

    pub fn archive_end(&self) -> ArchiveOffset {
        self.archive_end
    }

    pub fn archive_digest(&self) -> ArchiveDigest {
        self.archive_digest
    }

    /// Whether every transfer that had both its votes in the `earlier` cut has been decided in this
    /// one.
    ///
    /// A transfer can be acknowledged on its votes alone, so a single cut could lack an
    /// acknowledged transfer. A backup therefore takes cuts until one covers its first.
    pub fn covers(cut: &[Self], earlier: &[Self]) -> bool {
        let has_all = |receiver: &Self| {
            let sent = earlier
                .iter()
                .map(|it| it.state.channels.by_partition[receiver.partition().index()].posted());
            sent.zip(&receiver.state.channels.by_partition)
                .all(|(sent, channel)| sent <= channel.received())
        };
        cut.iter().all(|snapshot| has_all(snapshot) && !snapshot.state.barrier.holds_a_credit())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(checkpoint::VERSION, self)).expect("a vector takes any snapshot")
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [checkpoint::VERSION, rest @ ..] => {
                postcard::from_bytes(rest).map_err(io::Error::other)
            }
            _ => Err(io::Error::other(
                "the backup cut was written by an incompatible version of Meridian",
            )),
        }
    }
}

impl Partition {
    /// This partition's part of the latest cut, unless the replica has been loaded from a
    /// checkpoint since.
    pub fn backup_cut(&self) -> Option<&Arc<BackupCut>> {
        self.backup_cut.as_ref()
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
        // The dedup window is nearly all of the state, and the archive has the same decisions, so
        // it is left out.
        let without_window = self.state.id_claims.without_decisions(self.archive_end());
        let id_claims = std::mem::replace(&mut self.state.id_claims, without_window);
        let state = self.state.clone();
        self.state.id_claims = id_claims;
        let (archive_end, archive_digest) = self.archive_so_far();
        self.backup_cut = Some(Arc::new(BackupCut { state, archive_end, archive_digest }));
    }
}
