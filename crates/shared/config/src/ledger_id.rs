//! The ledger ID, which names one history of the ledger, and the record of which ledger it
//! replaced.
//!
//! A recovery or a restore may lose acknowledged transfers, so the resulting ledger gets a new ID.
//! The IDs are ordered, so a client that reaches both old and new machines can tell which are
//! obsolete.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid};

/// The HTTP header, or gRPC metadata, in which every answer names its ledger and a request may name
/// one.
pub const LEDGER_HEADER: &str = "meridian-ledger";
/// Carries the [`Loss`] in the refusal of a request that names an older ledger.
pub const LOSS_HEADER: &str = "meridian-loss";

/// A UUIDv7 begins with a timestamp of this many bits, in milliseconds.
const TIMESTAMP_BITS: u32 = 48;

/// Returns a UUIDv7 that is greater than `after`, both as a number and as text.
///
/// The timestamp never falls behind that of `after`, even if this machine's clock is wrong. If it
/// did, clients would take the new ledger for the obsolete one, and would prefer the old machines.
pub fn new_ledger_id(after: Option<Uuid>) -> Uuid {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    let earliest = after.map_or(0, |id| (id.as_u128() >> (u128::BITS - TIMESTAMP_BITS)) + 1);
    let timestamp = now.max(earliest);
    assert!(timestamp < 1 << TIMESTAMP_BITS, "no ledger ID is greater than {after:?}");
    Builder::from_unix_timestamp_millis(timestamp as u64, &rand::random()).into_uuid()
}

/// The ledger that this one was recovered or restored from.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    pub ledger: Uuid,
    pub loss: Loss,
}

/// Why a cluster was made from a backup.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// To replace the old cluster, whose nodes stop serving if they meet one of these.
    Restore,
    /// For practice, while the old cluster goes on. No node stops for meeting one of these.
    Rehearsal,
}

/// Which of the transfers that the predecessor acknowledged may be missing from its successor.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Nothing,
    /// Those with this settlement time or a later one, in Unix seconds. JSON has it as RFC 3339 text.
    Since(#[serde(with = "rfc3339")] u64),
    Unknown,
}

/// The ledger that a caller was using has been replaced by a newer one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("ledger {old} has been recovered or restored as ledger {new}, and {loss}")]
pub struct LedgerChanged {
    pub old: Uuid,
    pub new: Uuid,
    pub loss: Loss,
}

impl LedgerChanged {
    /// Describes the change from `old` to `new`, where `predecessor` is the ledger that `new`
    /// replaced. The recorded loss applies only if `old` is that predecessor. A caller that missed
    /// an earlier recovery may have lost more, so its loss is unknown.
    pub fn between(old: Uuid, new: Uuid, predecessor: Option<Predecessor>) -> Self {
        let loss = predecessor.filter(|it| it.ledger == old).map_or(Loss::Unknown, |it| it.loss);
        Self { old, new, loss }
    }
}

impl Loss {
    /// Rounds the time down, so that the loss is never understated.
    pub fn since(time: SystemTime) -> Self {
        Self::Since(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
    }

    /// The least loss that includes both.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nothing, loss) | (loss, Self::Nothing) => loss,
            (Self::Since(one), Self::Since(other)) => Self::Since(one.min(other)),
            _ => Self::Unknown,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Nothing => "nothing",
            Self::Since(_) => "since",
            Self::Unknown => "unknown",
        }
    }

    /// The value of [`LOSS_HEADER`], which is `nothing`, `unknown` or a time.
    pub fn to_header(self) -> String {
        self.resend_since().unwrap_or_else(|| self.name().into())
    }

    /// Parses the value of [`LOSS_HEADER`]. A value that cannot be parsed means an unknown loss,
    /// which is the worst case.
    pub fn from_header(text: &str) -> Self {
        match text {
            "nothing" => Self::Nothing,
            _ => humantime::parse_rfc3339(text).map_or(Self::Unknown, Self::since),
        }
    }

    /// The time of [`Self::Since`], as RFC 3339 text.
    pub fn resend_since(self) -> Option<String> {
        match self {
            Self::Since(seconds) => Some(rfc3339::text(seconds)),
            Self::Nothing | Self::Unknown => None,
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Nothing => write!(out, "no acknowledged transfer was lost"),
            Self::Since(seconds) => {
                write!(
                    out,
                    "transfers acknowledged since {} may be missing",
                    rfc3339::text(seconds)
                )
            }
            Self::Unknown => {
                write!(out, "it is not known which acknowledged transfers are missing")
            }
        }
    }
}

mod rfc3339 {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Duration, UNIX_EPOCH};

    pub fn text(seconds: u64) -> String {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
    }

    pub fn serialize<S: Serializer>(seconds: &u64, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&text(*seconds))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<u64, D::Error> {
        let time =
            humantime::parse_rfc3339(&String::deserialize(input)?).map_err(D::Error::custom)?;
        Ok(time.duration_since(UNIX_EPOCH).map_err(D::Error::custom)?.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_successor_is_greater_even_if_its_predecessor_was_made_by_a_clock_far_ahead() {
        let ahead = Uuid::from_u128(0xf000_0000_0000_7fff_bfff_ffff_ffff_ffff);
        for mut id in [new_ledger_id(None), ahead] {
            for _ in 0..100 {
                let next = new_ledger_id(Some(id));
                assert!(next > id && next.to_string() > id.to_string(), "{next} follows {id}");
                assert_eq!(next.get_version_num(), 7);
                id = next;
            }
        }
    }

    #[test]
    fn a_loss_is_readable_in_the_cluster_file() {
        let since = json!({ "since": "2026-01-01T00:00:00Z" });
        for (loss, written) in [
            (Loss::Nothing, json!("nothing")),
            (Loss::Since(1_767_225_600), since),
            (Loss::Unknown, json!("unknown")),
        ] {
            assert_eq!(json!(loss), written);
            assert_eq!(serde_json::from_value::<Loss>(written).unwrap(), loss);
        }
    }
}
