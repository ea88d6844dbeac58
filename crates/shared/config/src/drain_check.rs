//! Checks whether a drain or an eviction would leave too few nodes to serve.
//!
//! The check uses one node's view, which may be stale, and two operators may race. It is therefore
//! only the first safeguard. The second is that nodes ignore a drain or an eviction for as long as
//! following it would stop the service.

use service::{DrainState, NodeStatus, Status};

use crate::{Amendment, Eviction, Site};

/// The number of a site's nodes that are needed to commit under the grant.
const NODES_FOR_A_SITE: usize = 2;

impl Amendment {
    /// Returns true if the amendment drains or evicts anything, or undoes that.
    pub fn changes_drain_or_eviction(&self) -> bool {
        !self.drain.is_empty() || self.evict.is_some()
    }

    /// Returns the reason to refuse the amendment, if there is one, in words for the operator.
    /// Undoing a drain or an eviction is refused only if it names an unknown node or the witness.
    pub fn reason_to_refuse(&self, status: &Status) -> Option<String> {
        let holds_data = |name: &String| {
            status.nodes.iter().any(|node| node.name == *name && node.site != Site::Witness.name())
        };
        if let Some(name) = self.drain.keys().find(|name| !holds_data(name)) {
            return Some(format!("{name} is not a node of site a or b, so it cannot be drained"));
        }
        if let Some(site) = self.evict.and_then(Eviction::site) {
            return self.reason_not_to_evict(site, status);
        }
        let may_serve = |site: &Site| {
            status.evicted.as_deref() != Some(site.name())
                && status.grant.as_deref().is_none_or(|holder| holder == site.name())
        };
        let is_enough = |site| self.left_in(site, status).count() >= NODES_FOR_A_SITE;
        let stops_service = self.drain.values().any(|&drains| drains)
            && ![Site::A, Site::B].into_iter().filter(may_serve).any(is_enough);
        stops_service.then(|| {
            "that would leave no site with two nodes in service; first undo a drain or an \
             eviction, or bring back the nodes that are down"
                .to_owned()
        })
    }

    fn reason_not_to_evict(&self, site: Site, status: &Status) -> Option<String> {
        let other = if site == Site::A { Site::B } else { Site::A };
        let witness_is_up =
            status.nodes.iter().any(|node| node.site == Site::Witness.name() && node.up);
        Some(if status.evicted.as_deref() == Some(other.name()) {
            format!("site {other} is evicted, and one site must serve; undo that first")
        } else if status.grant.as_deref() == Some(site.name()) {
            format!(
                "site {site} holds the grant, so it may have transfers that site {other} lacks; \
                 wait until site {other} has caught up"
            )
        } else if self.fewest_replicas_left_in(other, status) < NODES_FOR_A_SITE {
            format!(
                "site {other} could not serve alone: it has fewer than two nodes that are up and not \
                 drained, for at least one partition"
            )
        } else if status.grant.is_none() && !witness_is_up {
            format!("only the witness can let site {other} serve alone, and it cannot be reached")
        } else {
            return None;
        })
    }

    fn fewest_replicas_left_in(&self, site: Site, status: &Status) -> usize {
        let left: Vec<_> = self.left_in(site, status).collect();
        let among = |replicas: &[String]| left.iter().filter(|it| replicas.contains(it)).count();
        status.partitions.iter().map(|it| among(&it.replicas)).fold(left.len(), usize::min)
    }

    /// Returns the names of the site's nodes that would be in service after this amendment.
    fn left_in<'a>(&self, site: Site, status: &'a Status) -> impl Iterator<Item = &'a String> {
        let stays = move |node: &NodeStatus| match (node.drain_state, self.drain.get(&node.name)) {
            (DrainState::Serving, None)
            | (DrainState::Serving | DrainState::Drained, Some(false)) => node.up,
            _ => false,
        };
        status.nodes.iter().filter(move |it| it.site == site.name() && stays(it)).map(|it| &it.name)
    }
}

#[cfg(test)]
mod tests {
    use service::{Mode, PartitionStatus};

    use super::*;

    #[test]
    fn an_eviction_is_refused_if_one_partition_has_too_few_replicas_left_in_the_other_site() {
        let node = |name: &str| NodeStatus {
            name: name.into(),
            site: if name == "witness" { name } else { &name[..1] }.into(),
            up: !["a1", "a2"].contains(&name),
            ..NodeStatus::default()
        };
        let refusal = |in_a: [&str; 3]| {
            let replicas =
                [in_a, ["b1", "b2", "b3"]].concat().into_iter().map(Into::into).collect();
            let partition =
                PartitionStatus { id: 0, leader: None, term: 0, voters: vec![], replicas };
            let nodes = ["a1", "a2", "a3", "a4", "b1", "b2", "b3", "witness"].map(node).into();
            let status = Status {
                seen_by: "b1".into(),
                mode: Mode::Normal,
                grant: None,
                grant_number: 0,
                evicted: None,
                slow_site: None,
                recoveries: Default::default(),
                draining: false,
                topology_version: 0,
                moving: false,
                out_of_space: false,
                protection_waived: false,
                standby: None,
                protection: None,
                lost_ledger: None,
                unconfirmed: Default::default(),
                late_feeds: Default::default(),
                has_caps: false,
                admits_followers: false,
                holds: Default::default(),
                warnings: Vec::new(),
                rules: None,
                waiting_for: vec![],
                nodes,
                partitions: vec![partition],
            };
            Amendment { evict: Some(Eviction::B), ..Amendment::default() }.reason_to_refuse(&status)
        };
        assert_eq!(refusal(["a2", "a3", "a4"]), None);
        assert!(
            refusal(["a1", "a2", "a3"]).is_some_and(|why| why.contains("could not serve alone"))
        );
    }
}
