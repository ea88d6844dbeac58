//! Lists the moments at which transfers missed the limit on latency, and says whether the machine
//! under the lab was to blame. What nothing else explains counts against the ledger.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::time::Duration;

use lab::{FLOOR_INTERVAL, HostSample};
use load::Timeline;
use serde::Serialize;

use crate::LATENCY_LIMIT;
use crate::figures::{ms, seconds};

const STEP: Duration = Duration::from_millis(100);
const LISTED_MAX: usize = 20;
/// A slow disk is not the host's fault if the machine wrote this many times faster than usual.
const BURST_FACTOR: f64 = 1.5;

#[derive(Debug, Serialize)]
pub struct StallFigures {
    /// How many transfers took 20 ms or more outside the stalls that were the host's.
    pub over_20ms_unexplained: u64,
    /// The longest stalls, longest first.
    pub stalls: Vec<Stall>,
}

/// Successive tenths of a second, in each of which a transfer was due that took 20 ms or more.
#[derive(Debug, Serialize)]
pub struct Stall {
    at_s: f64,
    seconds: f64,
    over_20ms: u64,
    max_ms: f64,
    /// The most that a hypervisor took from one core between two samples, in whole ticks of the kernel.
    stolen_ms: f64,
    floor_max_ms: f64,
    /// The highest rate at which the machine wrote, as a multiple of the run's mean.
    write_burst: f64,
    cause: Cause,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Cause {
    /// A core stood still for half of the delay, or more.
    HostCpu,
    /// The floor's probe waited as long, though the machine wrote no more than usual.
    HostDisk,
    /// The probe waited during a burst of writes, which were probably the ledger's.
    WriteBurst,
    Ledger,
}

/// What was recorded beside the transfers.
pub(crate) struct Surroundings<'a> {
    pub floor: &'a [Duration],
    pub host: &'a [HostSample],
}

impl StallFigures {
    /// Returns `None` without a lab, where the nodes' machines are not watched.
    pub(crate) fn new(timeline: &Timeline, end: Duration, around: &Surroundings) -> Option<Self> {
        around.host.first()?;
        let median = timeline.transfers(Duration::ZERO..end).quantile(0.5)?;
        let is_slow =
            |&at: &Duration| timeline.transfers(at..at + STEP).count_from(LATENCY_LIMIT) > 0;
        let steps = (0..).map(|number| STEP * number).take_while(|&at| at < end);
        let slow: Vec<_> = steps.filter(is_slow).collect();
        let stall = |steps: &[Duration]| {
            let span = steps[0]..steps[steps.len() - 1] + STEP;
            let mut transfers = timeline.transfers(span.clone());
            let max = transfers.quantile(1.0).unwrap_or_default();
            around.judge(span, transfers.count_from(LATENCY_LIMIT), max, median)
        };
        let mut stalls: Vec<_> =
            slow.chunk_by(|&one, &next| one + STEP == next).map(stall).collect();
        let ours = stalls.iter().filter(|it| matches!(it.cause, Cause::WriteBurst | Cause::Ledger));
        let over_20ms_unexplained = ours.map(|stall| stall.over_20ms).sum();
        stalls.sort_by(|one, other| other.max_ms.total_cmp(&one.max_ms));
        stalls.truncate(LISTED_MAX);
        Some(Self { over_20ms_unexplained, stalls })
    }

    /// A line for each of the three longest stalls.
    pub(crate) fn lines(&self) -> impl Iterator<Item = String> {
        self.stalls.iter().take(3).map(Stall::to_string)
    }
}

impl Surroundings<'_> {
    fn judge(
        &self,
        span: Range<Duration>,
        over_20ms: u64,
        max: Duration,
        median: Duration,
    ) -> Stall {
        let near = span.start.saturating_sub(LATENCY_LIMIT)..span.end + max;
        let [first, end] = [near.start, near.end].map(|at| at.div_duration_f64(FLOOR_INTERVAL));
        let probes = self.floor.iter().take(end as usize).skip(first as usize);
        let floor_max = probes.copied().max().unwrap_or_default();
        let pairs = self.host.windows(2).filter(|it| it[1].at > near.start && it[0].at < near.end);
        let stolen = pairs.clone().flat_map(|it| it[1].stolen.iter().zip(&it[0].stolen));
        let stolen = stolen.map(|(after, &before)| after.saturating_sub(before)).max();
        let write_burst =
            pairs.map(write_rate).fold(0.0, f64::max) / write_rate(self.host).max(1.0);

        // A hiccup of the host explains neither a long stall, nor a ledger that is always too slow.
        let explains = |delay: Duration| {
            let is_brief = span.end - span.start <= 2 * (delay + STEP);
            median < LATENCY_LIMIT && 2 * delay >= max.saturating_sub(median) && is_brief
        };
        let stolen = stolen.unwrap_or_default();
        let usual_floor = self.floor.iter().copied().min().unwrap_or_default();
        let cause = match (explains(stolen), explains(floor_max.saturating_sub(usual_floor))) {
            (true, _) => Cause::HostCpu,
            (false, true) if write_burst < BURST_FACTOR => Cause::HostDisk,
            (false, true) => Cause::WriteBurst,
            (false, false) => Cause::Ledger,
        };
        Stall {
            at_s: seconds(span.start),
            seconds: seconds(span.end - span.start),
            over_20ms,
            max_ms: ms(max),
            stolen_ms: ms(stolen),
            floor_max_ms: ms(floor_max),
            write_burst: (write_burst * 10.0).round() / 10.0,
            cause,
        }
    }
}

/// Bytes a second, from the first of these samples to the last.
fn write_rate(samples: &[HostSample]) -> f64 {
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    (last.bytes_written - first.bytes_written) as f64 / (last.at - first.at).as_secs_f64()
}

impl Display for Stall {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { at_s, over_20ms, max_ms, stolen_ms, floor_max_ms, write_burst, .. } = self;
        write!(out, "at {at_s:.1} s, {over_20ms} transfers took 20 to {max_ms:.0} ms: ")?;
        match self.cause {
            Cause::HostCpu => write!(out, "the host took a core for {stolen_ms:.0} ms"),
            Cause::HostDisk => {
                write!(out, "the host held up the floor too, for {floor_max_ms:.0} ms")
            }
            Cause::WriteBurst => write!(out, "the disk had {write_burst} times its usual writes"),
            Cause::Ledger => write!(out, "the host does not explain it"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Judges a delay of 40 ms, which begins at 5 s together with these disturbances.
    fn cause(lasts: u64, stolen: u64, floor_max: u64, extra_bytes: u64) -> Cause {
        let floor: Vec<_> =
            (0..1_000).map(|it| ms(if it == 503 { floor_max } else { 3 })).collect();
        let sample = |number: u64| {
            let is_after = u64::from(number > 100);
            let stolen = vec![ms(0), ms(stolen * is_after)];
            let bytes_written = number * 1_000 + extra_bytes * is_after;
            HostSample { at: ms(50 * number), stolen, bytes_written }
        };
        let host: Vec<_> = (0..200).map(sample).collect();
        let around = Surroundings { floor: &floor, host: &host };
        around.judge(ms(5_000)..ms(5_000 + lasts), 900, ms(48), ms(8)).cause
    }

    #[test]
    fn a_stall_is_the_hosts_only_if_the_host_accounts_for_half_of_it() {
        assert_eq!(cause(100, 30, 3, 0), Cause::HostCpu);
        assert_eq!(cause(100, 10, 40, 0), Cause::HostDisk);
        assert_eq!(cause(100, 0, 40, 2_000), Cause::WriteBurst);
        assert_eq!(cause(100, 10, 15, 0), Cause::Ledger);
        assert_eq!(cause(2_000, 30, 40, 0), Cause::Ledger);
    }
}
