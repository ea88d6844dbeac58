//! An operator has each node check its replicas. It can take hours, so the same order is sent again
//! and again: each time it tells the node that someone still cares, and gets the progress so far.

use std::num::NonZeroU16;

use ledger::{Evidence, PartitionId, VerifyId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    pub id: VerifyId,
    /// Whether to put the inspection in the log. Every node must have had the order before that.
    pub begin: bool,
    /// How fast the node may read its disk.
    pub mb_per_s: NonZeroU16,
}

/// The node is at work on another order.
#[derive(Clone, Copy, Debug)]
pub struct OtherVerification;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Verification {
    /// The node's replicas that have not come to the inspection in their logs.
    pub awaited: Vec<PartitionId>,
    /// How many have, and are still being checked.
    pub under_way: usize,
    pub archive_bytes_read: u64,
    pub archive_bytes: u64,
    /// Given only while none is under way, since they are large.
    pub replicas: Vec<ReplicaCheck>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ReplicaCheck {
    pub partition: PartitionId,
    pub damage: Vec<Damage>,
    /// `None` if damage or trouble kept the archive from being read to its end.
    pub evidence: Option<Evidence>,
    /// Why the check could not be finished.
    pub error: Option<String>,
}

/// The first place in a checkpoint's file, or in an archive, that cannot be read back as it was
/// written.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Damage {
    pub part: StoredPart,
    /// Within the data folder.
    pub file: String,
    /// Of the record or frame whose checksum fails, or that is missing.
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StoredPart {
    Archive,
    Checkpoint,
}
