//! The drill `upgrade`, which follows docs/upgrading.md on a lab that an earlier release has made.
//!
//! The load never stops, so one history spans both releases and both versions of the rules. The
//! members keep their places in their feeds, and look up what the earlier release has decided.

use std::fmt::{self, Display, Formatter};

use anyhow::Result;
use lab::Target;
use model::Rules;
use serde::Serialize;

use crate::drills::await_status;
use crate::faults::DETECTION_TIME;
use crate::figures::seconds;
use crate::recover::await_backlog;
use crate::run::Run;
use crate::{Figures, Testbed};

const STOP_MAX_S: f64 = 60.0;
/// The load runs for this share of its span before the stop, and after it.
const PHASES: u32 = 2;

#[derive(Debug, Default, Serialize)]
pub struct UpgradeFigures {
    /// From the signal that stops the earlier release until the ledger has switched its rules, and every node reports normal service.
    pub stop_s: f64,
    pub migrate_s: f64,
}

pub(crate) fn run(mut testbed: Testbed) -> Result<Figures> {
    // The script starts the readers itself.
    testbed.settings.feeds = false;
    let (workload, mut upgrade) = (testbed.workload(), UpgradeFigures::default());
    let mut run = Run::start(testbed, workload)?;
    if let Err(error) = script(&mut run, &mut upgrade) {
        run.give_up(&error);
    }
    let mut figures = run.finish()?;
    if upgrade.stop_s >= STOP_MAX_S {
        figures.missed.push(format!("the stop took {STOP_MAX_S} s or more"));
    }
    Ok(Figures { upgrade: Some(upgrade), ..figures })
}

fn script(run: &mut Run, figures: &mut UpgradeFigures) -> Result<()> {
    let (lab, phase) = (run.lab()?, DETECTION_TIME.max(run.testbed.settings.span / PHASES));
    run.follow_feeds()?;
    run.wait(phase);

    let stopped_at = run.now();
    run.testbed.expect_gone(Target::All);
    run.mark("stopped the earlier release");
    lab.stop(Target::All)?;
    let migration_began = run.now();
    lab.migrate()?;
    figures.migrate_s = seconds(run.now() - migration_began);
    run.heal_all("migrated every machine, and started this release")?;
    // The last status of a stopped node must not pass for that of its successor.
    await_status(run, "this release", |status| {
        status.obstacle_to_rules(Rules::NEWEST.get()).is_none()
            && status.rules >= Some(Rules::OLDEST_SERVED.get())
    })?;
    run.await_and_mark_normal()?;
    figures.stop_s = seconds(run.now() - stopped_at);
    // The lookups begin only here, because d1827beb shows a decline to its payee, which the checker
    // does not allow.
    run.look_up_from_the_beginning();
    await_backlog(run)?;
    let serving_from = run.now();
    run.wait(phase);
    run.require_pace(serving_from..run.now());
    Ok(())
}

impl Display for UpgradeFigures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { stop_s, migrate_s } = self;
        write!(out, "stopped for {stop_s:.1} s, with {migrate_s:.1} s to migrate")
    }
}
