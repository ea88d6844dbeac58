//! The figures that a run measured. `meridian bench --json` and `meridian drill --json` print them.

use std::time::Duration;

use checker::Verdict;
use lab::{HostSample, ThreadLoads, Usage};
use load::{Latencies, Protocol, Timeline};
use serde::{Serialize, Serializer};

use crate::cold_history::ColdFigures;
use crate::long_history::GrowthFigures;
use crate::overload::SurgeFigures;
use crate::plot::Plot;
use crate::recover::RecoverFigures;
use crate::restore::RestoreFigures;
use crate::stalls::{StallFigures, Surroundings};
use crate::upgrade::UpgradeFigures;
use crate::{ConfirmedFigures, CutoffFigures, LATENCY_LIMIT, Settings};

const SECOND: Duration = Duration::from_secs(1);
pub(crate) const WINDOW: Duration = Duration::from_secs(10);

/// Latencies are those of new transfers, unless the field's name says otherwise. A figure that
/// could not be measured is `None`.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub seed: u64,
    pub accounts: u64,
    pub shape: Option<&'static str>,
    pub protocol: Protocol,
    pub generators: u16,
    pub load_s: f64,
    pub seconds: f64,
    pub transfers: u64,
    pub offered_per_s: u64,
    pub final_per_s: u64,
    pub declined_share: f64,
    /// The share of debits, and of credits, that went to the busiest account at the time. They are
    /// measured on a sample of the decided transfers.
    pub hot_debit_share: Option<f64>,
    pub hot_credit_share: Option<f64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// How many took 20 ms or more.
    pub over_20ms: u64,
    #[serde(flatten)]
    pub stalls: Option<StallFigures>,
    pub worst_10s_p99_ms: Option<f64>,
    pub worst_1s_p99_ms: Option<f64>,
    /// One value for each ten seconds of the run, to show a drift.
    pub p50_ms_by_10s: Vec<Option<f64>>,
    pub p99_ms_by_10s: Vec<Option<f64>>,
    /// Reads are balance reads and lookups.
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub read_p999_ms: Option<f64>,
    pub read_worst_10s_p99_ms: Option<f64>,
    /// The time from a transfer's acknowledgement until its credit appears in the payee's feed. It
    /// is measured only if feeds are followed.
    pub feed_p50_ms: Option<f64>,
    pub feed_p99_ms: Option<f64>,
    pub resubmissions: u64,
    pub resubmission_p99_ms: Option<f64>,
    /// Attempts at a transfer that got `retry` or no answer.
    pub retries: u64,
    pub unanswered: u64,
    pub cpu_us_per_transfer: Option<f64>,
    pub disk_bytes_written_per_transfer: Option<u64>,
    pub node_rss_bytes_max: Option<u64>,
    pub lab_disk_bytes_max: Option<u64>,
    /// The mean traffic from site A to site B, and back, without TCP's headers.
    pub link_mbit_per_s: Option<[f64; 2]>,
    /// Besides the nodes it has the lab's `relay` and the `load` generator, which the CPU time leaves out.
    pub threads: Option<ThreadLoads>,
    pub floor_p50_ms: Option<f64>,
    pub floor_p999_ms: Option<f64>,
    /// How long after they were due requests were sent. This delay is part of every latency. It is
    /// caused by the generator, unless an outage has filled the generator's window.
    pub sent_late_p99_ms: Option<f64>,
    pub sent_late_p999_ms: Option<f64>,
    /// How much longer the other generators' attempts appear to the checker than they were, because
    /// the generators have no common clock. The checker may miss an answer that is stale by less
    /// than this. Latencies are not affected.
    pub widened_p50_ms: Option<f64>,
    pub widened_p99_ms: Option<f64>,
    /// Includes planned leadership transfers.
    pub elections: u64,
    pub grants: u64,
    /// How often a running node was taken out of service, plus the grants, which each take a site out.
    pub removals: u64,
    #[serde(flatten)]
    pub fault: Option<FaultFigures>,
    #[serde(flatten)]
    pub confirmed: Option<ConfirmedFigures>,
    #[serde(flatten)]
    pub cutoffs: Option<CutoffFigures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<load::FloodFigures>,
    #[serde(flatten)]
    pub payrolls: Option<crate::PayrollFigures>,
    #[serde(flatten)]
    pub surge: Option<SurgeFigures>,
    #[serde(flatten)]
    pub cold: Option<ColdFigures>,
    #[serde(flatten)]
    pub growth: Option<GrowthFigures>,
    #[serde(flatten)]
    pub restore: Option<RestoreFigures>,
    #[serde(flatten)]
    pub upgrade: Option<UpgradeFigures>,
    #[serde(flatten)]
    pub rolling_upgrade: Option<crate::rolling_upgrade::RollingUpgradeFigures>,
    #[serde(flatten)]
    pub recover: Option<RecoverFigures>,
    #[serde(flatten)]
    pub region: Option<crate::region_loss::RegionFigures>,
    pub violations: u64,
    /// Targets of speed or size that were not met.
    pub missed: Vec<String>,
    /// Anything else that went wrong, such as a crash, a request that was never answered, or a
    /// cluster that did not return to normal.
    pub failures: Vec<String>,
    pub verdict: Verdict,
    #[serde(skip)]
    pub plot: Plot,
}

#[derive(Debug, Serialize)]
pub struct FaultFigures {
    /// The longest outage between the fault and the end of the run, including any while the fault
    /// is being healed.
    pub outage_ms: u64,
    pub outage_began_s: f64,
    /// The sum of the tenths of a second, after the fault, in which over 5% of the transfers that
    /// were due took 20 ms or more.
    pub slow_ms: u64,
    pub recovered_ms: Option<u64>,
    /// From starting the absent site until every node reports normal service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub catch_up_s: Option<f64>,
    /// From starting every process until every partition has settled a transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restart_s: Option<f64>,
    pub events: Vec<Mark>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Mark {
    #[serde(rename = "at_s", serialize_with = "in_seconds")]
    pub at: Duration,
    pub what: String,
}

pub(crate) struct Observations {
    pub settings: Settings,
    pub generators: u16,
    pub load_time: Duration,
    pub span: Duration,
    pub confirmed: Option<ConfirmedFigures>,
    pub timeline: Timeline,
    pub cutoffs: Option<CutoffFigures>,
    pub floor: Vec<Duration>,
    pub host: Vec<HostSample>,
    pub feed_lags: Latencies,
    pub usage: Option<Usage>,
    /// The new transfers that were answered while `usage` was measured.
    pub transfers_metered: u64,
    pub elections: u64,
    pub grants: u64,
    pub removals: u64,
    pub marks: Vec<Mark>,
    pub marks_before_fault: usize,
    pub surge: Option<SurgeFigures>,
    pub missed: Vec<String>,
    pub failures: Vec<String>,
    pub verdict: Verdict,
}

impl Figures {
    pub(crate) fn new(seen: Observations) -> Self {
        let Observations {
            settings,
            span,
            mut timeline,
            floor,
            mut feed_lags,
            usage,
            marks,
            verdict,
            ..
        } = seen;
        let around = Surroundings { floor: &floor, host: &seen.host };
        let stalls = StallFigures::new(&timeline, span, &around);
        let mut floor: Latencies = floor.into_iter().collect();
        let all = Duration::ZERO..Duration::MAX;
        let [mut transfers, mut reads, mut repeats] =
            [Timeline::transfers, Timeline::reads, Timeline::repeats]
                .map(|kind| kind(&timeline, all.clone()));
        let count = transfers.count().max(1);
        let [hot_debit_share, hot_credit_share] =
            timeline.hot_shares().map(|share| Some((share? * 1e3).round() / 1e3));
        let by_window = |share| {
            let times = timeline.by_window(Timeline::transfers, share, WINDOW, span);
            times.map(|time| time.map(ms)).collect()
        };
        let (usage, metered) = (usage.as_ref(), seen.transfers_metered.max(1));
        let (p50_ms_by_10s, p99_ms_by_10s) = (by_window(0.5), by_window(0.99));
        let mut missed = seen.missed;
        missed.extend(seen.confirmed.as_ref().and_then(ConfirmedFigures::missed_holds));
        Self {
            seed: settings.seed,
            accounts: settings.accounts,
            shape: settings.shape_name,
            protocol: settings.protocol,
            generators: seen.generators,
            load_s: seconds(seen.load_time),
            seconds: seconds(span),
            transfers: transfers.count(),
            offered_per_s: (transfers.count() as f64 / span.as_secs_f64()).round() as u64,
            final_per_s: timeline.final_rate(Duration::ZERO..span).round() as u64,
            declined_share: (timeline.declined * 10_000 / count) as f64 / 10_000.0,
            hot_debit_share,
            hot_credit_share,
            p50_ms: transfers.quantile(0.5).map(ms),
            p99_ms: transfers.quantile(0.99).map(ms),
            p999_ms: transfers.quantile(0.999).map(ms),
            max_ms: transfers.quantile(1.0).map(ms),
            over_20ms: transfers.count_from(LATENCY_LIMIT),
            stalls,
            worst_10s_p99_ms: timeline.worst_p99(Timeline::transfers, WINDOW, span).map(ms),
            worst_1s_p99_ms: timeline.worst_p99(Timeline::transfers, SECOND, span).map(ms),
            p50_ms_by_10s,
            p99_ms_by_10s,
            read_p50_ms: reads.quantile(0.5).map(ms),
            read_p99_ms: reads.quantile(0.99).map(ms),
            read_p999_ms: reads.quantile(0.999).map(ms),
            read_worst_10s_p99_ms: timeline.worst_p99(Timeline::reads, WINDOW, span).map(ms),
            feed_p50_ms: feed_lags.quantile(0.5).map(ms),
            feed_p99_ms: feed_lags.quantile(0.99).map(ms),
            resubmissions: repeats.count(),
            resubmission_p99_ms: repeats.quantile(0.99).map(ms),
            retries: timeline.retries,
            unanswered: timeline.unanswered,
            cpu_us_per_transfer: usage
                .map(|usage| (usage.cpu.as_nanos() / 100 / u128::from(metered)) as f64 / 10.0),
            disk_bytes_written_per_transfer: usage.map(|usage| usage.disk_bytes_written / metered),
            node_rss_bytes_max: usage.map(|usage| usage.rss_bytes_max),
            lab_disk_bytes_max: usage.map(|usage| usage.disk_bytes_held_max),
            link_mbit_per_s: usage
                .and_then(|usage| usage.link_mbit_per_s)
                .map(|ways| ways.map(|mbit| (mbit * 10.0).round() / 10.0)),
            threads: usage.map(|usage| usage.threads.clone()),
            floor_p50_ms: floor.quantile(0.5).map(ms),
            floor_p999_ms: floor.quantile(0.999).map(ms),
            sent_late_p99_ms: timeline.lateness.quantile(0.99).map(ms),
            sent_late_p999_ms: timeline.lateness.quantile(0.999).map(ms),
            widened_p50_ms: timeline.widening.quantile(0.5).map(ms),
            widened_p99_ms: timeline.widening.quantile(0.99).map(ms),
            elections: seen.elections,
            grants: seen.grants,
            removals: seen.removals,
            plot: Plot::new(&timeline, span, &marks),
            fault: FaultFigures::new(&timeline, span, marks, seen.marks_before_fault),
            confirmed: seen.confirmed,
            cutoffs: seen.cutoffs,
            flood: None,
            payrolls: None,
            cold: None,
            growth: None,
            restore: None,
            upgrade: None,
            rolling_upgrade: None,
            recover: None,
            region: None,
            surge: seen.surge,
            violations: verdict.violations(),
            missed,
            failures: seen.failures,
            verdict,
        }
    }

    /// The aim for any traffic without a fault. One late transfer is only reported, because one hiccup of the
    /// host is enough for that.
    pub(crate) fn missed_latency(&self) -> Option<String> {
        let p99 = self.worst_10s_p99_ms.filter(|&p99| p99 >= ms(LATENCY_LIMIT))?;
        Some(format!("p99 was {p99:.1} ms in the worst 10 s, and must be under 20 ms"))
    }

    pub fn passed(&self) -> bool {
        self.violations == 0 && self.missed.is_empty() && self.failures.is_empty()
    }
}

impl FaultFigures {
    fn new(timeline: &Timeline, end: Duration, marks: Vec<Mark>, fault: usize) -> Option<Self> {
        let after_fault = marks.get(fault)?.at..end;
        let outage = timeline.longest_outage(after_fault.clone());
        Some(Self {
            outage_ms: outage.end.saturating_sub(outage.start).as_millis() as u64,
            outage_began_s: seconds(outage.start),
            slow_ms: timeline.slow_time(after_fault.clone(), LATENCY_LIMIT).as_millis() as u64,
            recovered_ms: timeline
                .recovery(after_fault, LATENCY_LIMIT)
                .map(|time| time.as_millis() as u64),
            catch_up_s: None,
            restart_s: None,
            events: marks,
        })
    }
}

pub(crate) fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

pub(crate) fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1e3
}

fn in_seconds<S: Serializer>(time: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(seconds(*time))
}
