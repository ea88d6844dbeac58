//! Scripts in which old records move to object storage. The end of each run checks that the stores have
//! every record which has left a disk.

use node::disk::Done;
use node::offloading::Outcome;
use service::{Call, Reply};

use super::helpers::P0;
use super::recoveries::recover_every_commit;
use super::scripts;
use crate::disk::Task;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    stores_that_are_down_delay_only_the_retries_of_old_transfers: ObjectStores,
    nothing_is_uploaded_while_a_site_serves_alone: ObjectStores,
    records_of_an_earlier_release_are_uploaded: ObjectStores & FirstRules,
    power_losses_at_each_step_of_offloading_and_a_recovery_lose_no_record: ObjectStores,
];

fn await_offloading_on(world: &mut World, nodes: Nodes) {
    let ends: Vec<_> = world
        .partitions()
        .map(|it| (it, world.invariants.reference(it).ledger().archive_end()))
        .collect();
    world.await_that("every record so far has left the disks", |world| {
        let has_left =
            |node| ends.iter().all(|&(partition, end)| world.local_from(node, partition) >= end);
        (nodes & world.setup.nodes).iter().all(has_left)
    });
}

fn stores_that_are_down_delay_only_the_retries_of_old_transfers(world: &mut World) {
    let old = Call::Transfer(world.clients.workload.probe_transfer(P0));
    let first = world.reply_to(A1, old.clone());
    check!(matches!(first, Reply::Decided { .. }), "a healthy cluster answered {first:?}");
    await_offloading_on(world, DATA);
    world.wait_about_a_second();
    world.object_stores.are_down = [true; 2];
    world.restart(ALL);
    world.expect_service();
    world.wait(3000..=3000);
    let meanwhile = world.reply_to(A1, old.clone());
    check!(matches!(meanwhile, Reply::Retry(_)), "without its record, a retry got {meanwhile:?}");
    world.expect_service();
    world.object_stores.are_down = [true, false];
    let replay = world.reply_to(B1, old);
    check!(matches!(replay, Reply::Decided { replayed: true, .. }), "a retry got {replay:?}");
}

fn nothing_is_uploaded_while_a_site_serves_alone(world: &mut World) {
    await_offloading_on(world, DATA);
    world.kill(B);
    let uploaded = world.object_stores.count();
    world.expect_service_at(A);
    world.wait(3000..=3000);
    check!(world.object_stores.count() == uploaded, "one site's records were uploaded");
    world.start(B);
    await_offloading_on(world, DATA);
}

fn records_of_an_earlier_release_are_uploaded(world: &mut World) {
    world.upgrade();
    await_offloading_on(world, DATA);
}

fn power_losses_at_each_step_of_offloading_and_a_recovery_lose_no_record(world: &mut World) {
    fn is_unreported(world: &World, test: fn(&Outcome) -> bool) -> bool {
        let is_it = |task: &Task| matches!(task, Task::Report(Done::Offloaded(it)) if test(it));
        world.machines.iter().any(|machine| machine.disk.any(is_it))
    }
    let steps: [fn(&World) -> bool; 3] = [
        |world| is_unreported(world, |it| matches!(it, Outcome::Uploaded(_, Ok(_)))),
        |world| {
            world.invariants.reference(P0).ledger().watermark().offset()
                > world.local_from(A1.id(), P0)
        },
        |world| is_unreported(world, |it| matches!(it, Outcome::Deleted(.., Ok(())))),
    ];
    let last = world.rng.pick(&steps);
    for is_reached in steps {
        world.await_that("the next step has been taken", is_reached);
        world.kill(ALL);
        world.start(ALL);
        world.expect_service();
    }
    world.await_that("the cluster is back to normal", World::is_normal);
    world.await_that("one more step has been taken", last);
    world.kill(A | W);
    recover_every_commit(world, A | W);
    world.heal();
    world.finish_recoveries();
    await_offloading_on(world, DATA);
}
