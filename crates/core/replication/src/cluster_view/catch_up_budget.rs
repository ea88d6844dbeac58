//! How fast replicas that are behind may be sent what they have missed.
//!
//! There is one budget for the link between the sites, and one for the leader's own site. All followers and groups
//! share them, and state transfers take most of the link's while they run.
//!
//! Nobody tells a node how much the link can carry, so its budget follows the delay, as LEDBAT's does (RFC 6817). It
//! grows while heartbeats cross as fast as ever, and shrinks once they meet a queue, which live traffic would meet too.
//!
//! The budget has a ceiling, so that commits usually meet no queue at all. While the other site has no votes, no commit
//! crosses the link, and copies may go as fast as a machine can store them. The same goes for copies within that site.
//!
//! A link can also become longer or uneven by itself. So a budget that stays at its least pauses for a moment, and
//! tolerates the delay that remains. A replica would otherwise fall further behind for ever.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use super::ClusterView;
use crate::liveness::clock::Time;
use crate::packet::Heartbeat;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, Location, NodeId, Site};

/// The queue on the link at which the budget neither grows nor shrinks.
const QUEUE_TARGET: Duration = Duration::from_millis(3);
/// The most by which the budget grows and shrinks in one tick.
const GROWTH_MAX: f64 = 1.0 / 32.0;
const SHRINKAGE_MAX: f64 = 1.0 / 4.0;
/// The parts of `Tuning::catch_up_bytes_per_s` at which the budget rests, and below which it never falls.
const AT_REST: f64 = 1.0 / 32.0;
const LEAST: f64 = 1.0 / 256.0;
/// How many times `Tuning::catch_up_bytes_per_s` the budget may reach while no commit crosses the link.
const CEILING_WITHOUT_COMMITS: f64 = 3.0;
/// How many times that a node sends to one neighbour: while its site serves, and while that has no votes. Each is
/// above the link's budget, because a site's last copy from a neighbour begins only when the link has brought everything.
const TO_NEIGHBOUR: f64 = 1.6;
const TO_NEIGHBOUR_WITHOUT_COMMITS: f64 = 4.0;
/// The part of the budget that goes to state transfers, while there are any.
const FOR_COPIES: f64 = 15.0 / 16.0;
/// The queue is judged by the fastest round trip of this many ticks, so that a busy peer does not pass for one.
const TICKS_COMPARED: usize = 2;
/// The empty link is judged by the median round trip of this many ticks.
const TICKS_KEPT: usize = 8;
/// A delay that has outlasted this many ticks without any catching up may be the link's own, as after a change
/// of route. The empty link is then taken to become this much longer in each tick.
const DRIFTS_AFTER_TICKS: u32 = 100;
const DRIFT: Duration = Duration::from_micros(100);
/// The budget pauses once it has been near its least for this many ticks. In the first half of the pause its own
/// queue drains, and in the second it measures.
const PAUSES_AFTER_TICKS: u32 = 100;
const PAUSE_TICKS: u32 = 60;

/// Where a replica that catches up is, as seen from the node that sends to it.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Distance {
    SameSite,
    OtherSite,
}

#[derive(Default)]
pub struct CatchUpBudget {
    /// The part of `Tuning::catch_up_bytes_per_s` that the link is thought to have room for.
    room: f64,
    /// The round trip of the empty link, the fastest of this tick, and the fastest of each of the last few.
    empty_link: Option<Duration>,
    this_tick: Option<Duration>,
    recent: VecDeque<Duration>,
    is_congested: bool,
    /// For how many ticks the link has carried no catching up, or the budget has been near its least.
    quiet_ticks: u32,
    starved_ticks: u32,
    /// The delays of half a pause's ticks, and the longest that the link is thought to have by itself.
    delays: VecDeque<Duration>,
    tolerated: Duration,
    /// Indexed by `Distance`.
    shares: [Share; 2],
    copy_rates: [u64; 2],
    earned_at: Time,
}

/// What each of the streams gets that draw on one budget.
#[derive(Default)]
struct Share {
    bytes_per_s: f64,
    /// The total since this node started.
    earned: f64,
    claims: u32,
}

impl CatchUpBudget {
    /// How many bytes a stream could have sent since this node started.
    pub fn earned(&self, distance: Distance) -> u64 {
        self.shares[distance as usize].earned as u64
    }

    /// Whether a stream may also send as much as its log grows, without which it might never catch up. That stops
    /// only while the link has a queue.
    pub fn covers_growth(&self, distance: Distance) -> bool {
        distance == Distance::SameSite || !self.is_congested
    }

    /// Counts streams that have wanted a share during this tick.
    pub fn claim(&mut self, distance: Distance, streams: u32) {
        self.shares[distance as usize].claims += streams;
    }

    pub fn copy_rate(&self, distance: Distance) -> u64 {
        self.copy_rates[distance as usize]
    }

    fn follow_delay(&mut self, is_used: bool, ceiling: f64) {
        if let Some(fastest) = self.this_tick.take() {
            self.recent.truncate(TICKS_KEPT - 1);
            self.recent.push_front(fastest);
        }
        let Ok(mut recent) = <[_; TICKS_KEPT]>::try_from(&*self.recent.make_contiguous()) else {
            return self.room = AT_REST;
        };
        let now = recent[..TICKS_COMPARED].iter().copied().fold(Duration::MAX, Duration::min);
        // A stall at either end can make one round trip look too short, even as short as zero.
        let median = *recent.select_nth_unstable(TICKS_KEPT / 2).1;
        self.quiet_ticks = if is_used { 0 } else { self.quiet_ticks.saturating_add(1) };
        let drift = if self.quiet_ticks > DRIFTS_AFTER_TICKS { DRIFT } else { Duration::ZERO };
        let empty = self.empty_link.map_or(median, |before| median.min(before + drift));
        self.empty_link = Some(empty);
        if self.pause_if_starved(is_used, now.saturating_sub(empty)) {
            return (self.room, self.is_congested) = (LEAST, true);
        }
        let queue = now.saturating_sub(empty + self.tolerated);
        let slack = 1.0 - queue.div_duration_f64(QUEUE_TARGET);
        self.is_congested = slack < 0.0;
        let change = if self.is_congested {
            (slack * SHRINKAGE_MAX / 2.0).max(-SHRINKAGE_MAX)
        } else if is_used || self.room < AT_REST {
            slack * GROWTH_MAX
        } else {
            -GROWTH_MAX / 2.0
        };
        self.room = (self.room * (1.0 + change)).clamp(LEAST, ceiling);
    }

    /// Returns whether this tick is part of a pause.
    fn pause_if_starved(&mut self, is_used: bool, delay: Duration) -> bool {
        let is_starved = is_used && self.room < 2.0 * LEAST;
        self.starved_ticks = if is_starved { self.starved_ticks + 1 } else { 0 };
        self.delays.truncate(PAUSE_TICKS as usize / 2);
        self.delays.push_front(delay);
        let longest = self.delays.iter().copied().fold(delay, Duration::max);
        if self.starved_ticks == PAUSES_AFTER_TICKS + PAUSE_TICKS {
            (self.tolerated, self.starved_ticks) = (longest, 0);
        }
        // Otherwise catching up would take the place of a queue that has gone.
        self.tolerated = self.tolerated.min(longest);
        self.starved_ticks > PAUSES_AFTER_TICKS
    }
}

impl ClusterView {
    pub fn distance(&self, node: NodeId) -> Distance {
        if self.site_of(node) == self.site_of(self.me) {
            Distance::SameSite
        } else {
            Distance::OtherSite
        }
    }

    /// Records the round trip that a heartbeat completes, if it has crossed the link.
    pub fn time_the_link(&mut self, from: NodeId, heartbeat: &Heartbeat) {
        let sent = self.peers.echoed(heartbeat);
        if !sent.is_zero() && from != self.witness() && self.distance(from) == Distance::OtherSite {
            let trip = self.now().saturating_sub(sent.saturating_add(heartbeat.echo.held));
            let fastest = &mut self.catch_up.this_tick;
            *fastest = Some(fastest.map_or(trip, |before| before.min(trip)));
        }
    }

    /// Those of `nodes` that are fetching a checkpoint from the site that they are not in.
    pub fn fetching_across(&self, nodes: NodeSet) -> NodeSet {
        (nodes & self.peers.alive()).those(|node| {
            let mut statuses = self.topology.groups().filter_map(|group| self.status(node, group));
            statuses.any(|status| status.fetches_across)
        })
    }

    /// Whether this site lacks the grant, and cannot vote again in some group until a state transfer has ended.
    pub fn awaits_copies_in(&self, site: Site) -> bool {
        let awaits_a_copy = |group| {
            let replicas = self.group_config(group).site(site);
            let statuses = self.live_statuses(replicas, group);
            let copying = statuses.filter(|(_, it)| it.needs_checkpoint || it.fetching > 0);
            let copying: NodeSet = copying.map(|(node, _)| node).collect();
            !copying.is_empty() && ((replicas & self.listening(group)) - copying).len() < 2
        };
        self.grant().excludes(site) && self.topology.groups().any(awaits_a_copy)
    }

    /// The group's replicas that are in contact, and have yet to copy some of its old history.
    pub fn lacking_history(&self, group: GroupId) -> NodeSet {
        let statuses = self.live_statuses(self.group_config(group).data(), group);
        statuses.filter(|(_, status)| status.missing_history > 0).map(|(node, _)| node).collect()
    }

    /// Credits the time since the last call.
    pub fn earn_catch_up_budget(&mut self) {
        let now = self.now();
        let elapsed = (now - std::mem::replace(&mut self.catch_up.earned_at, now)).as_secs_f64();
        self.catch_up.shares.iter_mut().for_each(|it| it.earned += it.bytes_per_s * elapsed);
    }

    /// Whether the other site holds the grant, and no group's leader counts on a voter of this one.
    fn is_left_out(&self, site: Site) -> bool {
        let has_no_votes = |group| {
            let replicas = self.group_config(group).site(site);
            self.newest_leader(group).is_some_and(|(_, it)| (it.voters.all() & replicas).is_empty())
        };
        self.grant().excludes(site) && self.topology.groups().all(has_no_votes)
    }

    /// Sets the rates until the next tick, once the streams have made their claims.
    pub fn divide_catch_up_budget(&mut self) {
        let Some(site) = self.site_of(self.me) else { return };
        let copies = self.fetching_across(self.topology.at(Location::Site(site.other()))).len();
        // Other machines may lead too, and each takes the part of its groups.
        let led = self.statuses.iter().flatten().filter(|status| status.leads).count();
        let own_part = led as f64 / self.statuses.len() as f64;
        let ceiling = if self.is_left_out(site.other()) { CEILING_WITHOUT_COMMITS } else { 1.0 };
        let to_neighbour =
            if self.is_left_out(site) { TO_NEIGHBOUR_WITHOUT_COMMITS } else { TO_NEIGHBOUR };
        let (budget, most) = (&mut self.catch_up, self.tuning.catch_up_bytes_per_s as f64);
        let [near, far] = budget.shares.each_mut().map(|it| take(&mut it.claims));
        budget.follow_delay(far + copies > 0, ceiling);
        let link = most * budget.room;
        // Entries cost the leader far more than a copy costs its source, so they keep the usual ceiling.
        let for_logs = link.min(most) * if copies > 0 { 1.0 - FOR_COPIES } else { 1.0 };
        let across = link * FOR_COPIES / f64::from(copies.max(1));
        budget.copy_rates = [(most * to_neighbour) as u64, across as u64];
        let [to_near, to_far] = &mut budget.shares;
        let replayed = self.tuning.replay_bytes_per_s as f64;
        to_near.bytes_per_s = most.min(replayed) / f64::from(near.max(1));
        to_far.bytes_per_s = for_logs.min(replayed) * own_part / f64::from(far.max(1));
    }
}
