//! The small files under `standby/` in a machine's data directory. Each is JSON with a checksum.

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use config::{Cluster, FollowedLedger, Node, Policy, Succession};
use ledger::BackupCut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use service::{PartitionPosition, StandbyPosition, StandbyStop};
use store::{Identity, StandbyDir};
use uuid::Uuid;

/// How the identity of a standby's directory differs from that of the node which it would become.
const STANDBY: &str = " (a standby)";

pub(super) trait Stored: Serialize + DeserializeOwned {
    const NAME: &str;

    fn load(data: &Path) -> Result<Option<Self>> {
        let parse = |json: Vec<u8>| serde_json::from_slice(&json);
        let parsed = StandbyDir::read(data, Self::NAME)?.map(parse).transpose();
        parsed.with_context(|| format!("standby/{} is of another release", Self::NAME))
    }

    fn save(&self, dir: &StandbyDir) -> Result<()> {
        Ok(dir.save(Self::NAME, &serde_json::to_vec(self)?)?)
    }
}

/// Bytes, which JSON has as base64.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "String", try_from = "String")]
pub(super) struct Blob(pub Vec<u8>);

impl From<Blob> for String {
    fn from(Blob(bytes): Blob) -> Self {
        BASE64_STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for Blob {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

/// Every partition's part of one cut.
#[derive(Clone, Deserialize, Serialize)]
#[serde(into = "Vec<Blob>", try_from = "Vec<Blob>")]
pub(super) struct Cut(pub Vec<BackupCut>);

impl Stored for Cut {
    const NAME: &str = "cut";
}

impl Cut {
    pub fn position(&self) -> StandbyPosition {
        let of_part = |part: &BackupCut| PartitionPosition {
            archive_end: part.archive_end(),
            archive_digest: part.archive_digest(),
            digest: part.digest(),
        };
        let (epoch, time) = (self.0[0].epoch(), self.0[0].time());
        StandbyPosition { epoch, time, partitions: self.0.iter().map(of_part).collect() }
    }
}

impl From<Cut> for Vec<Blob> {
    fn from(Cut(parts): Cut) -> Self {
        parts.iter().map(|part| Blob(part.to_bytes())).collect()
    }
}

impl TryFrom<Vec<Blob>> for Cut {
    type Error = anyhow::Error;

    fn try_from(parts: Vec<Blob>) -> Result<Self> {
        let parts = parts.iter().map(|Blob(bytes)| BackupCut::from_bytes(bytes));
        let parts = parts.collect::<Result<Vec<_>, _>>()?;
        let partitions = parts.first().context("it has no parts")?.placement().all();
        if !partitions.eq(parts.iter().map(BackupCut::partition)) {
            bail!("it lacks a part");
        }
        Ok(Self(parts))
    }
}

/// What the machine has learned of the ledger since its cluster file was written.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct Followed {
    pub ledger: FollowedLedger,
    /// As in that ledger's status.
    pub lost_ledger: Option<Uuid>,
    /// Whether the ledger said that it had lost transfers, while this machine still followed it.
    pub has_lost_history: bool,
}

impl Stored for Followed {
    const NAME: &str = "ledger";
}

impl Stored for Policy {
    const NAME: &str = "policy";
}

impl Stored for Succession {
    const NAME: &str = "succession";
}

/// Why a machine follows no further. It outlasts a restart, since the evidence may not.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Halt {
    Check(StandbyStop),
    /// The ledger has been recovered or restored as this one.
    Replaced(Uuid),
    GivenUp,
}

impl Stored for Halt {
    const NAME: &str = "stopped";
}

impl fmt::Display for Halt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Check(stop) => stop.fmt(formatter),
            Self::Replaced(by) => write!(formatter, "its ledger has been replaced by ledger {by}"),
            Self::GivenUp => {
                formatter.write_str("its ledger has given it up, or has moved to another standby")
            }
        }
    }
}

/// The cut that this data directory has, and why its machine follows no further. It changes nothing.
pub fn position_in(data: &Path) -> Result<(Option<StandbyPosition>, Option<Halt>)> {
    Ok((Cut::load(data)?.map(|cut| cut.position()), Halt::load(data)?))
}

/// The identity of this machine's directory until the promotion.
pub(super) fn standby_identity(cluster: &Cluster, node: &Node) -> Result<Identity> {
    let id = cluster.standby_id().context("this cluster file is not a standby's")?;
    let of_node = server::identity_of(cluster, node)?;
    Ok(Identity { cluster: id.to_string(), node: of_node.node + STANDBY, ..of_node })
}

pub(super) fn is_of_a_standby(identity: &Identity) -> bool {
    identity.node.ends_with(STANDBY)
}
