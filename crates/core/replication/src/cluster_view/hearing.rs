//! How well this node hears each peer, and so whose fault a gap is.
//!
//! A grant is never revoked, so the ledger stops if its holder's uplink dies. An uplink that loses packets
//! troubles the link between the sites from both ends alike, and only the witness can tell whose it is.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use super::ClusterView;
use crate::health::gauge::{Gauge, LATE_FROM};
use crate::health::report::Part;
use crate::health::verdict::GAIN_MIN;
use crate::liveness::clock::Time;
use crate::topology::voters::NodeSet;
use crate::topology::{Location, NodeId, Site};

/// A shorter mean gap is what is left of a hiccup.
const NEGLIGIBLE_US: u32 = 100;

#[derive(Default)]
pub(super) struct Hearing {
    /// How overdue each node's heartbeats are, while it counts as alive.
    gaps: BTreeMap<NodeId, Gauge>,
    noted_at: Time,
}

impl ClusterView {
    pub(super) fn note_hearing(&mut self) {
        let now = self.now();
        let span = now - replace(&mut self.hearing.noted_at, now);
        for node in self.topology.nodes().filter(|&node| node != self.me) {
            let is_alive = self.peers.alive().has(node);
            let gap = if is_alive { self.echo_overdue(node) } else { Duration::ZERO };
            self.hearing.gaps.entry(node).or_default().note(gap, span, LATE_FROM);
        }
    }

    /// Whether one of the other site's `leaders` is silent, and this node of `site` hears its neighbours too well for
    /// that to be its own fault.
    pub(super) fn is_held_up_by_the_link(&self, site: Site, leaders: NodeSet) -> bool {
        let neighbours = self.topology.at(Location::Site(site)) & self.peers.alive();
        (leaders & self.other_site()).iter().any(|node| !self.echo_overdue(node).is_zero())
            && neighbours.without(self.me).iter().all(|it| self.mean_gap_us(it) <= NEGLIGIBLE_US)
    }

    fn mean_gap_us(&self, node: NodeId) -> u32 {
        self.hearing.gaps.get(&node).map_or(0, |it| it.reading().mean_us)
    }

    /// Whether this site's heartbeats have lately had far longer gaps than the other's.
    pub(super) fn is_poorly_heard(&self, site: Site) -> bool {
        self.gaps_of(site) > GAIN_MIN * self.gaps_of(site.other())
    }

    /// The mean gap of the site's second worst node, because one failing machine is not the uplink. A node's
    /// own stalls are not either.
    fn gaps_of(&self, site: Site) -> u64 {
        let unexplained = |node| {
            self.mean_gap_us(node).saturating_sub(self.health_of(node)[Part::Stalls].mean_us)
        };
        let nodes = self.topology.at(Location::Site(site));
        let mut gaps: Vec<_> = nodes.iter().map(unexplained).collect();
        gaps.sort_unstable();
        gaps.into_iter().nth_back(1).unwrap_or(0).max(NEGLIGIBLE_US).into()
    }
}
