//! What a node measures of the commit's path, and says about it in each heartbeat.

use std::ops::Index;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::gauge::{Gauge, LATE_FROM, Reading};
use crate::topology::Site;

/// A second silence of the link within this time of the first is a flap.
const FLAPS_WITHIN: Duration = Duration::from_secs(10);
/// How long a flap is reported, so that the reports of both sites overlap.
const FLAP_REPORTED_FOR: Duration = Duration::from_millis(200);
/// A busy node counts as having this delay, as it would if it had any more work. In bursts, one of six
/// equally busy nodes falls up to three times as far behind: see journal/decisions/243.
const DELAY_IF_BUSY: Duration = Duration::from_millis(100);
/// A node is busy if its last `TICKS_AVERAGED` ticks were this late on average.
const BUSY_FROM_OVERDUE: Duration = Duration::from_millis(1);
const TICKS_AVERAGED: u32 = 10;
/// A later tick counts as this late, so that a hiccup or two make no node busy.
const OVERDUE_MAX: Duration = Duration::from_millis(4);

/// The status names these in the same order.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Part {
    /// The times for which the process did not run.
    Stalls,
    /// From an entry's arrival until it is fsynced.
    Disk,
    /// How long ago another replica finished an epoch that this node has not, or the length of a turn.
    Execution,
    /// The round trip to the data node that answers soonest.
    Network,
    /// The same among the nodes of the other site.
    Link,
    /// At a leader, from logging an entry until it commits. At a node whose site lacks the grant,
    /// how long a commit would wait for it. It is never less than `Link`.
    Commits,
}

impl Part {
    pub const ALL: [Self; 6] =
        [Self::Stalls, Self::Disk, Self::Execution, Self::Network, Self::Link, Self::Commits];
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Report {
    readings: [Reading; Part::ALL.len()],
    /// Whether the node leads nothing, and is catching up after a start or a long absence. That is
    /// hard work, so its readings then prove nothing.
    pub is_catching_up: bool,
    /// The mean delay that it would have had in another node's place, for want of spare CPU. It rises
    /// and fades as the readings do, so a burst excuses them for as long as they remember it.
    pub busy_us: u32,
    /// Whether its `Part::Commits` stays over the threshold for evicting a site.
    pub is_over_threshold: bool,
    /// Whether it leads, and a steady stream of entries has had no commit at all for that long, although
    /// the other site answers.
    pub have_commits_stopped: bool,
    /// Whether the whole other site keeps falling silent, each time for less than the failure timeout.
    pub link_flaps: bool,
    /// From the witness, the site that it has evicted for being slow, or is about to.
    pub slow_site: Option<Site>,
}

impl Index<Part> for Report {
    type Output = Reading;

    fn index(&self, part: Part) -> &Reading {
        &self.readings[part as usize]
    }
}

impl Report {
    /// The witness's report.
    pub fn verdict(slow_site: Option<Site>) -> Self {
        Self { slow_site, ..Self::default() }
    }

    pub fn slow_parts(&self) -> impl Iterator<Item = Part> {
        Part::ALL.into_iter().filter(|&part| self[part].is_slow)
    }

    #[cfg(test)]
    pub fn with(mut self, part: Part, millis: u16) -> Self {
        let mean_us = 1000 * u32::from(millis);
        self.readings[part as usize] = Reading { is_slow: millis >= 15, mean_us, peak_ms: millis };
        self
    }
}

/// The delays that a node has found at one tick. A round trip that is no longer than the distance
/// explains counts as zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Samples {
    /// The longest stall since the last tick, and the length of them all.
    pub stalls: (Duration, Duration),
    pub disk: Duration,
    pub execution: Duration,
    pub network: Duration,
    pub link: Duration,
    pub commits: Duration,
    /// How late the tick is. It waits for a core, or for other work.
    pub overdue: Duration,
    /// Whether execution takes most of its thread's time.
    pub is_executing: bool,
}

/// A node's gauges.
#[derive(Default)]
pub struct Meter {
    gauges: [Gauge; Part::ALL.len()],
    /// `Part::Commits` again, but late only from the threshold on.
    over_threshold: Gauge,
    busy: Gauge,
    mean_overdue: Duration,
    silence_ended_at: Option<Duration>,
    flapped_at: Option<Duration>,
}

impl Meter {
    /// Lets `span` pass. Without a `threshold`, no site is ever evicted for being slow.
    pub fn note(&mut self, samples: Samples, span: Duration, threshold: Option<Duration>) {
        let Samples { stalls: (longest, stalled), disk, execution, network, link, commits, .. } =
            samples;
        let [stalls, others @ ..] = &mut self.gauges;
        stalls.note_lateness(longest, stalled, span);
        for (gauge, sample) in others.iter_mut().zip([disk, execution, network, link, commits]) {
            gauge.note(sample, span, LATE_FROM);
        }
        self.over_threshold.note(commits, span, threshold.unwrap_or(Duration::MAX));
        let earlier = self.mean_overdue * (TICKS_AVERAGED - 1);
        self.mean_overdue = (earlier + samples.overdue.min(OVERDUE_MAX)) / TICKS_AVERAGED;
        let is_busy = samples.is_executing || self.mean_overdue >= BUSY_FROM_OVERDUE;
        self.busy.note(DELAY_IF_BUSY * u32::from(is_busy), span, LATE_FROM);
    }

    /// Records that the other site has just been heard again, after a silence that held calls up for
    /// as long as the threshold.
    pub fn note_silence(&mut self, now: Duration) {
        if self.silence_ended_at.replace(now).is_some_and(|last| now < last + FLAPS_WITHIN) {
            self.flapped_at = Some(now);
        }
    }

    pub fn forgive(&mut self) {
        self.gauges.iter_mut().chain([&mut self.over_threshold]).for_each(Gauge::forgive);
    }

    pub fn report(&self, now: Duration) -> Report {
        Report {
            readings: self.gauges.each_ref().map(Gauge::reading),
            busy_us: self.busy.reading().mean_us,
            is_over_threshold: self.over_threshold.is_slow_now(),
            link_flaps: self.flapped_at.is_some_and(|at| now < at + FLAP_REPORTED_FOR),
            ..Report::default()
        }
    }
}
