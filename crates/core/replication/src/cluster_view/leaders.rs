//! Which replica leads each group, and which nodes it reports as caught up.

use super::ClusterView;
use crate::replica_status::ReplicaStatus;
use crate::topology::{GroupId, NodeId, Site};

impl ClusterView {
    /// The status of the live replica whose disk has the newest log.
    pub fn newest_status(&self, group: GroupId) -> Option<&ReplicaStatus> {
        let statuses = self.data_statuses(group).map(|(_, status)| status);
        statuses.max_by_key(|status| (status.durable, status.committed))
    }

    pub fn newest_leader(&self, group: GroupId) -> Option<(NodeId, &ReplicaStatus)> {
        self.data_statuses(group)
            .filter(|(_, status)| status.leads)
            .max_by_key(|(_, status)| status.term)
    }

    pub fn serving_leader(&self, group: GroupId) -> Option<(NodeId, &ReplicaStatus)> {
        self.newest_leader(group).filter(|&(node, status)| {
            status.serves && !self.is_excluded(node) && self.could_commit(group, node, status)
        })
    }

    /// The serving leader, unless it is late or its quorum is. The cluster may have revoked a
    /// certificate since those nodes spoke, or have gone on without this site. The same goes for a leader
    /// that has outlasted its grant.
    pub fn timely_leader(&self, group: GroupId) -> Option<(NodeId, &ReplicaStatus)> {
        self.serving_leader(group).filter(|&(node, status)| {
            let timely = ReplicaStatus { up: status.up - status.late, ..*status };
            !self.peers.late().has(node)
                && self.could_commit(group, node, &timely)
                && self.alone_without_grant(group).is_none()
        })
    }

    /// The serving leader's site, if the other has no votes although the grant has been released.
    ///
    /// A `Close` is logged only after both sites vote again, so this leader's log lacks one that is committed,
    /// or the witness is false. It needs nobody outside its site, and the other may be given the grant unheard.
    pub fn alone_without_grant(&self, group: GroupId) -> Option<Site> {
        let (leader, status) = self.serving_leader(group).filter(|_| self.grant.released)?;
        let other_voters =
            |site: Site| self.group_config(group).site(site.other()) & status.voters.all();
        self.site_of(leader).filter(|&site| other_voters(site).is_empty())
    }

    pub fn is_caught_up(&self, node: NodeId, group: GroupId) -> bool {
        self.up(group).has(node)
            && self.newest_leader(group).is_some_and(|(_, status)| status.caught_up.has(node))
    }

    /// Whether the node is up, and caught up in all its groups.
    pub fn is_ready(&self, node: NodeId) -> bool {
        self.peers.alive().has(node) && self.lagging(node).next().is_none()
    }

    /// The groups of this node in which it is not caught up.
    pub fn lagging(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        let is_in_group = move |&group: &GroupId| self.topology.group_config(group).all().has(node);
        self.topology
            .groups()
            .filter(is_in_group)
            .filter(move |&group| !self.is_caught_up(node, group))
    }
}
