//! Disks that answer, but so slowly that a call which waits for them misses its deadline.
//!
//! Such a replica is still sent entries, and its acknowledgements count. But a leader with a fast
//! disk does not count it as caught up, so it loses its vote. If that leaves a site without a usable
//! voter, the witness lets the other site serve alone. Slowness is always judged against a disk that
//! is fast, so a cluster whose disks are all slow stays as it is.

use super::ClusterView;
use crate::packet::DiskSpeed;
use crate::topology::drain::DrainState;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, Location, Site};

impl ClusterView {
    /// The data nodes among these whose disks are very slow.
    pub fn very_slow(&self, nodes: NodeSet) -> NodeSet {
        nodes.without(self.witness()).those(|node| self.disk_of(node).speed == DiskSpeed::VerySlow)
    }

    /// Whether disks have stalled in both sites. Disks that stall together count as hung a moment
    /// apart, and resume so too, and in that moment one site looks better than the other.
    pub fn is_stall_shared(&self) -> bool {
        let disks = |site| {
            let nodes = self.topology.at(Location::Site(site)) & self.peers.alive();
            nodes.iter().map(|node| self.disk_of(node))
        };
        Site::BOTH.into_iter().any(|site| {
            disks(site).any(|disk| disk.hung)
                && disks(site.other()).any(|disk| disk.is_nearly_hung && !disk.hung)
        })
    }

    /// The site whose very slow disks hold up some group's commits, if the other site's voters are
    /// all fast, and none of them is about to be taken out of service.
    pub fn very_slow_site(&self) -> Option<Site> {
        let voters = |group: GroupId, site| {
            let newest = self.data_statuses(group).max_by_key(|(_, status)| status.committed);
            let voters = newest.map_or(NodeSet::EMPTY, |(_, status)| status.voters.all());
            voters & self.group_config(group).site(site) & self.listening(group)
        };
        let is_slow = |voters: NodeSet| !voters.is_empty() && self.very_slow(voters) == voters;
        let is_fit = |node| {
            self.disk_of(node).speed == DiskSpeed::Fast
                && self.drain_state(node) == DrainState::Serving
        };
        if self.very_slow(self.peers.alive()).is_empty() {
            return None;
        }
        Site::BOTH.into_iter().find(|&site| {
            self.topology.groups().any(|group| is_slow(voters(group, site)))
                && self.topology.groups().all(|it| voters(it, site.other()).iter().all(is_fit))
        })
    }
}
