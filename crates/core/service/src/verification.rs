//! The messages of `meridian verify`, in which each node checks its replicas.
//!
//! A verification can take hours, so the command polls by repeating the same request. Each request
//! returns the progress so far, and tells the node that the result is still wanted.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use model::{Evidence, PartitionId, VerifyId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    /// Chosen at random for each run.
    #[schemars(with = "u64", range(min = 1))]
    pub id: VerifyId,
    /// Whether to write the verification's marker to the log. Every node must have had the request
    /// before that, because a node drops the images of a verification that it was not asked for.
    pub begin: bool,
    /// How fast the node may read its disk, in megabytes a second.
    pub mb_per_s: NonZeroU16,
    /// The partitions whose records in object storage this node need not read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(with = "Vec<u16>")]
    pub skip_old: Vec<PartitionId>,
}

/// Why a node takes no part in a verification.
#[derive(Clone, Copy, Debug)]
pub enum VerifyRefusal {
    /// It is running a different one.
    Busy,
    /// The verification has begun, and this process has no record of it. The node may have been
    /// migrated since, and its evidence would then differ from that of sound replicas.
    Interrupted,
}

/// One node's progress and results.
#[derive(Clone, Debug, Default, Deserialize, JsonSchema, Serialize)]
pub struct Verification {
    /// The node's replicas that have not reached the verification's marker in their logs.
    #[schemars(with = "Vec<u16>")]
    pub awaited: Vec<PartitionId>,
    /// How many replicas have reached the marker and are still being checked.
    pub under_way: usize,
    pub archive_bytes_read: u64,
    pub archive_bytes: u64,
    /// The results so far. They are large, so they are sent only while no check is under way.
    /// Only the same release of `meridian verify` can read them.
    #[schemars(with = "Vec<()>", extend("items" = { "type": "object" }))]
    pub replicas: Vec<ReplicaCheck>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ReplicaCheck {
    pub partition: PartitionId,
    pub damage: Vec<Damage>,
    /// `None` if the partition has no objects, or this replica was not to read them.
    pub objects: Option<ObjectsCheck>,
    /// This is `None` if corruption or an error kept the archive from being read to its end.
    pub evidence: Option<Evidence>,
    /// Why the check could not be finished.
    pub error: Option<String>,
}

/// What one replica has found in the object stores, each of which has its name here.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ObjectsCheck {
    /// The stores that it was to read, and those that it has left to the other site.
    pub read: Vec<String>,
    pub left: Vec<String>,
    /// The stores that it has had to stop reading, and why.
    pub unreachable: Vec<(String, String)>,
    /// How many objects each store lacked, and has been given.
    pub filled: BTreeMap<String, u64>,
    pub bad: Vec<BadObject>,
    /// How many more there are than it lists.
    pub more_bad: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct BadObject {
    pub object: String,
    /// The store whose copy is bad, or `None` if the object was wrong when it was made.
    pub store: Option<String>,
    pub fault: String,
}

/// The first place in a checkpoint file or an archive that cannot be read back as it was written.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Damage {
    pub part: StoredPart,
    /// The file's path within the data directory.
    pub file: String,
    /// The offset of the record or frame that is missing or fails its checksum.
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StoredPart {
    Archive,
    Checkpoint,
}
