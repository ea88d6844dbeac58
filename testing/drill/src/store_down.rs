//! The drill `object-store-down`. One store is wiped and refilled, and then both are stopped for half of
//! the run's span.

use std::time::Duration;

use anyhow::{Result, ensure};
use config::Site;
use lab::Target;
use service::{HistoryStatus, Status};

use crate::drills::{await_segment, await_status};
use crate::faults::DETECTION_TIME;
use crate::old_calls::{OldCalls, await_deletion};
use crate::run::Run;

const SLOWDOWN_MAX: f64 = 1.2;

pub(crate) fn run(run: &mut Run) -> Result<()> {
    ensure!(run.testbed.cluster.history.is_some(), "this drill needs a lab with object stores");
    let (lab, span, old_calls) = (run.lab()?, run.testbed.settings.span, OldCalls::note(run)?);
    run.wait_until(span / 3);
    await_segment(run, "an upload", |status| uploaded_bytes(status) > 0)?;
    let (healthy, objects) = (Duration::ZERO..run.now(), lab.objects_in(Site::A)?);
    run.mark(format!("wiped store a, with {} objects", objects.len()));
    lab.wipe_store(Target::SiteA)?;
    await_status(run, "store a refilled", |status| {
        lab.objects_in(Site::A).is_ok_and(|now| now.is_superset(&objects))
            && histories(status).all(|it| it.objects.short == 0)
    })?;
    run.mark("store a is whole again");
    await_deletion(run)?;
    run.mark("stopped store b");
    lab.stop_store(Target::SiteB)?;
    old_calls.repeat(run)?;

    let stopped_at = run.now();
    run.mark("stopped both stores");
    lab.stop_store(Target::All)?;
    await_status(run, "both stores down", |status| {
        histories(status).any(|it| it.objects.stores.iter().all(|store| store.fault.is_some()))
    })?;
    run.wait_until(stopped_at + span / 2);
    let (down, uploaded) = (stopped_at..run.now(), uploaded_bytes(&run.status()?));
    run.mark("started both stores");
    lab.start_store(Target::All)?;
    await_segment(run, "uploads going on", |status| uploaded_bytes(status) > uploaded)?;
    run.wait(DETECTION_TIME);
    run.require_pace(healthy.end..run.now());
    run.require(move |timeline| {
        let [before, during] = [healthy, down].map(|span| timeline.transfers(span).quantile(0.99));
        let (before, during) = before.zip(during)?;
        (during > before.mul_f64(SLOWDOWN_MAX))
            .then(|| format!("p99 rose from {before:.1?} to {during:.1?} without the stores"))
    });
    Ok(())
}

fn histories(status: &Status) -> impl Iterator<Item = &HistoryStatus> {
    status.nodes.iter().filter_map(|node| node.history.as_ref())
}

fn uploaded_bytes(status: &Status) -> u64 {
    histories(status).map(|it| it.uploaded_bytes).max().unwrap_or(0)
}
