//! The state of the cluster as this node sees it, for `meridian status` and other displays.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admission;
use crate::cluster::Cluster;
use crate::duty::Duty;
use crate::moves;
use crate::report::{Backlog, Report};
use crate::routes::{is_shut_out, newest_leader, serving_leader};
use crate::topology::{GroupId, Location, NodeId, Site};
use crate::voters::NodeSet;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mode {
    /// Every group commits in both sites.
    Normal,
    /// One site holds the grant, and the other is out of its reach.
    Degraded,
    /// One site holds the grant, and the other is on its way back.
    Recovering,
    /// Some group has no leader that this node can use.
    Unavailable,
}

#[derive(Clone, Debug)]
pub struct Overview {
    pub mode: Mode,
    pub grant: Option<Site>,
    pub grant_epoch: u64,
    /// The site that an operator has asked to evict, whether or not that has taken effect.
    pub evicted: Option<Site>,
    /// Whether this node sends callers elsewhere.
    pub draining: bool,
    /// Whether some replica has yet to move.
    pub moving: bool,
    /// Each completes the sentence "The cluster is waiting for ...".
    pub waiting_for: Vec<String>,
    pub nodes: Vec<NodeOverview>,
    pub groups: Vec<GroupOverview>,
}

#[derive(Clone, Debug)]
pub struct NodeOverview {
    pub node: NodeId,
    pub up: bool,
    pub duty: Duty,
    /// Whether it has finished restart recovery, and is caught up, in all its groups.
    pub ready: bool,
    /// Its replication lag, summed over its groups. It is 0 for a node that is caught up.
    pub entries_behind: u64,
    /// The round-trip time from this node, if it is another node and is up.
    pub round_trip: Option<Duration>,
    pub disk_sync: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct GroupOverview {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub voters: Vec<NodeId>,
}

pub fn is_level(cluster: &Cluster, node: NodeId, group: GroupId) -> bool {
    cluster.up(group).has(node)
        && newest_leader(cluster, group).is_some_and(|(_, report)| report.level.has(node))
}

/// Whether the node is up, and caught up in all its groups.
pub fn is_ready(cluster: &Cluster, node: NodeId) -> bool {
    cluster.alive.has(node) && lagging(cluster, node).next().is_none()
}

fn lagging(cluster: &Cluster, node: NodeId) -> impl Iterator<Item = GroupId> {
    let is_member = move |&group: &GroupId| cluster.topology.members(group).all().has(node);
    cluster.topology.groups().filter(is_member).filter(move |&group| !is_level(cluster, node, group))
}

pub fn overview(cluster: &Cluster) -> Overview {
    let nodes: Vec<_> = cluster.topology.nodes().map(|node| node_overview(cluster, node)).collect();
    let groups: Vec<_> = cluster.topology.groups().map(|group| group_overview(cluster, group)).collect();
    let leaderless = groups.iter().any(|group| group.leader.is_none());
    let mode = if leaderless { Mode::Unavailable } else { serving_mode(cluster) };
    let mut waiting_for = obstacles(cluster);
    waiting_for.extend(absentees(cluster, &nodes, mode));
    waiting_for.extend(cluster.orders.evicted.map(|site| eviction(cluster, site)));
    let moves = moves::errands(cluster);
    let moving = !moves.is_empty();
    waiting_for.extend(moves);
    Overview {
        mode,
        grant: cluster.grant.holder(),
        grant_epoch: cluster.grant.epoch,
        evicted: cluster.orders.evicted,
        draining: cluster.is_draining(),
        moving,
        waiting_for,
        nodes,
        groups,
    }
}

/// The mode, given that every group has a leader.
pub fn serving_mode(cluster: &Cluster) -> Mode {
    let in_touch = |site| {
        cluster.topology.groups().all(|group| {
            serving_leader(cluster, group).is_some_and(|(_, report)| {
                (report.up & cluster.topology.members(group).site(site)).len() >= 2
            })
        })
    };
    match cluster.grant.holder() {
        None => Mode::Normal,
        Some(holder) if in_touch(holder.other()) && !cluster.is_evicted(holder.other()) => Mode::Recovering,
        Some(_) => Mode::Degraded,
    }
}

fn newest_report(cluster: &Cluster, group: GroupId) -> Option<&Report> {
    cluster
        .data_reports(group)
        .map(|(_, report)| report)
        .max_by_key(|report| (report.durable, report.committed))
}

fn node_overview(cluster: &Cluster, node: NodeId) -> NodeOverview {
    let topology = &cluster.topology;
    let behind = |group| {
        let committed = newest_report(cluster, group).map_or(0, |report| report.committed.index);
        committed.saturating_sub(cluster.report(node, group).map_or(0, |report| report.applied))
    };
    let holds_entries = topology.location(node) != Location::Witness;
    let up = cluster.alive.has(node);
    NodeOverview {
        node,
        up,
        duty: cluster.duty(node),
        ready: is_ready(cluster, node),
        entries_behind: if holds_entries { lagging(cluster, node).map(behind).sum() } else { 0 },
        round_trip: (up && node != cluster.me).then(|| cluster.peer(node).round_trip),
        disk_sync: up.then(|| cluster.disk_of(node).sync_time),
    }
}

fn group_overview(cluster: &Cluster, group: GroupId) -> GroupOverview {
    let leader = serving_leader(cluster, group);
    let report = leader
        .map(|(_, report)| report)
        .or_else(|| newest_report(cluster, group))
        .copied()
        .unwrap_or_default();
    GroupOverview {
        group,
        leader: leader.map(|(node, _)| node),
        term: report.term,
        voters: report.voters.all().iter().collect(),
    }
}

/// Why the groups without a leader have none. Groups with the same reason share a line.
pub fn obstacles(cluster: &Cluster) -> Vec<String> {
    let mut groups_by_reason = BTreeMap::<_, Vec<_>>::new();
    let is_stopped =
        |&group: &GroupId| is_shut_out(cluster, group) || serving_leader(cluster, group).is_none();
    for group in cluster.topology.groups().filter(is_stopped) {
        groups_by_reason.entry(obstacle(cluster, group)).or_default().push(group.0.to_string());
    }
    let line = |(reason, groups): (String, Vec<String>)| match groups.len() {
        1 => format!("{reason} (partition {})", groups[0]),
        all if all == cluster.topology.groups().count() => format!("{reason} (every partition)"),
        _ => format!("{reason} (partitions {})", groups.join(", ")),
    };
    groups_by_reason.into_iter().map(line).collect()
}

fn obstacle(cluster: &Cluster, group: GroupId) -> String {
    let (members, names) = (cluster.topology.members(group), |nodes| cluster.topology.names(nodes));
    let is_away =
        |&holder: &Site| is_shut_out(cluster, group) || (members.site(holder) & cluster.alive).is_empty();
    if let Some(holder) = cluster.grant.holder().filter(is_away) {
        return format!(
            "site {holder}, which holds the grant: {} cannot be reached",
            names(members.site(holder))
        );
    }
    if cluster.data_reports(group).next().is_none() {
        return format!("{} to make contact", names(members.data()));
    }
    let Some(newest) = newest_report(cluster, group)
        .filter(|_| cluster.data_reports(group).any(|(_, report)| report.founded))
    else {
        return "a node with this cluster's data: empty disks never start a ledger".to_owned();
    };
    let those = |test: fn(&Report) -> bool| -> NodeSet {
        cluster
            .live_reports(members.all(), group)
            .filter(|(_, report)| test(report))
            .map(|(node, _)| node)
            .collect()
    };
    let (mute, replaying) =
        (those(|report| !report.admitted), those(|report| report.backlog != Backlog::Small));
    let silent = admission::awaited(cluster, group, newest) - cluster.alive;
    let electable =
        cluster.data_reports(group).any(|(node, report)| cluster.could_commit(group, node, report));
    // The witness is told of an entry only once replicas have fsynced it. If it is ahead of them
    // all, their disks have lost entries.
    let forgotten = cluster.report(members.witness, group).is_some_and(|it| it.durable > newest.durable);
    if forgotten && silent.is_empty() && !mute.is_empty() {
        lost_logs(cluster, group)
    } else if electable && !replaying.is_empty() {
        format!("{} to replay the log", names(replaying))
    } else if electable || silent.is_empty() {
        "an election".to_owned()
    } else if mute.is_empty() {
        format!("{} to come back: too few voters are in contact", names(silent))
    } else {
        format!(
            "{} to report: {} restarted, and cannot tell what a disk may have lost",
            names(silent),
            names(mute)
        )
    }
}

fn lost_logs(cluster: &Cluster, group: GroupId) -> String {
    let members = cluster.topology.members(group);
    let keepers = cluster.grant.holder().map_or(members.data(), |holder| members.site(holder));
    format!(
        "a lost log: the witness knows of entries that no node in contact has. Give {} their newest disks \
         back, or give those entries up with `meridian recover`",
        cluster.topology.names(keepers)
    )
}

fn eviction(cluster: &Cluster, site: Site) -> String {
    if cluster.is_evicted(site) {
        format!("an operator to undo the eviction of site {site}")
    } else {
        format!(
            "site {} and the witness to be fit to go on alone: site {site} is to be evicted",
            site.other()
        )
    }
}

/// The nodes and sites that a serving cluster is waiting for before it has its full redundancy
/// again.
fn absentees(cluster: &Cluster, nodes: &[NodeOverview], mode: Mode) -> Vec<String> {
    let those = |test: &dyn Fn(&NodeOverview) -> bool| {
        nodes.iter().filter(|node| test(node)).map(|node| node.node).collect::<NodeSet>()
    };
    let down = those(&|node| !node.up);
    let hung = those(&|node| node.up && cluster.disk_of(node.node).hung);
    let lagging = those(&|node| node.up && !node.ready && mode != Mode::Unavailable) - hung;
    let errands = [
        (down, "to come back"),
        (hung, "to finish a write: the disk does not answer"),
        (lagging, "to catch up"),
    ];
    let errands = errands.into_iter().filter(|(nodes, _)| !nodes.is_empty());
    let mut lines: Vec<_> =
        errands.map(|(nodes, errand)| format!("{} {errand}", cluster.topology.names(nodes))).collect();
    if mode == Mode::Recovering {
        let (site, hold_down) =
            (cluster.grant.site.other(), cluster.grant.hold_down(cluster.tuning.hold_down));
        lines.push(format!("site {site} to stay level for {hold_down:?} before it votes again"));
    }
    lines
}
