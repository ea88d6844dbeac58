//! Writes log lines when service stops and resumes, so that an operator can follow a failover in a
//! few lines.
//!
//! This module only observes. It stays silent about the brief pause of a leadership transfer.

use std::time::Duration;

use crate::cluster_view::ClusterView;
use crate::liveness::clock::Time;
use crate::status::overview::{Mode, obstacles, serving_mode};
use crate::status::routes::{Route, Routes};

/// A shorter pause is not logged, unless a node was lost.
const PAUSE_WORTH_LOGGING: Duration = Duration::from_millis(50);
/// Every node refuses calls until it has reached its peers. That is logged as an error only if it
/// lasts this long.
const START_WORTH_LOGGING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EventLogger {
    logged_mode: Option<Mode>,
    /// The time since which some group has had no leader.
    paused: Option<Time>,
    /// Whether contact with a node was lost during that pause.
    lost_a_node: bool,
    alive: u32,
}

impl EventLogger {
    pub fn follow(&mut self, cluster: &ClusterView, routes: &Routes) {
        let routes = || cluster.topology().groups().map(|group| routes.get(group));
        let alive_before = std::mem::replace(&mut self.alive, cluster.peers.alive().len());
        if routes().all(|route| matches!(route, Route::Leader { .. })) && !cluster.is_isolated() {
            return self.serve(cluster);
        }
        let pause = cluster.now() - *self.paused.get_or_insert(cluster.now());
        if self.logged_mode.is_none() && pause < START_WORTH_LOGGING {
            return;
        }
        self.lost_a_node |= self.alive < alive_before;
        let refuses = cluster.is_isolated()
            || routes().any(|route| matches!(route, Route::OtherSiteServes | Route::NoQuorum));
        // A process that has just started has had no time to reach anybody.
        let has_looked = cluster.now() >= cluster.tuning().failure_timeout;
        if refuses
            && has_looked
            && self.logged_mode.replace(Mode::Unavailable) != Some(Mode::Unavailable)
        {
            let awaited = obstacles(cluster).join("; ");
            tracing::error!(event = "unavailable", "refusing calls, and waiting for {awaited}");
        }
    }

    fn serve(&mut self, cluster: &ClusterView) {
        let lost_a_node = std::mem::take(&mut self.lost_a_node);
        if let Some(pause) = self.paused.take().map(|since| cluster.now() - since)
            && (lost_a_node || pause >= PAUSE_WORTH_LOGGING)
        {
            let leaderless_ms = pause.as_millis() as u64;
            tracing::info!(event = "resumed", leaderless_ms, "every partition has a leader");
        }
        let mode = serving_mode(cluster);
        if self.logged_mode.replace(mode) == Some(mode) {
            return;
        }
        let (holder, other) = (cluster.grant().site, cluster.grant().site.other());
        match mode {
            Mode::Normal => {
                tracing::info!(event = "normal", "every transfer is saved in both sites")
            }
            Mode::Degraded => {
                tracing::warn!(event = "degraded", %holder, "site {holder} serves alone")
            }
            Mode::Recovering => {
                tracing::info!(event = "recovering", %holder, "site {other} is catching up")
            }
            Mode::Unavailable => {}
        }
    }
}
