//! The rolling restart: every process in turn is told to stop, and started again.

use anyhow::{Result, ensure};
use lab::Target;
use service::{DrainState, Status};

use crate::faults::NOTICE;
use crate::stage::GLANCE;
use crate::trial::Trial;

/// As an operator would: the next goes as soon as every node is ready, and no later.
pub(crate) fn run(trial: &mut Trial) -> Result<()> {
    let lab = trial.lab()?;
    for machine in lab.roster()?.all() {
        trial.stage.expect_gone(Target::One(machine));
        trial.mark(format!("stopped {machine}"));
        lab.stop(Target::One(machine))?;
        // Until every view shows this, an old one could pass for normal service.
        let has_heard = |view: &Status| {
            view.nodes
                .iter()
                .any(|node| node.name == machine.name() && node.drain_state == DrainState::Stopped)
        };
        let end = trial.now() + 20 * NOTICE;
        while !trial.stage.watch.views().iter().all(has_heard) {
            ensure!(trial.now() < end, "{machine} left without saying so");
            trial.wait(GLANCE);
        }
        trial.mend(format!("started {machine}"))?;
        trial.await_normal()?;
    }
    trial.mark("normal service");
    Ok(())
}
