//! The drill `cold-history`, which is a scale model of a long history on a disk that is short of reads.
//!
//! After a month, a random ID costs a read in each of three or four runs of the index. Nodes that have
//! no memory for filters get there within a minute. The lab's disks then cache nothing, and the drill
//! sends time-ordered IDs, the same beside one member's flood of lookups, and at last random IDs.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use lab::Target;
use load::Flood;
use serde::Serialize;

use crate::figures::ms;
use crate::run::Run;
use crate::summary::millis;
use crate::{Figures, Testbed};

const READS_PER_S: u32 = 3_000;
const SLOWDOWN_MAX: f64 = 1.2;
const USEFUL_PERCENT_MIN: u64 = 80;
const REFUSAL_MS_MAX: f64 = 50.0;
const SPAN_MIN: Duration = Duration::from_secs(6);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize)]
pub struct ColdFigures {
    pub empty_p99_ms: Option<f64>,
    pub ordered_p99_ms: Option<f64>,
    pub beside_flood_p99_ms: Option<f64>,
    /// The mean number of runs in an index.
    pub reads_per_random_id: f64,
    /// The rate of random IDs that all the disks' reads allow, up to the rate that was offered.
    pub random_allowed_per_s: u64,
    pub random_final_per_s: u64,
    /// The least share of the rate that the reads allowed in that second.
    pub random_worst_1s_percent: u64,
    pub refusal_p50_ms: Option<f64>,
    pub refusal_p99_ms: Option<f64>,
}

pub(crate) fn run(testbed: Testbed) -> Result<Figures> {
    ensure!(
        testbed.cluster.filter_memory_mib == Some(0),
        "this drill needs \"filter_memory_mib\": 0 in the cluster file"
    );
    let (rate, sixth) = (testbed.settings.rate, testbed.settings.span.max(SPAN_MIN) / 6);
    let [empty, ordered, flooded, random] = [0, 3, 4, 5].map(|it| sixth * it..sixth * (it + 1));
    let workload = testbed.workload().with_random_ids_from(random.start);
    let mut run = Run::begin(None, random.start..Duration::MAX, testbed, workload.clone())?;
    run.wait_until(ordered.start);
    run.mark(format!("limited every disk to {READS_PER_S} reads a second, with no cache"));
    run.lab()?.limit_reads(Target::All, READS_PER_S)?;

    run.wait_until(flooded.start);
    run.mark("one member floods the disks with lookups");
    let flood = Flood::start(&run.testbed.cluster, &run.testbed.population, workload, rate)?;
    run.wait_until(random.start);
    drop(flood);

    run.mark("every ID is random");
    let mut seconds = Vec::new();
    for start in (0..sixth.as_secs() as u32).map(|it| random.start + SECOND * it) {
        run.wait_until(start + SECOND / 2);
        seconds.push((start..start + SECOND, run.lab()?.runs_per_index()?));
    }
    run.wait_until(random.end);
    run.mark("repaired the disks");
    run.lab()?.repair(Target::All)?;
    run.await_and_mark_normal()?;
    run.require_pace(ordered.start..flooded.end);

    let cold = measure(&run, [empty, ordered, flooded, random], &seconds);
    let mut figures = run.finish()?;
    figures.missed.extend(cold.missed());
    Ok(Figures { cold: Some(cold), ..figures })
}

fn measure(
    run: &Run,
    [empty, ordered, flooded, random]: [Range<Duration>; 4],
    seconds: &[(Range<Duration>, f64)],
) -> ColdFigures {
    let mut timeline = run.stream.timeline();
    let reads = f64::from(READS_PER_S) * run.testbed.cluster.data_nodes().count() as f64;
    let allowed = |runs: f64| (reads / runs).min(run.testbed.settings.rate as f64);
    let runs = seconds.iter().map(|(_, runs)| runs).sum::<f64>() / seconds.len() as f64;
    let percent = |(second, runs): &(Range<Duration>, f64)| {
        (100.0 * timeline.final_rate(second.clone()) / allowed(*runs)) as u64
    };
    // The first tenth of the run has the connections' first calls.
    let [empty_p99_ms, ordered_p99_ms, beside_flood_p99_ms] =
        [empty.end / 10..empty.end, ordered, flooded]
            .map(|span| timeline.transfers(span).quantile(0.99).map(ms));
    ColdFigures {
        empty_p99_ms,
        ordered_p99_ms,
        beside_flood_p99_ms,
        reads_per_random_id: (runs * 10.0).round() / 10.0,
        random_allowed_per_s: allowed(runs) as u64,
        random_final_per_s: timeline.final_rate(random) as u64,
        random_worst_1s_percent: seconds.iter().map(percent).min().unwrap_or(0),
        refusal_p50_ms: timeline.refusals.quantile(0.5).map(ms),
        refusal_p99_ms: timeline.refusals.quantile(0.99).map(ms),
    }
}

impl ColdFigures {
    fn missed(&self) -> impl Iterator<Item = String> + use<> {
        let limit = self.empty_p99_ms.map(|it| it * SLOWDOWN_MAX);
        let slow = |p99: Option<f64>, when| {
            (p99 > limit)
                .then(|| format!("{when}, p99 was over {SLOWDOWN_MAX} times an empty ledger's"))
        };
        [
            slow(self.ordered_p99_ms, "with time-ordered IDs"),
            slow(self.beside_flood_p99_ms, "beside the flood"),
            (self.random_worst_1s_percent < USEFUL_PERCENT_MIN).then(|| {
                format!("random IDs fell below {USEFUL_PERCENT_MIN}% of what the reads allow")
            }),
            (self.refusal_p99_ms >= Some(REFUSAL_MS_MAX))
                .then(|| format!("at least 1% of the refusals took {REFUSAL_MS_MAX} ms or more")),
        ]
        .into_iter()
        .flatten()
    }
}

impl fmt::Display for ColdFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [empty, ordered, flooded, refusal] =
            [self.empty_p99_ms, self.ordered_p99_ms, self.beside_flood_p99_ms, self.refusal_p99_ms]
                .map(millis);
        let (answered, allowed) = (self.random_final_per_s, self.random_allowed_per_s);
        write!(
            formatter,
            "p99 {empty} when empty, {ordered} when cold, {flooded} beside a flood; random IDs got \
             {answered}/s of {allowed}/s, and refusals a p99 of {refusal}"
        )
    }
}
