//! The drills in which machines are replaced, added and removed.

use anyhow::{Result, ensure};
use lab::{Machine, Target, Watch};

use crate::faults::DETECTION_TIME;
use crate::run::Run;

/// Replaces a node that leads a partition, and then the witness. Each old machine is then started
/// again, and the cluster must refuse it.
pub(crate) fn replace(run: &mut Run, leader: Machine) -> Result<()> {
    for machine in [leader, Machine::WITNESS] {
        let (lab, address) =
            (run.lab()?, |run: &Run| run.testbed.cluster.node(&machine.name()).cloned());
        let old = address(run)?.api;
        run.kill(Target::One(machine))?;
        run.wait(DETECTION_TIME);
        let began = run.now();
        lab.replace(machine)?;
        follow(run)?;
        let new = address(run)?.api;
        ensure!(new != old, "{machine} has the address that it had");
        run.mark(format!("replaced {machine}, at {new}"));
        run.await_and_mark_normal()?;
        let log_tail = lab.start_replaced(machine)?;
        ensure!(log_tail.contains("has been replaced"), "the old {machine} ended with: {log_tail}");
        run.mark(format!("the old {machine} came back, and was refused"));
        run.wait(DETECTION_TIME);
        run.require_pace(began..run.now());
    }
    Ok(())
}

/// Adds a machine to the site and waits until replicas have moved to it. Then removes the site's
/// first machine.
pub(crate) fn add_and_remove(run: &mut Run, site: Target) -> Result<()> {
    let (lab, began) = (run.lab()?, run.now());
    let machines: Vec<_> = lab.roster()?.of(site).collect();
    let (first, newcomer) = (machines[0], machines[machines.len() - 1].next()?);
    run.mark(format!("added {newcomer}"));
    lab.add(newcomer)?;
    follow(run)?;
    run.await_and_mark_normal()?;
    let holds = |machine: Machine| -> Result<bool> {
        Ok(run
            .status()?
            .partitions
            .iter()
            .any(|partition| partition.replicas.contains(&machine.name())))
    };
    ensure!(holds(newcomer)?, "no partition has moved to {newcomer}");

    run.testbed.expect_gone(Target::One(first));
    run.mark(format!("began to remove {first}"));
    lab.remove(first, |_| {})?;
    follow(run)?;
    run.mark(format!("removed {first}"));
    run.await_and_mark_normal()?;
    run.require_pace(began..run.now());
    Ok(())
}

/// Watches the machines that the lab has now. The load keeps using the old addresses, as a member's
/// client might.
fn follow(run: &mut Run) -> Result<()> {
    let lab = run.lab()?;
    run.testbed.cluster = lab.cluster()?;
    run.testbed.watch = Watch::start(&run.testbed.cluster)?;
    run.testbed.expected = lab.roster()?.all().collect();
    Ok(())
}
