//! What a node measures of the commit's path, and says about it in each heartbeat.

use std::ops::{Index, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::gauge::{Gauge, LATE_FROM, Reading};
use crate::topology::Site;

/// The link flaps from this long after the end of a silence, by when the commits that waited for it are done.
const FLAPS_FROM: Duration = Duration::from_millis(15);
/// It does so for this many times as long as the whole other site was unheard, and so for one to ten seconds.
const FLAP_MEMORY: u32 = 100;
/// A busy node counts as having this delay, as it would if it had any more work. In bursts,
/// one of six equally busy nodes falls up to three times as far behind: see journal/decisions/243.
const DELAY_IF_BUSY: Duration = Duration::from_millis(100);
/// A node is busy if its last `TICKS_SUMMED` ticks were this late in all.
const BUSY_FROM_OVERDUE: Duration = Duration::from_millis(10);
const TICKS_SUMMED: u32 = 10;
/// A later tick counts as this late, so that a hiccup or two make no node busy.
const OVERDUE_MAX: Duration = Duration::from_millis(4);
/// A lag that the link has caused counts only if it outlasts this. TCP waits for 200 ms if it loses one packet twice.
const LAG_EXCUSED_FOR: Duration = Duration::from_millis(300);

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

/// How `Part::Commits` compares with the threshold for evicting a site.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Excess {
    #[default]
    Under,
    Over,
    /// The node leads, and has had no commit at all for 1.4 times the threshold. An eviction then just has
    /// time to end the pause within twice the threshold.
    Stopped,
    /// Entries have also kept coming, so a disk that reports no delay has been tried since.
    StoppedInAStream,
    StayOver,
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
    pub commits: Excess,
    /// Whether a node of the other site is silent, and an earlier silence has ended only lately.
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

    /// Whether the node cannot keep up with its work. That alone does not tell a slow machine from too much load.
    /// Stalls count only while it is busy, when its own threads may be keeping each other from the cores.
    pub fn is_overworked(&self) -> bool {
        let is_busy = u128::from(self.busy_us) >= DELAY_IF_BUSY.as_micros() / 4;
        self[Part::Execution].is_slow || self[Part::Stalls].is_slow && is_busy
    }

    pub fn without_overwork(mut self) -> Self {
        for part in [Part::Stalls, Part::Execution] {
            self.readings[part as usize] = Reading::default();
        }
        self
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
    /// Whether entries may be stuck on the link between the sites.
    pub is_log_held_up: bool,
    pub network: Duration,
    pub link: Duration,
    pub commits: Duration,
    /// How long a leader has had no commit.
    pub stopped: Duration,
    pub has_a_stream: bool,
    /// How long the whole other site has been silent.
    pub silence: Duration,
    /// Whether a node of the other site has just been heard again.
    pub has_silence_ended: bool,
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
    /// How much of the present lag of execution has not been counted, if the link has caused it.
    excused: Option<Duration>,
    /// How late the last few ticks were in all.
    overdue: Duration,
    commits: Excess,
    /// When the link counts as flapping.
    flapping: Range<Duration>,
    noted_at: Duration,
}

impl Meter {
    /// Forgets all that it has measured.
    pub fn reset(&mut self) {
        *self = Self { noted_at: self.noted_at, ..Self::default() };
    }

    /// Without a `threshold`, no site is ever evicted for being slow.
    pub fn note(&mut self, samples: Samples, now: Duration, threshold: Option<Duration>) {
        let span = now - std::mem::replace(&mut self.noted_at, now);
        let Samples { stalls: (longest, stalled), disk, network, link, commits, .. } = samples;
        let execution = self.unexcused_lag(&samples, span);
        let [stalls, others @ ..] = &mut self.gauges;
        stalls.note_stalls(longest, stalled, span);
        for (gauge, sample) in others.iter_mut().zip([disk, execution, network, link, commits]) {
            gauge.note(sample, span, LATE_FROM);
        }
        self.over_threshold.note(commits, span, threshold.unwrap_or(Duration::MAX));
        self.commits = match threshold {
            Some(_) if self.over_threshold.is_slow_now() => Excess::StayOver,
            Some(threshold) if samples.stopped >= threshold * 7 / 5 => match samples.has_a_stream {
                true => Excess::StoppedInAStream,
                false => Excess::Stopped,
            },
            Some(threshold) if commits >= threshold => Excess::Over,
            // Calls wait for a silence, and then for what was lost to be sent again.
            Some(threshold) if samples.silence >= threshold * 3 / 4 => Excess::Over,
            _ => Excess::Under,
        };
        if samples.has_silence_ended {
            let start =
                if now < self.flapping.end { self.flapping.start } else { now + FLAPS_FROM };
            self.flapping = start..self.flapping.end.max(now + FLAP_MEMORY * samples.silence);
        }
        self.overdue =
            self.overdue - self.overdue / TICKS_SUMMED + samples.overdue.min(OVERDUE_MAX);
        let is_busy = samples.is_executing || self.overdue >= BUSY_FROM_OVERDUE;
        self.busy.note(DELAY_IF_BUSY * u32::from(is_busy), span, LATE_FROM);
    }

    /// A link that loses packets stalls one connection after another. The node behind it is no worse than the rest.
    fn unexcused_lag(&mut self, samples: &Samples, span: Duration) -> Duration {
        let lag = samples.execution;
        let excused = self.excused.take().or(samples.is_log_held_up.then_some(Duration::ZERO));
        match excused {
            Some(time) if lag.max(time) >= LAG_EXCUSED_FOR => {
                self.gauges[Part::Execution as usize].note(lag, time, LATE_FROM);
            }
            Some(time) if lag >= LATE_FROM => self.excused = Some(time + span),
            _ => {}
        }
        if self.excused.is_some() { Duration::ZERO } else { lag }
    }

    pub fn forgive(&mut self) {
        self.gauges.iter_mut().chain([&mut self.over_threshold]).for_each(Gauge::forgive);
    }

    pub fn report(&self) -> Report {
        Report {
            readings: self.gauges.each_ref().map(Gauge::reading),
            busy_us: self.busy.reading().mean_us,
            commits: self.commits,
            link_flaps: self.flapping.contains(&self.noted_at),
            ..Report::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_that_the_link_has_caused_counts_in_full_once_it_lasts() {
        let slow_after_ms = |is_log_held_up| {
            let mut meter = Meter::default();
            (10..1000).step_by(10).find(|&ms| {
                let now = Duration::from_millis(ms);
                let samples = Samples { execution: now, is_log_held_up, ..Samples::default() };
                meter.note(samples, now, None);
                meter.report()[Part::Execution].is_slow
            })
        };
        assert!(slow_after_ms(false).is_some_and(|ms| ms < 200));
        assert_eq!(slow_after_ms(true), Some(300));
    }
}
