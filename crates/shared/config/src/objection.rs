//! Why an order to drain or evict should be refused: it would leave too little to serve with.
//!
//! This judges by one node's view, which may be stale, and two operators may race. So it is only
//! the first guard. The second is that nodes disobey an order for as long as obeying it would stop
//! the service.

use service::{DrainState, NodeStatus, Status};

use crate::{Amendment, Eviction, Site};

/// A commit under the grant needs so many.
const NODES_FOR_A_SITE: usize = 2;

impl Amendment {
    pub fn concerns_duties(&self) -> bool {
        !self.drain.is_empty() || self.evict.is_some()
    }

    /// In words for the operator. Undoing an order never meets one, unless it names no node.
    pub fn objection(&self, status: &Status) -> Option<String> {
        let holds_data = |name: &String| {
            status.nodes.iter().any(|node| node.name == *name && node.site != Site::Witness.name())
        };
        if let Some(name) = self.drain.keys().find(|name| !holds_data(name)) {
            return Some(format!(
                "{name} is not a node of site a or b, so it has no work to give up"
            ));
        }
        if let Some(site) = self.evict.and_then(Eviction::site) {
            return self.objection_to_evicting(site, status);
        }
        let may_serve = |site: &Site| {
            status.evicted.as_deref() != Some(site.name())
                && status.grant.as_deref().is_none_or(|holder| holder == site.name())
        };
        let is_enough = |site| self.left_in(site, status) >= NODES_FOR_A_SITE;
        let harms = self.drain.values().any(|&drains| drains)
            && ![Site::A, Site::B].into_iter().filter(may_serve).any(is_enough);
        harms.then(|| {
            "that would leave no site with two nodes in service; first undo a drain or an eviction, or bring \
             back the nodes that are down"
                .to_owned()
        })
    }

    fn objection_to_evicting(&self, site: Site, status: &Status) -> Option<String> {
        let other = if site == Site::A { Site::B } else { Site::A };
        let witness_is_up =
            status.nodes.iter().any(|node| node.site == Site::Witness.name() && node.up);
        Some(if status.evicted.as_deref() == Some(other.name()) {
            format!("site {other} is evicted, and one site must serve; undo that first")
        } else if status.grant.as_deref() == Some(site.name()) {
            format!(
                "site {site} holds the grant, so it may have transfers that site {other} lacks; wait until \
                 site {other} has caught up"
            )
        } else if self.left_in(other, status) < NODES_FOR_A_SITE {
            format!(
                "site {other} could not serve alone: fewer than two of its nodes are up and not drained"
            )
        } else if status.grant.is_none() && !witness_is_up {
            format!("only the witness can let site {other} serve alone, and it cannot be reached")
        } else {
            return None;
        })
    }

    /// How many of the site's nodes would be in service.
    fn left_in(&self, site: Site, status: &Status) -> usize {
        let stays = |node: &NodeStatus| match (node.drain_state, self.drain.get(&node.name)) {
            (DrainState::Serving, None)
            | (DrainState::Serving | DrainState::Drained, Some(false)) => node.up,
            _ => false,
        };
        status.nodes.iter().filter(|node| node.site == site.name() && stays(node)).count()
    }
}
