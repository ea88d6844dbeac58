//! The drill `overload`, which offers a surge of twice the rate that the cluster can carry.
//!
//! The cluster must keep answering at close to its highest rate, refuse the rest at once, and
//! return to low latency soon after the surge. A transfer that is refused as `overloaded` during
//! the surge is put off until the run is over. If it were retried at once, the surge would last
//! longer than intended.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use load::Timeline;
use serde::Serialize;

use crate::LATENCY_LIMIT;
use crate::figures::ms;
use crate::run::Run;

const SURGE: Duration = Duration::from_secs(5);
const CARRIED_PERCENT_MIN: u64 = 90;
const CALM_AFTER_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Surge {
    pub span: Range<Duration>,
    /// The highest rate that the cluster can carry, according to the user.
    highest: u64,
}

#[derive(Debug, Serialize)]
pub struct SurgeFigures {
    pub surge_offered_per_s: u64,
    pub surge_final_per_s: u64,
    /// Transfers that got `retry`, and were sent again after the run. They are not counted in any
    /// latency.
    pub surge_put_off: u64,
    /// How long a refusal took.
    pub surge_refusal_p50_ms: Option<f64>,
    pub surge_refusal_p99_ms: Option<f64>,
    /// Attempts that got no answer at all.
    pub surge_silences: u64,
    /// From the end of the surge to the first of five seconds in a row with p99 under 20 ms.
    pub calm_after_ms: Option<u64>,
}

impl Surge {
    pub fn new(begins: Duration, highest: u64) -> Self {
        Self { span: begins..begins + SURGE, highest }
    }

    pub fn rate(&self) -> u64 {
        2 * self.highest
    }

    /// Adds to `missed` the targets that were not met.
    pub fn judge(
        &self,
        timeline: &mut Timeline,
        end: Duration,
        missed: &mut Vec<String>,
    ) -> SurgeFigures {
        let figures = self.measure(timeline, end);
        missed.extend(self.missed(&figures));
        figures
    }

    fn measure(&self, timeline: &mut Timeline, end: Duration) -> SurgeFigures {
        let put_off = timeline.put_off.iter().filter(|job| job.is_new_transfer()).count() as u64;
        let calm_after = timeline.recovery(self.span.end..end, LATENCY_LIMIT);
        SurgeFigures {
            surge_offered_per_s: (timeline.transfers(self.span.clone()).count() + put_off)
                / SURGE.as_secs(),
            surge_final_per_s: timeline.final_rate(self.span.clone()).round() as u64,
            surge_put_off: put_off,
            surge_refusal_p50_ms: timeline.refusals.quantile(0.5).map(ms),
            surge_refusal_p99_ms: timeline.refusals.quantile(0.99).map(ms),
            surge_silences: timeline.silences,
            calm_after_ms: calm_after.map(|time| time.as_millis() as u64),
        }
    }

    fn missed(&self, figures: &SurgeFigures) -> impl Iterator<Item = String> + use<> {
        let is_slow = figures.surge_final_per_s * 100 < self.highest * CARRIED_PERCENT_MIN;
        let is_late =
            figures.calm_after_ms.is_none_or(|time| u128::from(time) > CALM_AFTER_MAX.as_millis());
        [
            is_slow.then(|| {
                format!("final answers fell below {CARRIED_PERCENT_MIN}% of {}/s", self.highest)
            }),
            (figures.surge_refusal_p99_ms >= Some(ms(LATENCY_LIMIT)))
                .then(|| "at least 1% of the refusals took 20 ms or more".to_owned()),
            (figures.surge_silences > 0)
                .then(|| "some attempts got no answer instead of `retry`".to_owned()),
            is_late.then(|| {
                format!("p99 was not back under 20 ms within {CALM_AFTER_MAX:?} of the surge's end")
            }),
        ]
        .into_iter()
        .flatten()
    }
}

/// Waits for the surge to pass. The surge is part of the stream of jobs, so it begins by itself.
pub(crate) fn wait_out_surge(run: &mut Run) -> Result<()> {
    run.mark("the surge begins");
    run.wait(SURGE);
    run.mark("the surge ends");
    // Latency must stay low for five seconds to count as calm, and the last second is incomplete.
    run.wait(CALM_AFTER_MAX + Duration::from_secs(6));
    run.await_normal()
}
