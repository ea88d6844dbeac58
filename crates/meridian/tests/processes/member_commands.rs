//! Tests that a command never misreports what became of a payment. The nodes are scripted, so that
//! they can be held at an exact moment.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use config::Site;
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

#[test]
fn a_batch_warns_that_a_forbidden_row_of_an_earlier_run_can_still_settle() {
    let world = World::start();
    write_payments(&world, &format!("{ID},50,2,5\n"));
    let (status, report) = spawn(&world, "batch payments.csv --member 7").finish();
    let message = report["results"][0]["message"].as_str().unwrap();
    assert!(status == Some(1) && message.contains("can still settle"), "{report}");
    let text = command(&world, "batch payments.csv --member 7").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&text).contains("can still settle"));
}

#[test]
fn a_change_of_ledger_during_a_command_leaves_its_outcome_unknown() {
    for (words, id) in [
        (format!("transfer --debit 1 --credit 2 --amount 5 --id {ID}"), json!(ID)),
        (format!("cutoff take --id {ID}"), json!(ID)),
        ("batch payments.csv".into(), json!(null)),
    ] {
        let world = World::with_successor_at(Site::B);
        write_payments(&world, &format!("{ID},1,2,5\n"));
        let (old, new) = world.nodes.split_at(3);
        old.iter().for_each(|node| node.behave(Behaviour::Hold));
        let pauses: Vec<_> = new.iter().map(FakeNode::pause).collect();
        let running = spawn(&world, &words);
        until(|| received(old) > 0);
        drop(pauses);
        let (status, report) = running.finish();
        assert_eq!((status, &report["reason"]), (Some(2), &json!("ledger_changed")), "{report}");
        assert_eq!((&report["outcome"], &report["id"]), (&json!("retry"), &id), "{report}");
    }
}

#[test]
fn a_command_fails_if_its_output_cannot_be_written() {
    let world = World::start();
    let run = |words| {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let output = command(&world, words).stdout(full).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{words}");
        String::from_utf8(output.stderr).unwrap()
    };
    for words in ["balance 1 --json", "statement 1 --limit 3", "feed 7", "feed 7 --follow"] {
        assert!(run(words).contains("No space left"), "{words}");
    }
    assert!(run("transfer --debit 1 --credit 2 --amount 5").contains("settled"));
}

#[test]
fn a_command_fails_if_its_stdout_is_read_only_and_so_does_the_help() {
    let world = World::start();
    for words in ["balance 1", "feed 7", "balance --help", "--version"] {
        let read_only = File::open("/dev/null").unwrap();
        let output = command(&world, words).stdout(read_only).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{words}");
        assert!(String::from_utf8(output.stderr).unwrap().contains("Bad file"), "{words}");
    }
}

#[test]
fn a_full_stderr_causes_no_panic() {
    let world = World::start();
    for (words, status) in
        [("statement 1 --limit 3 --csv", 2), ("transfer --debit 1 --credit 2 --amount 5", 0)]
    {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let output = command(&world, words).stderr(full).output().unwrap();
        assert_eq!(output.status.code(), Some(status), "{words}");
    }
}

#[test]
fn a_row_with_an_unclosed_quote_is_malformed_and_nothing_is_sent() {
    let world = World::start();
    for rest in [r#""1","2","50"#, r#"1,"2,500""#] {
        write_payments(&world, &format!("{ID},{rest}"));
        let (status, report) = spawn(&world, "batch payments.csv").finish();
        assert_eq!((status, received(&world.nodes)), (Some(2), 0), "{report}");
    }
    write_payments(&world, &format!(r#""{ID}","1","2","500""#));
    assert_eq!((spawn(&world, "batch payments.csv").finish().0, world.balance(2)), (Some(0), 500));
}

fn write_payments(world: &World, rows: &str) {
    let path = world.cluster.file.with_file_name("payments.csv");
    fs::write(path, format!("id,debit,credit,amount\n{rows}")).unwrap();
}
