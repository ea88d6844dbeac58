//! Scripts in which the status could mislead an operator.

use service::{Mode, Status};

use super::degraded::lose_site_b;
use super::scripts;
use crate::failure::check;
use crate::nodes::*;
use crate::world::World;

scripts![
    status_does_not_say_that_a_running_machine_has_restarted,
    status_does_not_blame_an_overload_for_absent_nodes,
    returning_site_is_not_ready_before_it_votes,
];

fn status_at(world: &World, node: Nodes) -> Status {
    world.node(node.id()).expect("it is running").status()
}

/// a3 cannot answer for the others, because it would have seen the same if they had only been cut from it.
fn status_does_not_say_that_a_running_machine_has_restarted(world: &mut World) {
    lose_site_b(world);
    world.restart(A1 | A2 | W);
    world.expect_refusal_at(A);
    world.expect_reason(A3, "site b to say what it has: a1, a2, witness restarted or froze");
}

fn status_does_not_blame_an_overload_for_absent_nodes(world: &mut World) {
    world.kill(W);
    world.wait_about_a_second();
    world.kill(B);
    world.wait_about_a_second();
    world.start(B);
    for _ in 0..30 {
        world.wait(200..=210);
        let lines = status_at(world, A1).waiting_for;
        check!(lines.iter().all(|line| !line.contains("overload")), "the status says {lines:?}");
    }
    world.expect_reason(A1, "witness to report");
}

/// An operator who waits until every node is ready may then stop either site.
fn returning_site_is_not_ready_before_it_votes(world: &mut World) {
    lose_site_b(world);
    world.start(B);
    world.expect("every node is ready", |world| {
        status_at(world, A1).nodes.iter().all(|node| node.ready)
    });
    let mode = status_at(world, A1).mode;
    check!(mode == Mode::Normal, "every node is ready, and the mode is {mode:?}");
    world.kill(A);
    world.expect_service();
}
