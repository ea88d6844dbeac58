//! Routing: which node leads each group, as far as this node can tell.
//!
//! A route is only a hint. A wrong one costs a retry, because the receiver checks for itself that
//! it leads.

use crate::cluster_view::ClusterView;
use crate::liveness::clock::Time;
use crate::topology::{GroupId, NodeId};

/// Where a group's requests should go.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Route {
    /// A leader that this node reaches, and that can commit as far as it knows.
    Leader { node: NodeId, term: u64 },
    /// There is no such leader, but one is likely soon, so the caller should hold its requests.
    Pending,
    /// The other site holds the grant and cannot be reached.
    OtherSiteServes,
    /// There has been no leader for longer than a failover takes, or no failover can help.
    NoQuorum,
}

/// For each group: its route, when it last had a leader, and which node that was, for as long as it
/// has kept answering a neighbour.
pub struct Routes(Vec<(Route, Time, Option<NodeId>)>);

impl Routes {
    pub fn new(cluster: &ClusterView) -> Self {
        Self(cluster.topology().groups().map(|_| (Route::Pending, cluster.now(), None)).collect())
    }

    pub fn get(&self, group: GroupId) -> Route {
        self.0[usize::from(group.0)].0
    }

    pub fn review(&mut self, cluster: &ClusterView) {
        for (group, (route, led_at, leader)) in cluster.topology().groups().zip(&mut self.0) {
            // A leader that has restarted or woken may reach a neighbour first, during the election.
            leader.take_if(|it| !answers_a_neighbour(cluster, group, *it));
            *route = if is_shut_out(cluster, group) {
                Route::OtherSiteServes
            } else if let Some((node, status)) = cluster.timely_leader(group) {
                (*led_at, *leader) = (cluster.now(), Some(node));
                Route::Leader { node, term: status.term }
            } else if cluster.now() < *led_at + cluster.tuning().no_quorum_after
                && !is_cut_off(cluster)
                && !leader.is_some_and(|it| is_lost_here(cluster, it, *led_at))
            {
                Route::Pending
            } else {
                Route::NoQuorum
            };
        }
    }
}

/// Whether the other site holds the grant and is unreachable. The last heartbeats from its leaders
/// may still say that they serve.
pub fn is_shut_out(cluster: &ClusterView, group: GroupId) -> bool {
    let holder = cluster.grant().holder().filter(|_| cluster.is_excluded(cluster.me()));
    holder.is_some_and(|holder| {
        (cluster.group_config(group).site(holder) & cluster.peers.fresh()).is_empty()
    })
}

/// Whether `leader` has stopped answering this node. If it has kept answering a neighbour, no election
/// is likely, so the clients should go to another node at once.
fn is_lost_here(cluster: &ClusterView, leader: NodeId, led_at: Time) -> bool {
    let silent_since = cluster.peers.get(leader).echoed_at().unwrap_or(led_at);
    !cluster.peers.alive().has(leader)
        && cluster.now() >= silent_since + cluster.tuning().failure_timeout
}

/// Whether `leader` answers another replica in this site. The neighbour's report is fresh, and is of a
/// fresh answer, so a leader that has died fails this test before it times out here.
fn answers_a_neighbour(cluster: &ClusterView, group: GroupId, leader: NodeId) -> bool {
    let here = cluster.topology().at(cluster.topology().location(cluster.me()));
    let mut neighbours = cluster.live_statuses(here & cluster.peers.fresh(), group);
    neighbours.any(|(node, status)| node != cluster.me() && status.fresh.has(leader))
}

/// Whether this site lacks the grant, and reaches neither the other site nor the witness. It cannot
/// get the grant, so its clients should go elsewhere at once.
fn is_cut_off(cluster: &ClusterView) -> bool {
    let here = cluster.topology().at(cluster.topology().location(cluster.me()));
    here.covers(cluster.peers.alive())
        && cluster
            .grant()
            .holder()
            .is_none_or(|holder| cluster.site_of(cluster.me()) != Some(holder))
}
