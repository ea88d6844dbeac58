//! What a standby in a far region tells the ledger that it follows.

use std::time::Duration;

use std::fmt;

use model::{ArchiveDigest, ArchiveOffset, Epoch, ExecutionDigest, OperatorName, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// How long the answer to a restriction waits for the standby.
pub const STANDBY_WAIT: Duration = Duration::from_secs(2);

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
    /// The other machines of its site, any of which may have more than it has.
    pub neighbours: Vec<String>,
    /// The newest cut that it has checked and fsynced. A machine that is still being filled has none.
    pub position: Option<StandbyPosition>,
    /// Why it follows no further.
    pub stopped: Option<StandbyStop>,
    /// The number under which this node gave it the last policy that it has fsynced.
    pub saved_policy: Option<u32>,
    /// When the first of its certificates expires, in Unix seconds.
    pub expires: Option<i64>,
    /// The newest rules that its release knows.
    pub newest_rules: u8,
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

impl StandbyPosition {
    /// Its age by a clock that shows this Unix time. It is unknown if that clock is clearly behind the ledger's time,
    /// because such a clock would make an old position look new.
    pub fn age_ms(&self, now_ms: u64) -> Option<u64> {
        let is_slow = self.time.0.saturating_sub(now_ms) >= crate::NodeStatus::CLOCK_OFFSET_MAX_MS;
        (!is_slow).then(|| now_ms.saturating_sub(self.time.0))
    }

    /// The same for a caller that has known of this position for a while. It is at least that old, whatever any wall
    /// clock says.
    pub fn lag_ms(&self, now_ms: u64, known_for: std::time::Duration) -> u64 {
        self.age_ms(now_ms).unwrap_or(0).max(known_for.as_millis() as u64)
    }
}

/// Why a standby's machine has stopped at its last good cut.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyStop {
    /// A later cut does not continue that one, whichever site it is read from.
    OtherHistory,
    /// The later records are the ledger's own, and do not add up.
    Unsound,
    /// A cause of a later release.
    #[serde(other)]
    #[schemars(skip)]
    Other,
}

impl fmt::Display for StandbyStop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OtherHistory => "the ledger's history does not continue its own",
            Self::Unsound => "the ledger's later records do not add up",
            Self::Other => "the cause is newer than this program",
        })
    }
}

/// What one of the ledger's nodes has heard of the standby since it started.
#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct StandbyStatus {
    #[schemars(with = "String")]
    pub id: Uuid,
    /// Whether it followed an earlier ledger, and so does not follow this one.
    pub is_obsolete: bool,
    pub machines: Vec<StandbyMachine>,
}

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct StandbyMachine {
    pub name: String,
    /// The age of its newest cut, if it has one.
    pub lag_ms: Option<u64>,
    pub stopped: Option<StandbyStop>,
    /// When the first of its certificates expires, in Unix seconds.
    pub expires: Option<i64>,
    /// The newest rules that its release knows.
    pub newest_rules: u8,
}

impl StandbyStatus {
    /// How much a promotion would lose now, if that is known.
    pub fn lag_ms(&self) -> Option<u64> {
        self.machines.iter().filter_map(|machine| machine.lag_ms).min()
    }

    pub(crate) fn warnings(&self) -> Vec<String> {
        if self.is_obsolete {
            return vec![
                "this ledger has no standby yet; set one up, or run `meridian standby remove`"
                    .into(),
            ];
        } else if self.machines.is_empty() {
            return vec!["no machine of the standby reports; see docs/standby.md".into()];
        }
        let warning = |StandbyMachine { name, lag_ms, stopped, .. }: &StandbyMachine| {
            let state = match (stopped, lag_ms) {
                (Some(stop), _) => format!("has stopped, because {stop}"),
                (None, None) => "has no cut yet".into(),
                (None, Some(..STANDBY_LAG_MAX_MS)) => return None,
                (None, Some(lag_ms)) => format!("is {} s behind", lag_ms / 1000),
            };
            Some(format!("{name} of the standby {state}"))
        };
        self.machines.iter().filter_map(warning).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_slow_clock_does_not_make_an_old_position_look_new() {
        let position =
            StandbyPosition { epoch: Epoch(1), time: Timestamp(1_000_000), partitions: Vec::new() };
        let ages = [1_007_000, 999_900, 400_000].map(|now_ms| position.age_ms(now_ms));
        assert_eq!(ages, [Some(7_000), Some(0), None]);
        assert_eq!(position.lag_ms(400_000, Duration::from_secs(7)), 7_000);
        assert_eq!(position.lag_ms(1_009_000, Duration::from_secs(7)), 9_000);
    }
}
