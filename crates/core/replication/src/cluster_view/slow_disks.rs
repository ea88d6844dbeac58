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
use crate::topology::{GroupId, Site};

impl ClusterView {
    /// The data nodes among these whose disks are very slow.
    pub fn very_slow(&self, nodes: NodeSet) -> NodeSet {
        nodes.without(self.witness()).those(|node| self.disk_of(node).speed == DiskSpeed::VerySlow)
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
