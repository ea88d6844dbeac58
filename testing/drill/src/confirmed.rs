//! The figures and targets of confirmed payments, and the drill in which many holds expire at once.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use load::{Latencies, Pace, Timeline};
use serde::Serialize;

use crate::LATENCY_LIMIT;
use crate::figures::ms;
use crate::run::Run;
use crate::summary::millis;
use crate::testbed::{POLL_INTERVAL, Testbed};

const FEED_LIMIT: Duration = Duration::from_millis(50);
/// The last hold of the drill is sent this long before they all expire.
const EXPIRY_MARGIN: Duration = Duration::from_secs(6);
/// The transfers are judged for at least this long after that.
const JUDGED_MIN: Duration = Duration::from_secs(2);
/// Some hold must end within this time, while any is overdue.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// A hold is timed from when it was due, and a post or a void from when its hold was answered.
#[derive(Debug, Serialize)]
pub struct ConfirmedFigures {
    pub hold_p50_ms: Option<f64>,
    pub hold_p99_ms: Option<f64>,
    pub post_p50_ms: Option<f64>,
    pub post_p99_ms: Option<f64>,
    pub void_p50_ms: Option<f64>,
    pub void_p99_ms: Option<f64>,
    /// From sending a hold until the payee's live feed shows it.
    pub hold_to_feed_p50_ms: Option<f64>,
    pub hold_to_feed_p99_ms: Option<f64>,
}

impl ConfirmedFigures {
    pub(crate) fn new(timeline: &Timeline, hold_lags: Latencies) -> Self {
        let both = |mut times: Latencies| [0.5, 0.99].map(|share| times.quantile(share).map(ms));
        let [[hold_p50_ms, hold_p99_ms], [post_p50_ms, post_p99_ms], [void_p50_ms, void_p99_ms]] =
            [Timeline::transfers, Timeline::posts, Timeline::voids]
                .map(|kind| both(kind(timeline, Duration::ZERO..Duration::MAX)));
        let [hold_to_feed_p50_ms, hold_to_feed_p99_ms] = both(hold_lags);
        Self {
            hold_p50_ms,
            hold_p99_ms,
            post_p50_ms,
            post_p99_ms,
            void_p50_ms,
            void_p99_ms,
            hold_to_feed_p50_ms,
            hold_to_feed_p99_ms,
        }
    }

    /// The name, the p50, the p99 and the limit of each figure.
    fn rows(&self) -> [(&str, Option<f64>, Option<f64>, Duration); 4] {
        [
            ("hold", self.hold_p50_ms, self.hold_p99_ms, LATENCY_LIMIT),
            ("post", self.post_p50_ms, self.post_p99_ms, LATENCY_LIMIT),
            ("void", self.void_p50_ms, self.void_p99_ms, LATENCY_LIMIT),
            ("hold to feed", self.hold_to_feed_p50_ms, self.hold_to_feed_p99_ms, FEED_LIMIT),
        ]
    }

    pub(crate) fn missed(&self) -> impl Iterator<Item = String> {
        let late = self.rows().into_iter().filter(|&(.., p99, limit)| p99 >= Some(ms(limit)));
        late.map(|(name, .., limit)| format!("{name}: p99 was not under {limit:?}"))
    }
}

impl fmt::Display for ConfirmedFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words =
            |(name, p50, p99, _)| format!("{name} p50 {}, p99 {}", millis(p50), millis(p99));
        formatter.write_str(&self.rows().map(words).join("; "))
    }
}

/// Grants `count` holds beside the run's load and at its rate, and lets them all expire at one instant.
pub(crate) fn expire_at_once(run: &mut Run, count: u64) -> Result<()> {
    let mut wait = Duration::from_secs_f64(count as f64 / run.testbed.settings.rate as f64);
    let (expiry, open) = loop {
        let began = run.now();
        let expiry = grant_holds(run, count, wait + EXPIRY_MARGIN)?;
        let open = run.testbed.load.open_holds();
        if run.now() < expiry || wait >= PROGRESS_TIMEOUT {
            break (expiry, open);
        }
        wait = 2 * (run.now() - began);
        run.mark("the holds were granted too slowly to be open at once, so others follow");
        run.require(|_| Some(format!("granting the holds fell over {EXPIRY_MARGIN:?} behind")));
        await_end_of_holds(&mut run.testbed)?;
    };
    // A few payers may be at their limits.
    ensure!(open >= count - count / 100, "only {open} of {count} holds were open at once");
    run.wait_until(expiry);
    run.mark(format!("{open} holds expire"));
    await_end_of_holds(&mut run.testbed)?;
    run.mark("the last of them has been released");
    run.wait_until(expiry + JUDGED_MIN);
    run.require_pace(expiry..run.now());
    run.require_every_second_fast(expiry..run.now());
    Ok(())
}

/// Returns the instant at which they expire, which is `wait` from now.
fn grant_holds(run: &mut Run, count: u64, wait: Duration) -> Result<Duration> {
    let (rate, population) = (run.testbed.settings.rate, run.testbed.population.clone());
    let expiry = run.now() + wait;
    let holds = load::holds_with_one_expiry(population, count, rate, SystemTime::now() + wait)?;
    let stream = run.testbed.load.offer(holds, Pace::open_loop(rate))?;
    run.testbed.await_stream(stream, count, "granting the holds")?;
    Ok(expiry)
}

/// Waits until the payees' feeds have shown the end of every hold.
pub(crate) fn await_end_of_holds(testbed: &mut Testbed) -> Result<()> {
    let (mut fewest, mut since) = (u64::MAX, Instant::now());
    while let open @ 1.. = testbed.load.open_holds() {
        if open < fewest {
            (fewest, since) = (open, Instant::now());
        }
        ensure!(since.elapsed() < PROGRESS_TIMEOUT, "{open} holds never ended");
        (testbed.progress)(&format!("waiting for {open} holds to expire"));
        testbed.poll_if_due();
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
