//! The figures and targets of confirmed payments, and the drill in which many holds expire at once.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use load::{HoldFigures, Job, Latencies, Pace, Timeline};
use serde::ser::{Serialize, SerializeMap, Serializer};

use crate::LATENCY_LIMIT;
use crate::figures::{WINDOW, ms};
use crate::run::Run;
use crate::summary::millis;
use crate::testbed::{POLL_INTERVAL, Settings, Testbed};

const FEED_LIMIT: Duration = Duration::from_millis(50);
/// The last hold of the drill is sent this long before they all expire.
const EXPIRY_MARGIN: Duration = Duration::from_secs(6);
/// The transfers are judged for at least this long after that.
const JUDGED_MIN: Duration = Duration::from_secs(2);
/// Some hold must end within this time, while any is overdue.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Holds that last for days, such as those of cards, are open throughout. There are this many, or as many
/// as ten seconds bring if that is fewer.
const STANDING_HOLDS: u64 = 100_000;
const STANDING_MARGIN: Duration = Duration::from_hours(1);

/// Each step is timed from when it was due. In JSON, each row's figures have its name in front.
#[derive(Debug)]
pub struct ConfirmedFigures {
    rows: [Row; 6],
    open_holds_max: u64,
    expired_though_prompt: u64,
    expired_in_an_outage: u64,
}

#[derive(Debug)]
struct Row {
    name: &'static str,
    limit: Duration,
    /// The median, p99, p99.9 and the maximum.
    ms: [Option<f64>; 4],
    /// The p99 of the worst ten seconds, and of each. A feed has neither.
    windows: Option<(Option<f64>, Vec<Option<f64>>)>,
}

impl ConfirmedFigures {
    pub(crate) fn new(timeline: &Timeline, span: Duration, holds: HoldFigures) -> Self {
        let row = |name, limit, mut times: Latencies| {
            let ms = [0.5, 0.99, 0.999, 1.0].map(|share| times.quantile(share).map(ms));
            Row { name, limit, ms, windows: None }
        };
        let step = |name, kind: fn(&_, _) -> _| {
            let each = timeline.by_window(kind, 0.99, WINDOW, span).map(|it| it.map(ms)).collect();
            let windows = Some((timeline.worst_p99(kind, WINDOW, span).map(ms), each));
            Row {
                windows,
                ..row(name, LATENCY_LIMIT, kind(timeline, Duration::ZERO..Duration::MAX))
            }
        };
        let rows = [
            step("hold", Timeline::transfers),
            step("post", Timeline::posts),
            step("void", Timeline::voids),
            step("return", Timeline::returns),
            row("hold_to_feed", FEED_LIMIT, holds.to_payees_feed),
            row("post_to_feed", FEED_LIMIT, holds.post_to_payers_feed),
        ];
        Self {
            rows,
            open_holds_max: holds.open_max,
            expired_though_prompt: holds.expired_though_prompt,
            expired_in_an_outage: holds.expired_in_an_outage,
        }
    }

    pub(crate) fn missed(&self) -> impl Iterator<Item = String> {
        let late = self.rows.iter().filter(|row| {
            let worst = row.windows.as_ref().and_then(|(worst, _)| *worst);
            [row.ms[1], worst].iter().any(|&p99| p99 >= Some(ms(row.limit)))
        });
        late.map(|Row { name, limit, .. }| {
            format!("{}: p99 was not under {limit:?}", name.replace('_', " "))
        })
    }

    /// Every run has this target, whatever its fault.
    pub(crate) fn missed_holds(&self) -> Option<String> {
        let count = self.expired_though_prompt;
        (count > 0).then(|| format!("{count} holds expired although their payees were prompt"))
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (&str, String)> {
        let times = self.rows.iter().map(|Row { name, ms, windows, .. }| {
            let (name, [p50, p99, p999, max]) = (name.replace('_', " "), ms.map(millis));
            let worst =
                windows.as_ref().map(|it| format!("; p99 of the worst 10 s {}", millis(it.0)));
            format!(
                "{name}: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}{}",
                worst.unwrap_or_default()
            )
        });
        let Self { open_holds_max: open, expired_though_prompt: expired, .. } = self;
        let mut holds =
            format!("at most {open} open; {expired} expired although their payees were prompt");
        if self.expired_in_an_outage > 0 {
            holds += &format!(", and {} more while no site served", self.expired_in_an_outage);
        }
        times.map(|words| ("Step", words)).chain([("Holds", holds)])
    }
}

impl Serialize for ConfirmedFigures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for Row { name, ms, windows, .. } in &self.rows {
            for (figure, ms) in ["p50", "p99", "p999", "max"].iter().zip(ms) {
                map.serialize_entry(&format!("{name}_{figure}_ms"), ms)?;
            }
            if let Some((worst, each)) = windows {
                map.serialize_entry(&format!("{name}_worst_10s_p99_ms"), worst)?;
                map.serialize_entry(&format!("{name}_p99_ms_by_10s"), each)?;
            }
        }
        map.serialize_entry("open_holds_max", &self.open_holds_max)?;
        map.serialize_entry("expired_though_prompt", &self.expired_though_prompt)?;
        map.serialize_entry("expired_in_an_outage", &self.expired_in_an_outage)?;
        map.end()
    }
}

/// Grants the holds that stay open throughout a run. Returns their posts, to be sent after it.
pub(crate) fn grant_standing_holds(testbed: &mut Testbed) -> Result<Vec<Job>> {
    let Settings { rate, span, .. } = testbed.settings;
    let (count, expiry) =
        (STANDING_HOLDS.min(10 * rate), SystemTime::now() + span + STANDING_MARGIN);
    let holds = load::holds_with_one_expiry(testbed.population.clone(), count, rate, expiry)?;
    testbed.send_at_once(&Vec::from_iter(holds.clone()), "granting the standing holds")?;
    Ok(holds.filter_map(Job::post).collect())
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
