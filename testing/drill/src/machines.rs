//! The drills in which machines are replaced, added and removed.

use anyhow::{Result, ensure};
use lab::{Machine, Target, Watch};

use crate::faults::NOTICE;
use crate::trial::Trial;

/// A node that leads, and then the witness. Each old machine is then started again, and must be
/// refused.
pub(crate) fn replace(trial: &mut Trial, leader: Machine) -> Result<()> {
    for machine in [leader, Machine::WITNESS] {
        let (lab, address) =
            (trial.lab()?, |trial: &Trial| trial.stage.cluster.node(&machine.name()).cloned());
        let old = address(trial)?.api;
        trial.kill(Target::One(machine))?;
        trial.wait(NOTICE);
        let began = trial.now();
        lab.replace(machine)?;
        follow(trial)?;
        let new = address(trial)?.api;
        ensure!(new != old, "{machine} has the address that it had");
        trial.mark(format!("replaced {machine}, at {new}"));
        trial.see_normal()?;
        let last_words = lab.raise_the_dead(machine)?;
        ensure!(
            last_words.contains("has been replaced"),
            "the old {machine} ended with: {last_words}"
        );
        trial.mark(format!("the old {machine} came back, and was refused"));
        trial.wait(NOTICE);
        trial.require_pace(began..trial.now());
    }
    Ok(())
}

/// The newcomer first gets its share, and then what the site's first machine had.
pub(crate) fn add_and_remove(trial: &mut Trial, site: Target) -> Result<()> {
    let (lab, began) = (trial.lab()?, trial.now());
    let machines: Vec<_> = lab.roster()?.of(site).collect();
    let (first, newcomer) = (machines[0], machines[machines.len() - 1].next()?);
    trial.mark(format!("added {newcomer}"));
    lab.add(newcomer)?;
    follow(trial)?;
    trial.see_normal()?;
    let holds = |machine: Machine| -> Result<bool> {
        Ok(trial
            .status()?
            .partitions
            .iter()
            .any(|partition| partition.replicas.contains(&machine.name())))
    };
    ensure!(holds(newcomer)?, "no partition has moved to {newcomer}");

    trial.stage.expect_gone(Target::One(first));
    trial.mark(format!("began to remove {first}"));
    lab.remove(first, |_| {})?;
    follow(trial)?;
    trial.mark(format!("removed {first}"));
    trial.see_normal()?;
    trial.require_pace(began..trial.now());
    Ok(())
}

/// Watches the machines that the lab has now. The load keeps its old addresses, as a member's
/// might.
fn follow(trial: &mut Trial) -> Result<()> {
    let lab = trial.lab()?;
    trial.stage.cluster = lab.cluster()?;
    trial.stage.watch = Watch::start(&trial.stage.cluster)?;
    trial.stage.expected = lab.roster()?.all().collect();
    Ok(())
}
