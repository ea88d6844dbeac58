//! The cluster as one node sees it. Serialised as JSON, this is `meridian status --json`.

use serde::{Deserialize, Serialize};

use crate::Versions;

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Status {
    /// The node whose view this is.
    pub seen_by: String,
    pub mode: Mode,
    /// The site that holds the witness's grant: "a" or "b".
    pub grant: Option<String>,
    /// Grows with each grant.
    pub grant_epoch: u64,
    /// The site that an operator has ordered out. The order has taken effect once the other holds
    /// the grant.
    pub evicted: Option<String>,
    /// Whether the node whose view this is sends callers elsewhere: it is starting, stopping,
    /// drained or evicted.
    pub draining: bool,
    /// Grows with each change of the machines, and with each step of a move.
    pub topology_version: u64,
    /// Whether replicas have yet to move to a new machine, or off one that is leaving.
    pub moving: bool,
    /// What stands between the cluster and normal service, in plain words.
    pub waiting_for: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub partitions: Vec<PartitionStatus>,
}

impl Status {
    /// Whether a load balancer should send calls to the node whose view this is.
    pub fn is_ready(&self) -> bool {
        self.mode != Mode::Unavailable
            && !self.draining
            && self.nodes.iter().any(|node| node.name == self.seen_by && node.ready)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Every partition commits in both sites.
    Normal,
    /// One site serves alone, under the grant.
    Degraded,
    /// One site serves under the grant, and the other is catching up.
    Recovering,
    /// Some partition cannot be served from here.
    Unavailable,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct NodeStatus {
    pub name: String,
    /// "a", "b" or "witness".
    pub site: String,
    #[serde(flatten)]
    pub machine: MachineStatus,
    pub up: bool,
    /// Whether it is up, may vote again since its last start, and is level in all its partitions.
    pub ready: bool,
    pub drain_state: DrainState,
    /// What it ran when it last spoke to the node whose view this is, if it ever has.
    pub release: Option<String>,
    pub protocol: Option<Versions>,
    /// Summed over its partitions.
    pub entries_behind: u64,
    pub catch_up: Option<CatchUp>,
    /// From the node whose view this is, while the two are in contact.
    pub round_trip_us: Option<u64>,
    /// How long its log has lately taken to sync, while it is up.
    pub disk_sync_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    #[default]
    Serving,
    /// By an operator's order, it works only where no other node can.
    Drained,
    /// It has been told to stop, and is handing over.
    Stopping,
    /// It is down, and said so first.
    Stopped,
}

/// Which machine has a node's name.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct MachineStatus {
    /// The version of the topology that brought it in: 0 for a founder.
    pub since: u64,
    /// Where members call it, and where its peers do. A founder's are only in the cluster file.
    pub api: Option<String>,
    pub peer: Option<String>,
    /// Whether its replicas are moving away, after which it is removed.
    pub leaving: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct CatchUp {
    pub percent: u8,
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PartitionStatus {
    pub id: u16,
    pub leader: Option<String>,
    /// Grows with each election.
    pub term: u64,
    pub voters: Vec<String>,
    /// The six nodes that hold it.
    pub replicas: Vec<String>,
}
