//! Operators' word that a machine has its newest disk, which ends a poll's wait for absent nodes.
//!
//! A poll waits for every voter only because a restarted node may have forgotten a vote or an acknowledgement. If it
//! has forgotten nothing, its restart is an ordinary crash, which plain Raft survives. So a node that is *vouched for*
//! polls only the nodes that run, once those that have forgotten nothing are a quorum. Its floor is the longest log
//! that runs, so even a false word loses nothing that a running replica has.
//!
//! Invariant: a vouch names one incarnation, so it says nothing about a later start, or about a process that has
//! begun again.
//!
//! Invariant: a vouch outweighs only silence. It has no effect on a disk that is seen to be lost, while a known commit
//! is missing, or while the site that holds the grant is away.
//!
//! See "When operators vouch for the disks" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::failover::full_stop::whole_replicas;
use crate::failover::restart_recovery::{Absent, lost_disks, poll, stalled_group};
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};

/// Whether this node's poll of the group may leave the absent nodes out.
pub fn spares_the_wait(cluster: &ClusterView, group: GroupId) -> bool {
    let is_vouched_for = |node| is_named(cluster, node) && is_credible(cluster, node);
    is_vouched_for(cluster.me())
        && has_whole_quorum(cluster, group, cluster.peers.alive().those(is_vouched_for))
}

/// Whether the `vouched` nodes and those that are known to have forgotten nothing are a quorum. The longest of their
/// logs then has every commit. Fewer could not serve anyway.
fn has_whole_quorum(cluster: &ClusterView, group: GroupId, vouched: NodeSet) -> bool {
    let whole = whole_replicas(cluster, group) | vouched;
    cluster
        .newest_status(group)
        .is_some_and(|newest| cluster.is_quorum(group, newest.voters, whole))
}

/// Whether operators have vouched for the node's present incarnation.
pub fn is_named(cluster: &ClusterView, node: NodeId) -> bool {
    let start = (cluster.topology().name(node), cluster.incarnation_of(node));
    cluster.vouches.iter().any(|(name, incarnation)| (name.as_str(), *incarnation) == start)
}

pub fn is_credible(cluster: &ClusterView, node: NodeId) -> bool {
    cluster.topology().groups().all(|group| {
        let is_damaged = cluster
            .status(node, group)
            .is_some_and(|status| status.stranded.or(status.lost_end).is_some());
        let is_lost = cluster
            .newest_status(group)
            .is_some_and(|newest| lost_disks(cluster, group, newest).has(node));
        // A site commits alone on two of its replicas, so any two have all that it has committed.
        let holders = [cluster.grant().holder(), cluster.witness_report(group).holder];
        let is_holder_away = holders.into_iter().flatten().any(|holder| {
            (cluster.group_config(group).site(holder) & cluster.peers.alive()).len() < 2
        });
        !is_damaged && !is_lost && !is_holder_away
    })
}

/// The machines for which operators would have to vouch, if the ledger waits and that would end the wait.
pub fn wanted(cluster: &ClusterView) -> NodeSet {
    let groups = || cluster.topology().groups();
    let in_doubt = |group| cluster.group_config(group).all() - whole_replicas(cluster, group);
    let in_doubt: NodeSet = groups().flat_map(|group| in_doubt(group).iter()).collect();
    let wanted = (in_doubt & cluster.peers.alive()).those(|node| is_credible(cluster, node));
    let could_resume = |group| {
        poll(cluster, group, Absent::LeftOut).is_some() && has_whole_quorum(cluster, group, wanted)
    };
    let would_help = stalled_group(cluster).is_some() && groups().all(could_resume);
    wanted.those(|node| would_help && !is_named(cluster, node))
}
