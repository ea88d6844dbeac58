//! Tests that a command never misreports what became of a payment. The nodes are scripted, so that
//! they can be held at an exact moment.

use std::process::{Command, Stdio};

use serde_json::json;

use crate::fake::{Behaviour, FakeNode, World};
use crate::harness::{Running, until};

const ID: &str = "975835de-1c97-46ce-8000-0a0000000001";

/// Prefers site A, and runs beside the cluster file.
fn command(world: &World, words: &str) -> Command {
    world.cluster.save().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.args(words.split_whitespace()).args(["--site", "a", "--timeout", "60"]);
    command.env("MERIDIAN_CLUSTER", &world.cluster.file);
    command.current_dir(world.cluster.file.parent().unwrap());
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn spawn(world: &World, words: &str) -> Running {
    Running(command(world, words).arg("--json").spawn().unwrap())
}

fn received(nodes: &[FakeNode]) -> usize {
    nodes.iter().map(FakeNode::received).sum()
}

#[test]
fn a_transfer_is_not_called_forbidden_while_an_earlier_attempt_can_settle() {
    let world = World::start();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Hold));
    let payment = format!("transfer --member 7 --debit 50 --credit 2 --amount 5 --id {ID}");
    let running = spawn(&world, &payment);
    until(|| received(&world.nodes) >= 2);
    world.nodes[3..].iter().for_each(|node| node.behave(Behaviour::Serve));
    let (status, report) = running.finish();
    assert_eq!((status, &report["outcome"]), (Some(2), &json!("retry")), "{report}");
}
