//! The cluster as one node sees it. Serialised as JSON, this is `meridian status --json`.

use std::collections::{BTreeMap, BTreeSet};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Versions;

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Status {
    /// The node that reports this status.
    pub seen_by: String,
    /// `degraded` without a grant means that both sites serve, and a slow part makes calls late, or full
    /// disks refuse new transfers.
    pub mode: Mode,
    /// The site that the witness has chosen to serve alone.
    #[schemars(extend("enum" = ["a", "b", null]))]
    pub grant: Option<String>,
    /// The number of the latest grant. It increases with each one.
    pub grant_number: u64,
    /// What the loss of the site that holds the grant would cost. It is `None` while no site does, and while
    /// the reporting node does not reach the witness.
    #[serde(default)]
    pub protection: Option<Protection>,
    /// Whether the witness runs with `witness_space_mib: 0`. A site that serves alone then acknowledges transfers
    /// that only it has.
    #[serde(default)]
    pub protection_waived: bool,
    /// The site that an operator has evicted. The eviction has taken effect once the other site
    /// holds the grant.
    #[schemars(extend("enum" = ["a", "b", null]))]
    pub evicted: Option<String>,
    /// The site that the witness has evicted because commits took too long with it, or is about to.
    #[serde(default)]
    #[schemars(extend("enum" = ["a", "b", null]))]
    pub slow_site: Option<String>,
    /// Whether the reporting node sends callers elsewhere, because it is starting, stopping,
    /// drained, sidelined or evicted.
    pub draining: bool,
    /// Increases with each change to the machines, and with each step of moving a replica.
    pub topology_version: u64,
    /// Whether replicas have yet to move to a new machine, or off one that is leaving.
    pub moving: bool,
    /// Whether the reporting node refuses new transfers, because disks are down to their reserve, or because a site
    /// serves alone and the witness could not protect them.
    #[serde(default)]
    pub out_of_space: bool,
    /// The ID of the latest ledger whose answers a recovery or a restore may have lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub lost_ledger: Option<uuid::Uuid>,
    /// Whose word payments wait for after that loss, in the partitions of which the reporting node has a replica.
    #[serde(default, skip_serializing_if = "Unconfirmed::is_empty")]
    pub unconfirmed: Unconfirmed,
    #[serde(default)]
    pub holds: OpenHolds,
    /// The members whose live feeds wait for the ledger, each with the milliseconds by which it is behind. A new hold
    /// for one of them gets `retry` if that is over a quarter of the hold's time. A member is shown only itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, u64>")]
    pub late_feeds: BTreeMap<u16, u64>,
    /// Whether any member has a net debit cap, by the reporting node's replicas. Only that node's metrics use it.
    #[serde(skip)]
    pub has_caps: bool,
    /// Whether the ledger waits for followers of feeds, and the reporting node could serve them. A load balancer must then
    /// let them in. Only that node's readiness uses it.
    #[serde(skip)]
    pub admits_followers: bool,
    /// The version of the ledger's rules that is in force. It is `None` at the witness, and at a node
    /// that has executed nothing yet.
    pub rules: Option<u8>,
    /// For each earlier ledger that was recovered or restored, the one that it became, as far as the reporting node knows.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(with = "BTreeMap<String, String>")]
    pub recoveries: BTreeMap<uuid::Uuid, uuid::Uuid>,
    /// The standby in a far region, unless the ledger has none. The witness does not hear from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<crate::StandbyStatus>,
    /// What must happen before service is normal again, as text for an operator.
    pub waiting_for: Vec<String>,
    /// What else an operator should look at, whatever the mode.
    #[serde(default)]
    pub warnings: Vec<crate::Warning>,
    pub nodes: Vec<NodeStatus>,
    pub partitions: Vec<PartitionStatus>,
}

/// Who has yet to confirm that their blocks are restored.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Unconfirmed {
    /// Whether the operators have yet to confirm their own. No member's word counts until they have.
    pub operators: bool,
    /// A member is shown only itself.
    pub members: BTreeSet<u16>,
}

impl Unconfirmed {
    pub fn is_empty(&self) -> bool {
        !self.operators && self.members.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        self.operators |= other.operators;
        self.members.extend(other.members);
    }
}

/// How well the witness protects the transfers of a site that serves alone.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Protection {
    /// Whether the witness and the other site have every acknowledged transfer between them.
    pub protected: bool,
    /// Whether the other site would take over by itself. Otherwise that needs `meridian recover`.
    pub automatic_handover: bool,
    /// How much the witness stores for the other site.
    pub stored_bytes: u64,
    /// How much more it can store, within its setting and on its disk. At 0 new transfers are refused, unless
    /// the protection is waived.
    pub room_bytes: u64,
}

impl Protection {
    /// A sentence for an operator, about the site that holds the grant.
    pub fn describe(&self, holder: &str) -> String {
        let [stored, room] = [self.stored_bytes, self.room_bytes].map(|bytes| bytes as f64 / 1e9);
        let space =
            format!("The witness stores {stored:.1} GB for it, and has room for {room:.1} GB more");
        match *self {
            Self { protected: false, .. } => format!(
                "site {holder} is NOT PROTECTED: the witness and the other site lack some of its transfers, which \
                 are saved there only"
            ),
            Self { automatic_handover: true, .. } => {
                format!(
                    "site {holder} is protected: if it is lost, the other site takes over. {space}"
                )
            }
            Self { automatic_handover: false, .. } => format!(
                "site {holder} is protected: if it is lost, `meridian recover` loses nothing. {space}"
            ),
        }
    }
}

/// The holds in the partitions of which the reporting node has a replica.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct OpenHolds {
    pub open: u64,
    /// For how long, by the ledger's time, the earliest has been expired without being released.
    pub overdue_ms: u64,
}

impl Status {
    /// Part of a line of `waiting_for` that only the node itself can give.
    pub const STUCK_LOG: &str = "to write its log messages";

    /// How the line of `waiting_for` begins that says that no synchronized clock confirms the time.
    pub const UNSYNCHRONIZED: &str = "the clocks to be synchronized";

    /// Sets [`Self::late_feeds`], and the line of `waiting_for` that names the latest of them.
    pub fn set_late_feeds(&mut self, lags_ms: BTreeMap<u16, u64>) {
        const LINE_BEGINS: &str = "the live feed of member";
        self.waiting_for.retain(|line| !line.starts_with(LINE_BEGINS));
        if let Some((member, &lag_ms)) = lags_ms.iter().max_by_key(|&(_, lag_ms)| lag_ms) {
            let seconds = lag_ms as f64 / 1e3;
            let others = match lags_ms.len() - 1 {
                0 => String::new(),
                count => format!(", and those of {count} more"),
            };
            self.waiting_for.push(format!(
                "{LINE_BEGINS} {member}, which is {seconds:.1} s behind{others}; holds that would be seen too late get `retry`"
            ));
        }
        self.late_feeds = lags_ms;
    }

    /// Removes what names any other member.
    pub fn hide_members_other_than(&mut self, member: u16) {
        self.unconfirmed.members.retain(|&other| other == member);
        let own = self.late_feeds.get(&member).map(|&lag_ms| (member, lag_ms));
        self.set_late_feeds(own.into_iter().collect());
    }

    /// Whether the ledger has lost a history, and no recovery has announced that. Only those lines have this word.
    pub fn tells_of_a_loss(&self) -> bool {
        self.waiting_for.iter().any(|line| line.contains(" LOST"))
    }

    /// Why the ledger may not switch to these rules yet, if some machine might not follow.
    pub fn obstacle_to_rules(&self, rules: u8) -> Option<String> {
        let too_old =
            |name: &str| format!("{name} runs a release that does not know rules {rules}");
        let obstacle = |NodeStatus { name, up, newest_rules, .. }: &NodeStatus| match up {
            false => Some(format!("{name} is down; start, replace or remove it")),
            true => (*newest_rules < Some(rules)).then(|| too_old(name)),
        };
        let far = self.standby.iter().flat_map(|it| &it.machines);
        let far = far.filter(|it| it.newest_rules < rules);
        let far = far.map(|it| too_old(&format!("{} of the standby", it.name)));
        self.nodes
            .iter()
            .filter_map(obstacle)
            .chain(far)
            .reduce(|all, next| format!("{all}. {next}"))
    }

    /// Whether every partition commits in both sites, however slowly.
    pub fn do_both_sites_serve(&self) -> bool {
        self.mode != Mode::Unavailable && self.grant.is_none()
    }

    /// Records a reason why the reporting node answers nobody.
    pub fn make_unavailable(&mut self, waiting_for: String) {
        (self.mode, self.admits_followers) = (Mode::Unavailable, false);
        self.waiting_for.push(waiting_for);
    }

    /// Whether a load balancer should send calls to the reporting node.
    pub fn is_ready(&self) -> bool {
        (self.mode != Mode::Unavailable || self.admits_followers)
            && !self.draining
            && self.nodes.iter().any(|node| node.name == self.seen_by && node.ready)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Every partition commits in both sites.
    Normal,
    /// One site serves alone, under the grant. Or, if no site holds it, a slow part makes calls late, or full
    /// disks refuse new transfers.
    Degraded,
    /// One site serves under the grant, and the other is catching up.
    Recovering,
    /// Some partition has no leader that the reporting node can use, or its leader has no time to
    /// give to a transfer.
    Unavailable,
    /// A mode of a later release.
    #[serde(other)]
    #[schemars(skip)]
    Other,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct NodeStatus {
    pub name: String,
    #[schemars(extend("enum" = ["a", "b", "witness"]))]
    pub site: String,
    #[serde(flatten)]
    pub machine: MachineStatus,
    pub up: bool,
    /// While the node is up, an identifier that changes whenever it restarts or begins again after a freeze.
    pub start: Option<String>,
    /// Whether the node is up, and has finished restart recovery in all its partitions. Unlike
    /// `ready`, this stays true during an election. Until then the node does not vote.
    #[serde(default)]
    pub rejoined: bool,
    /// Whether the node is up, has finished restart recovery, and is caught up in all its
    /// partitions. The nodes of a site that is rejoining are not ready until it votes again.
    pub ready: bool,
    pub drain_state: DrainState,
    /// Whether it has given up its roles and its clients, because it was far slower than the others.
    #[serde(default)]
    pub sidelined: bool,
    /// Its parts of the commit's path that are slow.
    #[serde(default)]
    #[schemars(extend("items" = { "enum": NodeStatus::PARTS }))]
    pub slow: Vec<String>,
    /// The release that the node ran when it last connected to the reporting node, if it ever has.
    pub release: Option<String>,
    /// The versions of the peer protocol that the node writes and reads.
    pub protocol: Option<Versions>,
    /// The newest rules that its release knows.
    pub newest_rules: Option<u8>,
    /// How many log entries the node is behind, summed over its partitions.
    pub entries_behind: u64,
    /// The progress of the node's state transfers, while it has any and is not ready.
    pub catch_up: Option<CatchUp>,
    /// How much old history the node has yet to copy. It may be ready meanwhile, but is no whole copy.
    #[serde(default)]
    pub missing_history_bytes: u64,
    /// The round-trip time from the reporting node, while the two are in contact.
    pub round_trip_us: Option<u64>,
    /// How long the node's recent log syncs took, while it is up.
    pub disk_sync_us: Option<u64>,
    /// How far the node's wall clock is ahead of the time that the ledger goes by, while the
    /// reporting node hears it. The witness reports no such figures.
    pub clock_offset_ms: Option<i64>,
    /// While the reporting node hears it. The witness reports only its own.
    pub disk_space: Option<DiskSpace>,
    /// While the reporting node hears it, if the node has object stores.
    pub history: Option<crate::HistoryStatus>,
}

/// The space on the disk of a node's data directory.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct DiskSpace {
    pub size_bytes: u64,
    pub free_bytes: u64,
    /// The part of the free space that new transfers may not use.
    pub reserve_bytes: u64,
    /// How long until only the reserve is left, at the growth of up to a week. It is `None` while the
    /// use does not grow, and for two minutes after the node has started.
    pub seconds_left: Option<u64>,
}

impl DiskSpace {
    /// An operator is told this long before the reserve is reached.
    pub const NOTICE_DAYS: u64 = 28;

    pub fn is_in_reserve(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// How much more fits before the reserve.
    pub fn room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    pub fn days_left(&self) -> Option<u64> {
        self.seconds_left.map(|seconds| seconds / 86_400)
    }
}

impl NodeStatus {
    pub const PARTS: [&str; 6] = ["stalls", "disk", "execution", "network", "link", "commits"];

    /// A sentence for an operator, if the node's disk is down to its reserve, or soon will be.
    pub(crate) fn space_warning(&self) -> Option<String> {
        let (name, space) = (&self.name, self.disk_space?);
        if space.is_in_reserve() {
            return Some(format!("the disk of {name} is down to its reserve; enlarge it now"));
        }
        let days = space.days_left().filter(|&days| days < DiskSpace::NOTICE_DAYS)? + 1;
        let time = if days == 1 { "a day".to_owned() } else { format!("{days} days") };
        Some(format!("at its recent growth, the disk of {name} is full within {time}; enlarge it"))
    }

    /// A clock that is this far from that time is reported to the operator.
    pub const CLOCK_OFFSET_MAX_MS: u64 = 1_000;

    /// A sentence for an operator, if the node's clock is far from the others.
    pub fn clock_warning(&self) -> Option<String> {
        let offset = self.clock_offset_ms?;
        let (seconds, side) =
            (offset.unsigned_abs() as f64 / 1e3, if offset > 0 { "ahead of" } else { "behind" });
        (offset.unsigned_abs() >= Self::CLOCK_OFFSET_MAX_MS).then(|| {
            format!("the clock of {} is {seconds:.1} s {side} the ledger's time; check the nodes' time synchronization", self.name)
        })
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    #[default]
    Serving,
    /// An operator has drained the node, so it works only where no other node can.
    Drained,
    /// The node is shutting down, and is handing its roles over.
    Stopping,
    /// The node announced its shutdown, and is down.
    Stopped,
    /// A state of a later release.
    #[serde(other)]
    #[schemars(skip)]
    Other,
}

/// Identifies the machine that has a node's name at present. A replacement keeps the name.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct MachineStatus {
    /// The version of the topology in which the machine joined. It is 0 for the cluster's initial
    /// nodes.
    pub since: u64,
    /// The address that members call. An initial node's addresses are only in the cluster file, and
    /// are `None` here.
    pub api: Option<String>,
    /// The address that other nodes connect to.
    pub peer: Option<String>,
    /// Whether the machine's replicas are moving away, after which it is removed.
    pub leaving: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct CatchUp {
    pub percent: u8,
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct PartitionStatus {
    pub id: u16,
    pub leader: Option<String>,
    /// The Raft term.
    pub term: u64,
    pub voters: Vec<String>,
    /// The six nodes that have a replica of the partition.
    pub replicas: Vec<String>,
}
