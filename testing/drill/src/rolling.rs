//! The drill `rolling-restart`, which stops and starts every process, one at a time.

use anyhow::{Result, ensure};
use lab::{Machine, Target};
use service::{DrainState, Status};

use crate::faults::DETECTION_TIME;
use crate::run::Run;
use crate::testbed::POLL_INTERVAL;

/// Stops the next process as soon as every node is ready again, as an operator would.
pub(crate) fn run(run: &mut Run) -> Result<()> {
    for machine in run.lab()?.roster()?.all() {
        stop(run, machine)?;
        run.heal_all(format!("started {machine}"))?;
        run.await_normal()?;
    }
    run.mark("normal service");
    Ok(())
}

/// Returns once every node's status shows the stop. An outdated one could be mistaken for normal service.
pub(crate) fn stop(run: &mut Run, machine: Machine) -> Result<()> {
    run.testbed.expect_gone(Target::One(machine));
    run.mark(format!("stopped {machine}"));
    run.lab()?.stop(Target::One(machine))?;
    let has_heard = |view: &Status| {
        view.nodes
            .iter()
            .any(|node| node.name == machine.name() && node.drain_state == DrainState::Stopped)
    };
    let end = run.now() + 20 * DETECTION_TIME;
    while !run.testbed.watch.views().iter().all(has_heard) {
        ensure!(run.now() < end, "{machine} stopped, but not every node reports it as stopped");
        run.wait(POLL_INTERVAL);
    }
    Ok(())
}
