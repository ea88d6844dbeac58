//! One iteration of the event loop: reconcile if needed, send what is due, and begin the next
//! write.
//!
//! `reconcile` runs on each tick, and when something important has changed. Most iterations skip
//! it, and cost only a glance at each group.

use std::mem::take;

use super::{Effect, Replicator, seats};
use crate::clock::{TICK, Time};
use crate::disk::LogWrite;
use crate::overview::is_ready;
use crate::replica::Replica;
use crate::report::Report;
use crate::witness::Seat;
use crate::writer::encode;

impl Replicator {
    /// Runs the timers that are due, and appends to `effects` everything that the calls so far have
    /// caused.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let now = self.clock.advance(now);
        self.cluster.now = now;
        let tick = now >= self.next_tick;
        if tick {
            self.next_tick = now + TICK;
        }
        let news = self.replicas.iter_mut().fold(false, |news, replica| news | take(&mut replica.has_news));
        if take(&mut self.should_steer) || self.should_ping || news || tick {
            self.steer();
        }
        for replica in self.replicas.iter_mut() {
            replica.flush(&mut self.cluster, tick);
            if replica.round_due().is_some_and(|due| due <= now) {
                replica.begin_round(&mut self.cluster);
            }
        }
        if !self.writer.is_busy() {
            self.begin_write();
        }
        effects.append(&mut self.cluster.effects);
    }

    /// When `poll` is next due if nothing else happens.
    pub fn wake_at(&self) -> Time {
        self.clock
            .outside(self.replicas.iter().filter_map(Replica::round_due).fold(self.next_tick, Time::min))
    }

    /// Answers `Effect::WriteLog`, once the write has been fsynced.
    pub fn log_written(&mut self, now: Time, took: Time) {
        self.cluster.now = self.clock.advance(now);
        self.writer.finish(took);
        self.finish_write();
    }

    /// Updates the view of the cluster, lets every group act on it, and sends heartbeats if they
    /// are due.
    fn steer(&mut self) {
        self.follow_topology();
        let cluster = &mut self.cluster;
        cluster.disk = self.writer.health(cluster.now, cluster.tuning.hung_disk);
        cluster.detect_failures();
        self.renew_reports();
        self.replicas.iter_mut().for_each(|replica| replica.steer(&mut self.cluster));
        self.witness.iter_mut().for_each(|witness| witness.steer(&mut self.cluster));
        if !self.replicas.iter().any(Replica::is_fetching) {
            self.replicas.iter_mut().any(|replica| replica.start_fetch(&mut self.cluster));
        }
        self.renew_reports();
        self.announce_grant();
        self.cluster.has_caught_up = self.cluster.has_caught_up || is_ready(&self.cluster, self.cluster.me);
        self.routes.review(&self.cluster);
        self.story.follow(&self.cluster, &self.routes);
        self.ping();
    }

    fn renew_reports(&mut self) {
        for group in self.cluster.topology.groups() {
            let seat = || Some(self.witness.as_ref()?.seats[usize::from(group.0)].report());
            let report = self.replicas.get(group).map(|replica| replica.report(&self.cluster)).or_else(seat);
            let before = std::mem::replace(&mut self.cluster.reports[usize::from(group.0)], report);
            self.should_ping |= before.as_ref().map(Report::news) != report.as_ref().map(Report::news);
        }
    }

    /// Puts the current grant into outgoing packets. The witness first waits until the grant is
    /// fsynced. Otherwise a crash could make it forget a grant that one site is using, and issue
    /// another to the other site.
    fn announce_grant(&mut self) {
        let grant = self.cluster.grant;
        // The witness also waits for the end of restart recovery. Every node adopts the greatest
        // grant that it hears, so one from an old disk could stop the real holder.
        if self.witness.as_ref().is_some_and(|it| !it.is_admitted() || grant != self.writer.durable.grant) {
            return;
        }
        if std::mem::replace(&mut self.cluster.grant_told, grant) != grant {
            self.should_ping = true;
            match grant.holder() {
                Some(site) => {
                    tracing::warn!(
                        event = "grant_held",
                        epoch = grant.epoch,
                        "site {site} holds the grant, and may commit alone"
                    )
                }
                None => tracing::info!(
                    event = "grant_released",
                    epoch = grant.epoch,
                    "the grant is released: both sites serve"
                ),
            }
        }
    }

    fn ping(&mut self) {
        let urgent = take(&mut self.should_ping);
        if self.cluster.is_retired() {
            return;
        }
        if urgent || self.cluster.now >= self.next_ping {
            self.next_ping = self.cluster.now + self.cluster.tuning.ping_every;
            let marker = |replica: &Replica, node, boot| Some((replica.group, replica.marker(node, boot)?));
            let markers =
                |node, boot| self.replicas.iter().filter_map(|replica| marker(replica, node, boot)).collect();
            self.cluster.ping_all(urgent, markers);
        }
    }

    /// Collects the changes of all groups into one write, so that they share one fsync (group
    /// commit).
    fn begin_write(&mut self) {
        let state = self.cluster.state();
        let cleared = self.clear_logs();
        let groups = self.replicas.iter_mut().filter_map(|replica| replica.cut_write(&self.cluster.causes));
        let write = LogWrite {
            node_state: (state != self.writer.durable).then(|| encode(&state)),
            groups: groups
                .chain(seats(&mut self.witness).filter_map(Seat::cut_write))
                .chain(cleared)
                .collect(),
        };
        if write.node_state.is_none() && write.groups.is_empty() {
            // There is nothing to write, so any waiting votes and acknowledgements can be sent now.
            return self.finish_write();
        }
        self.writer.begin(self.cluster.now, state);
        self.cluster.effects.push(Effect::WriteLog(write));
    }

    fn finish_write(&mut self) {
        self.logs_cleared();
        self.announce_grant();
        self.replicas.iter_mut().for_each(|replica| replica.finish_write(&mut self.cluster));
        seats(&mut self.witness).for_each(|seat| seat.finish_write(&mut self.cluster));
    }
}
