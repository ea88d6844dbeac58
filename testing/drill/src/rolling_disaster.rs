//! The drill `rolling-disaster`. A fire or a flood takes a site's link first, and its machines only after it has
//! begun to serve alone.
//!
//! The drill ends by reading every account that the load has used, so the checker notices any lost transfer.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use lab::{Link, Target};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use service::Status;

use crate::drills::{FAILOVER, await_status, heal_and_await_normal, is_degraded};
use crate::faults::DETECTION_TIME;
use crate::recover::await_backlog;
use crate::run::Run;

/// The seconds from the cut to the destruction, unless the operator names them.
const CUT_SECONDS: RangeInclusive<f64> = 0.25..=60.0;
/// After a cut that is shorter than this, the other site must serve within `OUTAGE_MAX`.
const SHORT_CUT: Duration = Duration::from_secs(2);
const OUTAGE_MAX: Duration = Duration::from_secs(5);

pub(crate) fn run(run: &mut Run, cut_for: Option<Duration>) -> Result<()> {
    let cut_for = cut_for.unwrap_or_else(|| drawn_from(run.testbed.settings.seed));
    let cut_at = run.now();
    run.cut(Link::BETWEEN_SITES)?;
    await_status(run, "a site with the grant", |status| status.grant.is_some())?;
    run.wait_until(cut_at + cut_for);
    let name = run.status()?.grant.context("the grant was released during the cut")?;
    let (holder, destroyed_at): (Target, _) = (name.parse()?, run.now());
    run.destroy(holder)?;

    let has_taken_over =
        |status: &Status| is_degraded(status) && status.grant.as_ref() != Some(&name);
    await_status(run, "the other site serving by itself", has_taken_over)?;
    await_backlog(run)?;
    let calm_from = run.now() + DETECTION_TIME;
    run.wait_until(run.testbed.settings.span.max(calm_from + FAILOVER));
    let alone_until = run.now();
    run.require_pace(calm_from..alone_until);
    run.require(move |timeline| {
        let outage_end = timeline.longest_outage(destroyed_at..alone_until).end;
        (cut_for < SHORT_CUT && outage_end - destroyed_at > OUTAGE_MAX)
            .then(|| format!("the other site did not serve within {OUTAGE_MAX:?}"))
    });
    heal_and_await_normal(run, format!("started {holder} with empty disks"))
}

/// Short cuts are as likely as long ones.
fn drawn_from(seed: u64) -> Duration {
    let exponent = SmallRng::seed_from_u64(seed).random_range(0.0..=1.0);
    let (least, most) = CUT_SECONDS.into_inner();
    Duration::from_secs_f64(least * (most / least).powf(exponent))
}
