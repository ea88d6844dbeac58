//! The drill `region-loss`. It measures the standby's lag under load and with many open holds, destroys the
//! ledger's every disk, and promotes the standby.
//!
//! The load never stops, and `load::recovery` explains how its history is judged. The holds are posted only
//! in the new ledger, which must have derived each of them from the archive.

use std::fmt::{self, Display, Formatter};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use backup::standby::position_in;
use config::Cluster;
use lab::{Target, Watch};
use load::{Job, Pace};
use serde::Serialize;

use crate::faults::DETECTION_TIME;
use crate::figures::{ms, seconds};
use crate::recover::{await_backlog, await_service, confirm_blocks, repair, run_command};
use crate::run::Run;
use crate::summary::millis;
use crate::{Figures, Testbed};

pub(crate) const HOLDS: u64 = 100_000;
const HOLDS_LAST: Duration = Duration::from_hours(1);
const LAG_MAX: Duration = Duration::from_secs(1);
const PROMOTION_MAX: Duration = Duration::from_secs(60);
const BETWEEN_SAMPLES: Duration = Duration::from_millis(20);

#[derive(Debug, Default, Serialize)]
pub struct RegionFigures {
    /// The greatest age that the standby's newest durable cut reached, which bounds what a promotion loses.
    /// The next field is the same for its slowest machine.
    pub standby_lag_max_ms: f64,
    pub slowest_machine_lag_max_ms: f64,
    /// The p99 of the transfers while the standby followed.
    pub followed_p99_ms: Option<f64>,
    pub open_holds: u64,
    /// From the start of the command until every partition had settled a new transfer.
    pub promotion_s: Option<f64>,
    /// The transfers that the members were told to send again, and those of them that the new ledger lacked.
    pub sent_again: usize,
    pub transfers_lost: usize,
}

pub(crate) fn run(mut testbed: Testbed, holds: u64) -> Result<Figures> {
    let settings = &mut testbed.settings;
    ensure!(settings.owns_lab, "this drill destroys its cluster, so it must make its own");
    ensure!(
        !settings.changes && settings.cutoff_every.is_none(),
        "this drill cannot be combined with cut-offs or account changes"
    );
    settings.feeds = false;
    let (rate, expiry) = (settings.rate, SystemTime::now() + HOLDS_LAST);
    testbed.load.expect_recoveries();
    let granted = load::holds_with_one_expiry(testbed.population.clone(), holds, rate, expiry)?;
    let stream = testbed.load.offer(granted.clone(), Pace::open_loop(rate))?;
    testbed.await_stream(stream, holds, "granting the holds")?;
    let mut region =
        RegionFigures { open_holds: testbed.load.open_holds(), ..RegionFigures::default() };
    // A few payers may be at their limits.
    ensure!(
        region.open_holds >= holds - holds / 100,
        "only {} holds were granted",
        region.open_holds
    );
    (testbed.progress)("waiting for the standby");
    testbed.lab.as_ref().context("this drill needs a lab")?.await_standby()?;

    let workload = testbed.workload();
    let mut run = Run::start(testbed, workload)?;
    if let Err(error) = script(&mut run, granted.filter_map(Job::post).collect(), &mut region) {
        run.give_up(&error);
    }
    let mut figures = run.finish()?;
    if region.standby_lag_max_ms >= ms(LAG_MAX) {
        figures.missed.push(format!("the standby's lag was not under {LAG_MAX:?}"));
    }
    if region.promotion_s > Some(seconds(PROMOTION_MAX)) {
        figures
            .missed
            .push(format!("service was not back within {PROMOTION_MAX:?} of the command"));
    }
    Ok(Figures { region: Some(region), ..figures })
}

fn script(run: &mut Run, posts: Vec<Job>, figures: &mut RegionFigures) -> Result<()> {
    let (standby, is_over) = (run.lab()?.standby()?.cluster()?, AtomicBool::new(false));
    // The loss is announced in whole seconds, and must not reach back to the holds.
    let span = run.testbed.settings.span.max(2 * DETECTION_TIME);
    [figures.standby_lag_max_ms, figures.slowest_machine_lag_max_ms] = thread::scope(|scope| {
        let lags = scope.spawn(|| greatest_lags(&standby, &is_over));
        run.wait_until(span);
        is_over.store(true, Relaxed);
        lags.join().expect("sampling does not panic")
    })?;
    let followed = Duration::ZERO..span - DETECTION_TIME / 2;
    figures.followed_p99_ms =
        run.stream.timeline().transfers(followed.clone()).quantile(0.99).map(ms);
    run.require_pace(followed);

    run.kill(Target::All)?;
    run.lab()?.wipe(Target::All)?;
    promote(run, figures)?;
    run.await_and_mark_normal()?;
    run.testbed.send_at_once(&posts, "posting the holds")?;
    await_backlog(run)?;
    let calm_from = run.now();
    run.wait(DETECTION_TIME.max(span / 6));
    run.require_pace(calm_from..run.now());
    run.stream.stop();
    run.follow_feeds()
}

/// Reads the machines' disks until it is over. Returns the greatest lag of the newest cut, and of the oldest.
fn greatest_lags(standby: &Cluster, is_over: &AtomicBool) -> Result<[f64; 2]> {
    let (mut greatest, mut last) = ([0_u64; 2], None::<[u64; 2]>);
    while !is_over.load(Relaxed) {
        let mut times = Vec::new();
        for node in standby.data_nodes() {
            times.extend(position_in(&node.data)?.0.map(|position| position.time.0));
        }
        let (newest, oldest) =
            times.iter().max().zip(times.iter().min()).context("the standby has no cut")?;
        // A cut may have been the newest until just now, so the last sample's cuts are the ones that have aged.
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        for (greatest, time) in
            greatest.iter_mut().zip(last.replace([*newest, *oldest]).into_iter().flatten())
        {
            *greatest = now_ms.saturating_sub(time).max(*greatest);
        }
        thread::sleep(BETWEEN_SAMPLES);
    }
    Ok(greatest.map(|lag_ms| lag_ms as f64))
}

/// Runs the command, and then does what it tells the operators and the members to do.
fn promote(run: &mut Run, figures: &mut RegionFigures) -> Result<()> {
    let (far, old, began) = (run.lab()?.standby()?, run.testbed.cluster.id, run.now());
    run.testbed.lab = Some(far.clone());
    let report = run_command(run, &["standby", "promote", "--stopped", "a,b", "--yes"])?;
    let new = far.cluster()?;
    let predecessor =
        new.predecessor.filter(|predecessor| predecessor.ledger == old && new.follows.is_none());
    let loss =
        predecessor.with_context(|| format!("the command created no new ledger: {report}"))?.loss;
    ensure!(
        loss.resend_since().is_some_and(|since| report["resend_since"] == since),
        "the cluster file says that {loss}, and the command said {report}"
    );
    let acknowledged = run.testbed.load.follow_recovery(new.id, loss)?;
    run.testbed.load.move_to(&new)?;
    (run.testbed.watch, run.testbed.expected) =
        (Watch::start(&new)?, far.roster()?.all().collect());
    run.testbed.cluster = new;
    confirm_blocks(run)?;
    run.mark("the members continue in the far region");
    figures.promotion_s = Some(seconds(await_service(run, began)?));
    await_backlog(run)?;
    figures.sent_again = acknowledged.in_doubt.len();
    figures.transfers_lost = repair(run, &acknowledged)?.lost;
    Ok(())
}

impl Display for RegionFigures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { standby_lag_max_ms: lag, open_holds, sent_again, transfers_lost, .. } = self;
        let service =
            self.promotion_s.map_or("no service".into(), |time| format!("service {time:.1} s"));
        write!(
            out,
            "at most {lag} ms behind with {open_holds} open holds, and p99 {}; {service} after the command; \
             {sent_again} transfers sent again, of which {transfers_lost} were lost",
            millis(self.followed_p99_ms)
        )
    }
}
