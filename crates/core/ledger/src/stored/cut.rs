//! A backup cut: the state of every partition at the end of one epoch, taken while transfers
//! continue.
//!
//! No transfer is half done between two epochs, so a restore has none to complete. A cut is logged
//! after it was asked for, so it holds every transfer that had been acknowledged by then.
//!
//! The saved state holds no accounts, so it costs a running node very little. `rebuild` recomputes
//! them from the archive. It is not stored in checkpoints, so a replica that has restarted may lack
//! it.

use std::io;

use model::encoding::Decoder;
use model::{ArchiveDigest, ArchiveOffset, CutTag, PartitionId, Placement};
use serde::Serialize;

use super::version_13;
use crate::Epoch;
use crate::stored::StoredState;

/// One partition's part of a cut. It is the same on every replica.
#[derive(Clone, Debug, Serialize)]
pub struct BackupCut {
    pub(crate) state: StoredState,
    pub(crate) archive_end: ArchiveOffset,
}

/// One partition's part of a cut for a standby, which takes several a second.
///
/// It leaves out the open holds, which a [`Mirror`](crate::Mirror) derives from the archive. It also leaves out
/// the runs of the skip links, which are most of the rest, and which a promoted ledger begins anew.
#[derive(Clone, Debug)]
pub struct StandbyCut {
    /// Those of all the requests that its epoch has logged.
    pub tags: Vec<CutTag>,
    pub state: BackupCut,
}

impl BackupCut {
    pub fn partition(&self) -> PartitionId {
        self.state.id
    }

    pub fn placement(&self) -> Placement {
        self.state.placement
    }

    /// The cut's epoch. Parts with the same epoch belong together.
    pub fn epoch(&self) -> Epoch {
        self.state.epoch
    }

    /// The settlement time of that epoch. No transfer after the cut has an earlier one.
    pub fn time(&self) -> crate::Timestamp {
        self.state.time
    }

    pub fn rules(&self) -> crate::Rules {
        self.state.rules
    }

    pub fn tag(&self) -> CutTag {
        self.state.admin.cut.tag
    }

    pub fn archive_end(&self) -> ArchiveOffset {
        self.archive_end
    }

    pub fn archive_digest(&self) -> ArchiveDigest {
        self.state.archive_digest
    }

    pub fn digest(&self) -> crate::ExecutionDigest {
        self.state.digest
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(StoredState::VERSION, self)).expect("a vector takes any snapshot")
    }

    /// Gives the bytes of [`Self::to_bytes`] to `out` as they are made.
    pub fn write_to(&self, out: impl io::Write) -> io::Result<()> {
        postcard::to_io(&(StoredState::VERSION, self), out).map_err(io::Error::other)?.flush()
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        if let [version_13::VERSION, cut @ ..] = bytes {
            return Self::from_bytes(&version_13::convert(cut)?);
        }
        let mut decoder = Decoder(bytes);
        let state = StoredState::decode(decoder.take()?, &mut decoder)?;
        Ok(Self { state, archive_end: decoder.last()? })
    }
}
