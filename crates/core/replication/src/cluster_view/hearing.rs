//! How well the witness hears each site.
//!
//! A grant is never revoked, so the ledger stops if its holder's uplink dies. An uplink that loses packets
//! troubles the link between the sites from both ends alike, and only the witness can tell whose it is.

use std::mem::replace;
use std::time::Duration;

use super::ClusterView;
use crate::health::gauge::{Gauge, LATE_FROM};
use crate::health::report::Part;
use crate::health::verdict::GAIN_MIN;
use crate::liveness::clock::Time;
use crate::topology::{Location, NodeId, Site};

#[derive(Default)]
pub(super) struct Hearing {
    /// For each site, how overdue the heartbeats of its median node are.
    gaps: [Gauge; 2],
    noted_at: Time,
}

impl ClusterView {
    pub(super) fn note_hearing(&mut self) {
        let now = self.now();
        let span = now - replace(&mut self.hearing.noted_at, now);
        for site in Site::BOTH {
            let gap = self.median_in(site, |node| self.echo_overdue(node));
            self.hearing.gaps[site as usize].note(gap, span, LATE_FROM);
        }
    }

    /// Whether this site's heartbeats have lately had far longer gaps than the other's, and than stalls of its
    /// machines explain.
    pub(super) fn is_poorly_heard(&self, site: Site) -> bool {
        let gaps = |site| u64::from(self.hearing.gaps[site as usize].reading().mean_us);
        let stalls =
            |node| Duration::from_micros(self.health_of(node)[Part::Stalls].mean_us.into());
        let explained = gaps(site.other()) + self.median_in(site, stalls).as_micros() as u64;
        gaps(site) > GAIN_MIN * explained
    }

    /// The median over the site's live nodes, so that one failing machine does not count against the site.
    fn median_in(&self, site: Site, of: impl Fn(NodeId) -> Duration) -> Duration {
        let nodes = self.topology.at(Location::Site(site)) & self.peers.alive();
        let mut values: Vec<_> = nodes.iter().map(of).collect();
        values.sort_unstable();
        values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
