//! The drill `disk-full`, in which every disk is down to its reserve for a while.
//!
//! A transfer that is refused meanwhile is put off until the run is over. If it were retried at once,
//! the generator's window would fill, and it would send no more reads.

use std::time::Duration;

use anyhow::{Context, Result};
use lab::Target;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::drills::await_status;
use crate::faults::DETECTION_TIME;
use crate::run::Run;

/// Longer would only add to what must be sent afterwards.
const HOLD_MAX: Duration = Duration::from_secs(20);
/// A read that takes this long has met an outage.
const READ_MAX: Duration = Duration::from_millis(200);

pub(crate) fn run(run: &mut Run) -> Result<()> {
    let reserves = |status: &service::Status| -> Vec<_> {
        let data_nodes = status.nodes.iter().filter(|node| node.site != "witness");
        data_nodes.filter_map(|node| Some(node.disk_space?.reserve_bytes)).collect()
    };
    await_status(run, "the nodes' space", |status| !reserves(status).is_empty())?;
    let reserves = reserves(&run.status()?).into_iter();
    let share = StdRng::seed_from_u64(run.testbed.settings.seed).random_range(0.5..0.95);
    let free = (reserves.min().context("no node reports its space")? as f64 * share) as u64;
    let began = run.now();
    run.mark(format!("filled every disk but for {} MB", free / 1_000_000));
    run.lab()?.fill_disk(Target::All, free)?;
    await_status(run, "new transfers refused", |status| status.out_of_space)?;
    run.wait_until(run.testbed.settings.span.min(began + HOLD_MAX).max(run.now() + DETECTION_TIME));

    run.mark("freed the disks");
    run.lab()?.repair(Target::All)?;
    await_status(run, "new transfers accepted", |status| !status.out_of_space)?;
    run.await_and_mark_normal()?;
    let (full, resumed) = (began..run.now(), run.now() + DETECTION_TIME / 3);
    run.require(|timeline| {
        let slowest = timeline.reads(full).quantile(1.0);
        slowest.is_none_or(|it| it > READ_MAX).then(|| format!("a read took over {READ_MAX:?}"))
    });
    run.require(|timeline| timeline.put_off.is_empty().then(|| "no transfer was refused".into()));
    run.wait_until(resumed + DETECTION_TIME);
    run.require_pace(resumed..run.now());
    Ok(())
}
