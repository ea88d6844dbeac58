//! Takes this node's samples of the commit's path, and applies the verdicts. `crate::health` explains
//! the judgement.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use super::ClusterView;
use crate::health::gauge::LATE_FROM;
use crate::health::probation::Probation;
use crate::health::report::{Meter, Part, Report, Samples};
use crate::health::spell::Spell;
use crate::health::verdict::{self, Member};
use crate::liveness::clock::Time;
use crate::liveness::peers::LATE_AFTER;
use crate::topology::drain::DrainState;
use crate::topology::group_config::REPLICAS_PER_SITE;
use crate::topology::voters::NodeSet;
use crate::topology::{Location, NodeId, Site};

/// A node must suspect itself for this long before it acts. By then the peers that have shared its
/// stall have said so, or are no longer fresh.
const CONFIRM_FOR: Duration = Duration::from_millis(50);
/// How long the others' load excuses slow disks. That outlasts a burst, and the readings' memory of it.
const DISK_EXCUSED_FOR: Duration = Duration::from_secs(3);
/// How long a node remembers that a leader was overworked. In an overload, the next leader is so well within this time.
const OVERWORK_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A site must be too slow for this long before it is evicted, so that one stall does not cost the second copy.
/// With the time to notice, that is about the second after which a disk counts as hung.
const EVICT_AFTER: Duration = Duration::from_millis(750);
/// The same while one of its nodes is fast, and could take over a vote. That needs several writes of the slow ones.
const EVICT_DESPITE_A_FAST_NODE_AFTER: Duration = Duration::from_secs(6);
/// The cluster counts as idle once no log has grown for this long.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// No distance between two sites explains a longer round trip.
const DISTANCE_MAX: Duration = Duration::from_millis(50);
/// A heartbeat's round trip waits for about this many threads in turn, and on a starved machine each may stall.
const STALLS_PER_ROUND_TRIP: u32 = 8;

/// How long the entries of one replica wait.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    pub disk: Duration,
    pub execution: Duration,
    /// `None` unless the replica leads.
    pub commit: Option<Duration>,
    /// How long entries have waited without any commit.
    pub stopped: Duration,
    /// Whether more have kept coming meanwhile.
    pub has_a_stream: bool,
    pub is_busy: bool,
}

impl Waits {
    /// Those of the whole node. If only one of its replicas is behind, and does not lead, the node takes
    /// that partition's results from another machine, and nobody waits.
    fn of_node(replicas: &[Self]) -> Self {
        let leading = || replicas.iter().filter(|it| it.commit.is_some());
        let foremost = replicas.iter().map(|it| it.execution).min();
        Self {
            disk: replicas.iter().map(|it| it.disk).max().unwrap_or_default(),
            execution: leading().map(|it| it.execution).max().or(foremost).unwrap_or_default(),
            commit: leading().filter_map(|it| it.commit).max(),
            stopped: leading().map(|it| it.stopped).max().unwrap_or_default(),
            is_busy: replicas.iter().any(|it| it.is_busy),
            has_a_stream: replicas.iter().any(|it| it.has_a_stream),
        }
    }
}

#[derive(Default)]
pub(super) struct Health {
    meter: Meter,
    report: Report,
    /// The shortest round trip so far within this site, and to the other. That much is distance.
    distances: [Option<Duration>; 2],
    /// The nodes of the other site that were alive, but silent, at the last tick.
    silent_across: NodeSet,
    /// When any of its live nodes had last completed a round trip, as of that tick.
    heard_across_at: Option<Time>,
    /// The sum of the logs' lengths, and when that last changed.
    logged: (u64, Option<Time>),
    /// See `verdict::shared_stall`.
    shared_stall: Duration,
    suspected_since: Option<Time>,
    slow_disks_since: Option<Time>,
    /// Until when the load, and not this machine, is taken for the cause if it leads and is overworked.
    leading_is_hard_until: Time,
    own: Probation,
    is_sidelined: bool,
    /// The sidelined peers, and the peers that led a group, as of the last tick.
    sidelined: NodeSet,
    leaders: NodeSet,
    /// When a peer was last seen to sideline itself.
    stepped_at: Option<Time>,
    /// The peers that have failed while they led.
    failed_leaders: BTreeMap<NodeId, Probation>,
    /// At the witness, the record of each site.
    sites: [Probation; 2],
    /// At the witness, for how long each site has been too slow, and the link late.
    too_slow: [Spell; 2],
    late_link: Spell,
    /// The site whose present absence has been counted in its record.
    counted: Option<Site>,
    /// The site that was found too slow at the last tick, before its eviction could take effect.
    condemned: Option<Site>,
}

impl ClusterView {
    /// Runs on each tick, which is `overdue`, and at the witness whenever there is news. Returns whether the
    /// result is worth an immediate heartbeat.
    pub fn judge_health(&mut self, replicas: &[Waits], overdue: Duration) -> bool {
        let news = |Health { is_sidelined, report, .. }: &Health| {
            (*is_sidelined, report.slow_site, report.commits, report.link_flaps)
        };
        let before = news(&self.health);
        self.note_traffic();
        self.note_steps();
        self.note_hearing();
        if let Some(site) = self.site_of(self.me) {
            self.note_failed_leaders();
            self.take_samples(site, Waits::of_node(replicas), overdue);
            self.judge_self();
        } else {
            self.judge_sites();
        }
        let data = self.peers.alive().without(self.witness());
        self.health.shared_stall = verdict::shared_stall(data.iter().map(|it| self.health_of(it)));
        before != news(&self.health)
    }

    /// How long a peer may be silent. While most machines starve, a silence is probably one more wait for a core, and
    /// an election would only add work, and choose a leader that starves too.
    pub(super) fn failure_timeout(&self) -> Duration {
        let explained = (STALLS_PER_ROUND_TRIP * self.health.shared_stall).min(LATE_AFTER);
        self.tuning.failure_timeout.max(explained)
    }

    /// The last report of a node, which for a peer may be old.
    pub fn health_of(&self, node: NodeId) -> Report {
        let heard = || self.peers.get(node).heartbeat.as_ref().map(|it| it.health);
        if node == self.me { self.health.report } else { heard().unwrap_or_default() }
    }

    pub(super) fn is_self_sidelined(&self) -> bool {
        self.health.is_sidelined
    }

    pub fn is_sidelined(&self, node: NodeId) -> bool {
        self.announced_drain_state(node) == DrainState::Sidelined
    }

    /// The site that the witness has evicted for being slow, or is about to.
    pub fn slow_site(&self) -> Option<Site> {
        let witness = self.witness();
        self.health_of(witness).slow_site.filter(|_| self.peers.alive().has(witness))
    }

    /// Whether leadership may return to this node, which it may not soon after the node has failed
    /// as a leader.
    pub fn may_lead_again(&self, node: NodeId) -> bool {
        self.health.failed_leaders.get(&node).is_none_or(|it| !it.lasts(self.now()))
    }

    /// Whether there are calls that a slow part could make late. If there are none, it is left alone.
    /// Calls that are refused for want of a timely leader reach no log, and count too.
    pub fn has_traffic(&self) -> bool {
        self.health.logged.1.is_some_and(|at| self.now() < at + IDLE_AFTER)
            || self.topology.groups().any(|group| {
                self.serving_leader(group).is_some() && self.timely_leader(group).is_none()
            })
    }

    /// Whether a grant would only follow the moments at which disks that have stalled together count
    /// as hung, or resume.
    pub fn is_stall_shared(&self) -> bool {
        self.peers.alive().iter().any(|node| self.disk_of(node).hung)
            && verdict::are_both_sites_slow(&self.members())
    }

    /// Whether this node should write although it has nothing to store. In a stall of every disk, the disks that no
    /// entry has reached would otherwise pass for healthy ones.
    pub fn should_probe_disk(&self) -> bool {
        let is_slow = |node| self.health_of(node)[Part::Disk].is_slow;
        self.me != self.witness() && !is_slow(self.me) && self.peers.alive().iter().any(is_slow)
    }

    /// The live data nodes.
    pub fn members(&self) -> Vec<Member> {
        let leaders = self.leaders();
        let member = |node| {
            Some(Member {
                node,
                site: self.site_of(node)?,
                report: self.health_of(node),
                leads: leaders.has(node),
                is_sidelined: self.is_sidelined(node),
                is_excluded: self.is_excluded(node),
                is_current: self.peers.fresh().has(node),
            })
        };
        (self.peers.alive() - self.diverged).iter().filter_map(member).collect()
    }

    fn leaders(&self) -> NodeSet {
        self.topology.groups().filter_map(|group| Some(self.newest_leader(group)?.0)).collect()
    }

    fn note_traffic(&mut self) {
        let length = |group| self.data_statuses(group).map(|(_, it)| it.last.index).max();
        let logged = self.topology.groups().filter_map(length).fold(0, u64::wrapping_add);
        let is_waiting = |group| {
            self.newest_leader(group).is_some_and(|(_, it)| it.committed.index < it.last.index)
        };
        if logged > self.health.logged.0 || self.topology.groups().any(is_waiting) {
            self.health.logged.1 = Some(self.now());
        }
        self.health.logged.0 = logged;
    }

    /// One step at a time: a peer that has just sidelined itself may have caused what the others have
    /// measured, so they begin their cases afresh.
    fn note_steps(&mut self) {
        let sidelined = self.peers.alive().without(self.me).those(|it| self.is_sidelined(it));
        if !replace(&mut self.health.sidelined, sidelined).covers(sidelined) {
            self.health.stepped_at = Some(self.now());
            if !self.health.is_sidelined {
                self.health.meter.forgive();
            }
        }
    }

    fn note_failed_leaders(&mut self) {
        let (now, leaders) = (self.now(), self.leaders());
        let down = self.topology.nodes().collect::<NodeSet>() - self.peers.alive();
        let led = replace(&mut self.health.leaders, leaders);
        for node in down.iter() {
            let is_planned = self.announced_drain_state(node) >= DrainState::Stopping;
            if led.has(node) && !is_planned || !self.may_lead_again(node) {
                let record = self.health.failed_leaders.entry(node).or_default();
                record.note_fault(self.tuning.stable_after, &self.tuning, now);
            }
        }
    }

    /// The shortest present round trip to a live data node of `site`, and its distance.
    fn round_trip_to(&mut self, site: Site) -> Option<(Duration, Duration)> {
        let nodes = (self.topology.at(Location::Site(site)) & self.peers.alive()).without(self.me);
        let present = nodes.iter().map(|node| self.present_round_trip(node)).min()?;
        let is_across = self.site_of(self.me) != Some(site);
        let distance = self.health.distances[usize::from(is_across)].get_or_insert(DISTANCE_MAX);
        *distance = present.min(*distance);
        Some((present, *distance))
    }

    /// Whether a message to a node of the other site may well be late, one way.
    pub fn is_far(&self, node: NodeId) -> bool {
        self.present_round_trip(node) >= 2 * LATE_FROM || self.health.report.link_flaps
    }

    /// The last round trip, and the time by which the next is overdue.
    fn present_round_trip(&self, node: NodeId) -> Duration {
        self.peers.get(node).last_round_trip + self.echo_overdue(node)
    }

    pub(super) fn echo_overdue(&self, node: NodeId) -> Duration {
        let echoed_at = self.peers.get(node).echoed_at().unwrap_or_default();
        let due = echoed_at + self.heartbeat_interval_of(node) + self.tuning.heartbeat_interval;
        self.now().saturating_sub(due)
    }

    fn take_samples(&mut self, site: Site, waits: Waits, overdue: Duration) {
        let beyond = |(time, distance): (Duration, Duration)| {
            if time >= distance + LATE_FROM { time } else { Duration::ZERO }
        };
        let (within, across) = (self.round_trip_to(site), self.round_trip_to(site.other()));
        let (stalls, disk) = (self.clock.take_stalls(), waits.disk.max(self.disk.recent_write));
        let commits = across.map(|(round_trip, distance)| match self.is_excluded(self.me) {
            true => (round_trip + disk.max(stalls.0), distance),
            false => (round_trip.max(waits.commit.unwrap_or_default()), distance),
        });
        let (silence, has_silence_ended) = self.silence_of(site.other());
        let samples = Samples {
            stalls,
            disk,
            execution: waits.execution,
            is_log_held_up: self.is_held_up_by_the_link(site, self.health.leaders),
            network: within.into_iter().chain(across).map(beyond).min().unwrap_or_default(),
            link: across.map(beyond).unwrap_or_default(),
            commits: commits.map(beyond).unwrap_or_default(),
            stopped: waits.stopped,
            // The leaders of a larger site log only two epochs ahead, so no stream can be awaited there.
            has_a_stream: waits.has_a_stream
                || self.topology.at(Location::Site(site)).len() as usize > REPLICAS_PER_SITE,
            silence,
            has_silence_ended,
            overdue,
            is_executing: waits.is_busy,
        };
        let is_catching_up = !self.has_caught_up && waits.commit.is_none();
        let (now, threshold) = (self.now(), self.maintenance.eviction_threshold);
        let health = &mut self.health;
        if health.report.is_catching_up && !is_catching_up {
            health.meter.reset();
        }
        health.meter.note(samples, now, threshold);
        health.report = health.meter.report();
        health.report.is_catching_up = is_catching_up;
        health.report.link_flaps &= !health.silent_across.is_empty();
    }

    /// How long the whole site has been silent, and whether one of its nodes has just ended a silence. One that
    /// outlasts the failure timeout is the failure detector's.
    fn silence_of(&mut self, site: Site) -> (Duration, bool) {
        let now = self.now();
        let nodes = self.topology.at(Location::Site(site)) & self.peers.alive();
        let heard_at = nodes.iter().filter_map(|node| self.peers.get(node).echoed_at()).max();
        let before = replace(&mut self.health.heard_across_at, heard_at);
        let close = nodes & self.close_peers();
        let silent = close.those(|node| self.echo_overdue(node) >= LATE_FROM);
        let were_silent = replace(&mut self.health.silent_across, silent);
        (now - before.unwrap_or(now), !silent.covers(were_silent & close))
    }

    /// The members, who no longer count as busy once the slow disks have been such for `DISK_EXCUSED_FOR`.
    fn members_without_excuse_for(&mut self, are_such: impl Fn(NodeSet) -> bool) -> Vec<Member> {
        let (now, mut members) = (self.now(), self.members());
        let since = &mut self.health.slow_disks_since;
        *since = are_such(verdict::slow_disks(&members)).then(|| since.unwrap_or(now));
        if since.is_some_and(|since| now >= since + DISK_EXCUSED_FOR) {
            members.iter_mut().for_each(|it| it.report.busy_us = 0);
        }
        members
    }

    /// Whether this node is overworked only because it leads under too much load.
    ///
    /// A leader has more to do than its followers, so in an overload it alone may fall behind, just as a slow
    /// machine would. Only a change of leader tells the two apart. If this node kept up while another leader
    /// did not, and falls behind now that it leads, then a third would do no better.
    fn is_overworked_by_leading(&mut self) -> bool {
        let (now, leaders) = (self.now(), self.health.leaders);
        let is_overworked = self.health.report.is_overworked();
        let is_excused =
            is_overworked && leaders.has(self.me) && now < self.health.leading_is_hard_until;
        let others = (leaders & self.peers.alive()).without(self.me);
        let keeps_up_beside_one =
            !is_overworked && others.iter().any(|it| self.health_of(it).is_overworked());
        if is_excused || keeps_up_beside_one {
            self.health.leading_is_hard_until = now + OVERWORK_REMEMBERED_FOR;
        }
        is_excused
    }

    fn judge_self(&mut self) {
        let (me, now, was_sidelined) = (self.me, self.now(), self.health.is_sidelined);
        let is_excused = self.is_overworked_by_leading();
        if !was_sidelined && self.health.report.slow_parts().next().is_none() {
            let disk = Duration::from_micros(self.health.report[Part::Disk].mean_us.into());
            self.health.slow_disks_since.take_if(|_| disk < LATE_FROM);
            self.health.suspected_since = None;
            return;
        }
        let mut members = self.members_without_excuse_for(|slow| slow.has(me));
        if let Some(own) = members.iter_mut().find(|it| it.node == me && is_excused) {
            own.report = own.report.without_overwork();
        }
        let suspects = verdict::suspects(&members, me);
        let is_next = suspects.first() == Some(&me) && self.has_traffic();
        let health = &mut self.health;
        health.suspected_since = is_next.then(|| health.suspected_since.unwrap_or(now));
        if health.suspected_since.is_some_and(|since| now >= since + CONFIRM_FOR)
            || was_sidelined && suspects.contains(&me)
        {
            health.own.note_fault(self.tuning.stable_after, &self.tuning, now);
        } else if members.iter().filter(|it| it.is_sidelined).count()
            > verdict::sidelined_max(&members)
        {
            // Its place is needed for a node that is slow now.
            health.own.lift(now);
        }
        health.is_sidelined = health.own.lasts(now);
        if health.is_sidelined && !was_sidelined {
            let parts: Vec<_> = health.report.slow_parts().collect();
            tracing::warn!(
                event = "sidelined",
                slow = ?parts,
                "this node is far slower than the others, and gives up its roles and its clients \
                 until it has kept up for {:.0?}",
                health.own.rest(now)
            );
        } else if was_sidelined && !health.is_sidelined {
            tracing::info!(event = "reinstated", "this node takes roles and clients again");
        }
    }

    /// Whether to wait no longer for a site that votes, and is too slow at this moment.
    fn is_eviction_due(&self, site: Site, members: &[Member], threshold: Duration) -> bool {
        let link_late_for = self.health.late_link.length();
        let too_slow_for = self.health.too_slow[site as usize].length();
        // The fault may be the other site's uplink, and the ledger would stop if that died.
        if !link_late_for.is_zero() && self.is_poorly_heard(site.other()) {
            return false;
        }
        if verdict::is_link_late(members) && !verdict::do_disks_outweigh_the_link(members) {
            // If only the load spares the other site, it is no better placed, and the link may simply have been cut.
            if self.sites_by_fitness()[0] == site && too_slow_for < self.failure_timeout() {
                return false;
            }
            // Answers are slow long before a growing queue reaches the threshold, and that time counts.
            return link_late_for >= EVICT_AFTER || verdict::is_link_failing(members, threshold);
        }
        too_slow_for
            >= match verdict::has_a_fast_node(members, site, threshold) {
                true => EVICT_DESPITE_A_FAST_NODE_AFTER,
                false => EVICT_AFTER,
            }
    }

    fn judge_sites(&mut self) {
        let (now, sites) = (self.now(), Site::BOTH.map(|it| self.topology.at(Location::Site(it))));
        let members =
            self.members_without_excuse_for(|slow| sites.iter().any(|&it| (it - slow).len() < 2));
        let threshold = self.maintenance.eviction_threshold.unwrap_or_default();
        // Without the grant, a node that explains the delay must first have its turn. None does if every disk of a
        // site is over the threshold, however much slower than its neighbours it is.
        let have_nodes_had_their_turn =
            self.health.stepped_at.is_none_or(|at| now >= at + CONFIRM_FOR)
                && verdict::suspects(&members, self.me).is_empty();
        let (is_held, has_traffic) = (self.grant.holder().is_some(), self.has_traffic());
        let may_act = |site| {
            is_held
                || has_traffic
                    && (have_nodes_had_their_turn
                        || verdict::are_all_disks_over(&members, site, threshold))
        };
        let holders = self.close_peers();
        let is_too_slow = |&site: &Site| {
            // Drained nodes may be about to be switched off, so the only copy must not depend on them.
            let staying = members
                .iter()
                .filter(|it| it.site != site && self.drain_state(it.node) < DrainState::Drained);
            // The delay may come from their own death, and a dead site could never give the grant back.
            // A machine without a replica gets fewer heartbeats, so its echo is overdue too late to show that.
            let staying =
                staying.filter(|it| holders.has(it.node) && self.echo_overdue(it.node).is_zero());
            let mut trips: Vec<_> = staying.map(|it| self.present_round_trip(it.node)).collect();
            trips.sort_unstable();
            trips.get(1).is_some_and(|&trip| verdict::is_too_slow(&members, site, trip, threshold))
        };
        let (holder, verdicts) = (self.grant.holder(), Site::BOTH.each_ref().map(is_too_slow));
        let is_too_slow = |site| verdicts[site as usize];
        for (site, spell) in Site::BOTH.into_iter().zip(&mut self.health.too_slow) {
            spell.note(is_too_slow(site), now);
        }
        self.health.late_link.note(verdict::is_link_late(&members), now);
        let is_due = |site| holder.is_some() || self.is_eviction_due(site, &members, threshold);
        let mut sites = self.sites_by_fitness().into_iter().rev();
        let found =
            sites.find(|&it| may_act(it) && holder != Some(it) && is_too_slow(it) && is_due(it));
        // The holder cannot be evicted until the other site is back.
        let is_needed = found.is_none() && holder.is_some_and(is_too_slow);
        // A removal counts once it has taken effect. It gives up the second copy, so even the first
        // lasts longer than that of a site which has failed outright.
        let excluded = holder.map(Site::other);
        let condemned = replace(&mut self.health.condemned, found.filter(|_| found != excluded));
        self.health.counted = self.health.counted.filter(|&site| excluded == Some(site));
        for (site, record) in Site::BOTH.into_iter().zip(&mut self.health.sites) {
            if excluded != Some(site) || is_needed || self.maintenance.eviction_threshold.is_none()
            {
                record.lift(now);
            } else if found.or(condemned) == Some(site) {
                // A site that has not been back has not relapsed, however often the verdict wavers.
                match self.health.counted.replace(site) {
                    Some(_) => record.prolong(now),
                    None => record.note_fault_of_site(&self.tuning, now),
                }
            }
        }
        let kept_out = excluded.filter(|&site| self.health.sites[site as usize].lasts(now));
        let slow_site = found.or(kept_out);
        if replace(&mut self.health.report.slow_site, slow_site) != slow_site
            && let Some(site) = slow_site
        {
            tracing::warn!(
                event = "slow_site",
                "commits take too long with site {site}, so it is evicted"
            );
        }
    }
}
