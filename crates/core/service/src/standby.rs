//! What a standby in a far region tells the ledger that it follows.

use std::fmt;

use model::{ArchiveDigest, ArchiveOffset, Epoch, ExecutionDigest, OperatorName, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// A standby that is this far behind is reported to the operator.
pub const STANDBY_LAG_MAX_MS: u64 = 5_000;

/// The operator as whom a standby calls. No other may use its routes.
pub fn standby_operator() -> OperatorName {
    "standby".parse().expect("it is a name")
}

/// One machine's account of what it has on its disk. Each sends one to every data node, several times a second.
#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct StandbyReport {
    /// The standby's ID.
    #[schemars(with = "String")]
    pub standby: Uuid,
    /// The machine's name in the standby's cluster file.
    pub machine: String,
    /// The newest cut that it has checked and fsynced. A machine that is still being filled has none.
    pub position: Option<StandbyPosition>,
    /// Why it follows no further.
    pub stopped: Option<StandbyStop>,
    /// The number under which this node gave it the last policy that it has fsynced.
    pub saved_policy: Option<u32>,
}

/// The end of one stable epoch.
#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct StandbyPosition {
    #[schemars(with = "u64")]
    pub epoch: Epoch,
    /// The epoch's settlement time, in Unix milliseconds.
    #[schemars(with = "u64")]
    pub time: Timestamp,
    /// In the order of their numbers.
    pub partitions: Vec<PartitionPosition>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct PartitionPosition {
    #[schemars(with = "u64")]
    pub archive_end: ArchiveOffset,
    #[schemars(with = "u64")]
    pub archive_digest: ArchiveDigest,
    #[schemars(with = "u64")]
    pub digest: ExecutionDigest,
}

/// Why a standby's machine has stopped at its last good cut.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyStop {
    /// A later cut does not continue that one, whichever site it is read from.
    OtherHistory,
    /// The later records are the ledger's own, and do not add up.
    Unsound,
}

impl fmt::Display for StandbyStop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OtherHistory => "the ledger's history does not continue its own",
            Self::Unsound => "the ledger's later records do not add up",
        })
    }
}
