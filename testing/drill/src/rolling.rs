//! The rolling restart: every process in turn is told to stop, and started again.

use anyhow::{Result, ensure};
use lab::Target;
use service::{DrainState, Status};

use crate::faults::DETECTION_TIME;
use crate::run::Run;
use crate::testbed::POLL_INTERVAL;

/// As an operator would: the next goes as soon as every node is ready, and no later.
pub(crate) fn run(run: &mut Run) -> Result<()> {
    let lab = run.lab()?;
    for machine in lab.roster()?.all() {
        run.testbed.expect_gone(Target::One(machine));
        run.mark(format!("stopped {machine}"));
        lab.stop(Target::One(machine))?;
        // Until every view shows this, an old one could pass for normal service.
        let has_heard = |view: &Status| {
            view.nodes
                .iter()
                .any(|node| node.name == machine.name() && node.drain_state == DrainState::Stopped)
        };
        let end = run.now() + 20 * DETECTION_TIME;
        while !run.testbed.watch.views().iter().all(has_heard) {
            ensure!(run.now() < end, "{machine} left without saying so");
            run.wait(POLL_INTERVAL);
        }
        run.heal_all(format!("started {machine}"))?;
        run.await_normal()?;
    }
    run.mark("normal service");
    Ok(())
}
