//! What planned maintenance means for each node's roles and clients. `topology::drain` explains why
//! none of it affects safety.

use super::ClusterView;
use crate::health::verdict;
use crate::topology::drain::{DrainState, Maintenance};
use crate::topology::{GroupId, Location, NodeId, Site};

impl ClusterView {
    pub fn set_maintenance(&mut self, maintenance: Maintenance) {
        self.maintenance = maintenance;
    }

    pub fn announce_shutdown(&mut self, state: DrainState) {
        self.own_drain_state = self.own_drain_state.max(state);
    }

    /// A node whose execution is far behind, for example because it was cut off, has as much to catch up
    /// on as after a restart. Its clients' calls would wait behind that work.
    pub fn note_if_caught_up(&mut self) {
        let is_far_behind = || verdict::is_far_behind(&self.members(), self.me);
        self.has_caught_up = self.is_ready(self.me) || self.has_caught_up && !is_far_behind();
    }

    /// The site that an operator has asked to evict, whether or not that has taken effect.
    pub fn evicted_by_operator(&self) -> Option<Site> {
        self.maintenance.evicted
    }

    /// That site, or else the one that the witness finds too slow.
    pub fn site_to_evict(&self) -> Option<Site> {
        self.maintenance.evicted.or_else(|| self.slow_site())
    }

    /// Only a node itself can announce that it is sidelined or stopping, and that does not carry over
    /// to its next start.
    pub(super) fn announced_drain_state(&self, node: NodeId) -> DrainState {
        let heard = || self.peers.get(node).heartbeat.as_ref().map(|it| it.drain_state);
        match node == self.me {
            true if self.is_self_sidelined() => self.own_drain_state.max(DrainState::Sidelined),
            true => self.own_drain_state,
            false => heard().unwrap_or_default(),
        }
    }

    /// Whether a peer has been removed for being slow, and is so slow that no election should wait for it.
    pub fn is_out_of_play(&self, node: NodeId) -> bool {
        let is_evicted = self.is_excluded(node) && self.slow_site() == self.site_of(node);
        node != self.me && (is_evicted || self.peers.late().has(node) && self.is_sidelined(node))
    }

    pub fn drain_state(&self, node: NodeId) -> DrainState {
        let own_word = self.announced_drain_state(node);
        let is_drained = self
            .topology
            .machine(node)
            .is_some_and(|it| it.leaving || self.maintenance.drained.contains(&it.name));
        own_word.max(if is_drained { DrainState::Drained } else { DrainState::Serving })
    }

    /// Whether an eviction of this site has taken effect, which it does when the other site gets
    /// the grant.
    pub fn is_evicted(&self, site: Site) -> bool {
        self.site_to_evict() == Some(site) && self.grant.excludes(site)
    }

    /// Whether this node is out of service for being slow, and not at an operator's request.
    pub fn is_out_for_slowness(&self) -> bool {
        let Some(site) = self.site_of(self.me) else { return false };
        let state = self.drain_state(self.me);
        let is_ordered = state >= DrainState::Drained || self.evicted_by_operator() == Some(site);
        !is_ordered && (state == DrainState::Sidelined || self.is_evicted(site))
    }

    /// Whether clients should be sent to another node. A node that is drained or sidelined, or is catching up
    /// after a start or a long lag, still serves them while no other node can.
    pub fn is_draining(&self) -> bool {
        if self.own_drain_state >= DrainState::Stopping {
            return true;
        }
        let Some(site) = self.site_of(self.me) else { return false };
        let is_drained = self.drain_state(self.me) > DrainState::Serving;
        let is_fit = !is_drained && (self.has_caught_up || self.is_ready(self.me));
        let relieves = |node| {
            let is_serving = !self.is_excluded(node)
                && !self.seems_isolated(node)
                && self.drain_state(node) == DrainState::Serving;
            // No node counts as ready during a leadership transfer, and that should not interrupt a
            // drain.
            self.site_of(node).is_some() && is_serving && (is_drained || self.is_ready(node))
        };
        // Just after a start, this node has not yet heard from the nodes that could take its
        // clients.
        let is_relieved =
            || self.now() < self.tuning.no_quorum_after || self.peers.alive().iter().any(relieves);
        self.is_evicted(site) || !is_fit && is_relieved()
    }

    /// Whether, by its heartbeats, the node refuses calls as `is_isolated` describes.
    fn seems_isolated(&self, node: NodeId) -> bool {
        let lacks_contact = |group| {
            let group_config = self.group_config(group);
            let other_site = group_config.data() - group_config.beside(node).with(node);
            self.status(node, group).is_none_or(|status| {
                let (reached, outside) =
                    (status.up | status.fresh, other_site.with(self.witness()));
                let contacts = (status.voters.incoming & outside).with(self.witness());
                (reached & contacts).is_empty() && !reached.covers(other_site)
            })
        };
        self.is_holder(node) && self.topology.groups().all(lacks_contact)
    }

    /// Both sites, with the one that should preferably get a grant first.
    pub fn sites_by_preference(&self) -> [Site; 2] {
        let mut sites = self.sites_by_fitness();
        sites.sort_by_key(|&site| self.site_to_evict() == Some(site));
        sites
    }

    /// The same without regard to an eviction.
    pub(super) fn sites_by_fitness(&self) -> [Site; 2] {
        let best = |site| {
            self.topology.at(Location::Site(site)).iter().map(|node| self.drain_state(node)).min()
        };
        let mut sites = Site::BOTH;
        sites.sort_by_key(|&site| (best(site), self.is_poorly_heard(site)));
        sites
    }

    /// Whether this node has a role in the group that another could take over.
    pub fn has_role_to_hand_over(&self, group: GroupId) -> bool {
        let group_config = self.topology.group_config(group);
        let Some(site) = group_config.site_of(self.me) else { return false };
        let staying = (self.up(group) & group_config.data())
            .those(|node| self.drain_state(node) < DrainState::Stopping);
        // With no leader, this node's vote or its log may be what the election needs.
        let Some((_, status)) = self.newest_leader(group).filter(|&(leader, _)| leader != self.me)
        else {
            return !staying.is_empty();
        };
        // A new leader does not yet know which replicas are caught up, so it may still change the
        // voters.
        let learners =
            (staying & group_config.site(site) & status.caught_up) - status.voters.outgoing;
        status.voters.all().has(self.me)
            && (!status.serves || !learners.is_empty() || status.voters.is_joint())
    }
}
