//! Tests that a command never misreports what became of a payment. The nodes are scripted, so that
//! they can be held at an exact moment.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use config::Site;
use rustix::pty::{self, OpenptFlags};
use serde_json::json;

use crate::fake::{Behaviour, FakeNode, World};
use crate::harness::{Running, until};

const ID: &str = "975835de-1c97-46ce-8000-0a0000000001";
const PAYMENT: &str = "transfer --debit 1 --credit 2 --amount 5";

/// Prefers site A, and runs beside the cluster file.
fn command(world: &World, words: &str) -> Command {
    world.cluster.save().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.args(words.split_whitespace()).args(["--site", "a"]);
    command.args((!words.contains("--timeout")).then_some("--timeout=60"));
    command.env("XDG_STATE_HOME", world.cluster.directory().join("state"));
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
    let run = |words: &str| {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let output = command(&world, words).stdout(full).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{words}");
        String::from_utf8(output.stderr).unwrap()
    };
    for words in ["balance 1 --json", "statement 1 --limit 3", "feed 7", "feed 7 --follow"] {
        assert!(run(words).contains("No space left"), "{words}");
    }
    assert!(run(&format!("{PAYMENT} --id {ID}")).contains("settled"));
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
        [("statement 1 --limit 3 --csv", 2), (&format!("{PAYMENT} --id {ID}"), 0)]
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

#[test]
fn a_file_that_could_pay_wrongly_is_refused_with_the_line_and_the_reason() {
    let world = World::start();
    for (last, complaint) in [
        (row(1, 100), format!("ID {} is on lines 2, 4", id(1))),
        (format!("{ID},1,2,\"2,500.00\""), "line 4: amount \"2,500.00\"".into()),
        (format!("{ID},1,2,2.50"), "how many decimal places".into()),
        ("INV-17,1,2,5".into(), "share one space of IDs".into()),
    ] {
        write_payments(&world, &[row(1, 100), row(2, 100), last].concat());
        let (status, report) = spawn(&world, "batch payments.csv").finish();
        assert_eq!((status, received(&world.nodes)), (Some(2), 0), "{report}");
        assert!(report["message"].as_str().unwrap().contains(&complaint), "{report}");
    }
}

#[test]
fn nothing_is_sent_if_the_total_differs_or_a_term_would_be_ignored() {
    let world = World::start();
    let run = |column: &str, options: &str| {
        let file = format!("id,debit,credit,amount,{column}\n{ID},1,2,500,soon\n");
        fs::write(world.cluster.directory().join("payments.csv"), file).unwrap();
        spawn(&world, &format!("batch payments.csv {options}")).finish()
    };
    for (column, options, complaint) in [
        ("note", "--total 5000", "add up to 500, and --total is 5000"),
        ("note", "--total 499 --propose", "differ by 1"),
        ("hold_secs", "", "named like a term"),
        ("linked", "", "named like a term"),
        ("deadline", "", "line 2: deadline \"soon\""),
    ] {
        let (status, report) = run(column, options);
        assert_eq!((status, received(&world.nodes)), (Some(2), 0), "{report}");
        assert!(report["message"].as_str().unwrap().contains(complaint), "{report}");
    }
    assert_eq!((run("note", "--total 500").0, world.balance(2)), (Some(0), 500));
}

#[test]
fn a_batch_adds_up_what_it_paid_apart_from_what_was_paid_before_and_a_dry_run_pays_nothing() {
    let world = World::start();
    write_payments(&world, &[row(1, 100), row(2, 200)].concat());
    assert_eq!(spawn(&world, "batch payments.csv").finish().0, Some(0));
    write_payments(&world, &[row(1, 100), row(2, 201), row(3, 30), row(4, 5_000)].concat());
    let sums = |words| {
        let (status, report) = spawn(&world, words).finish();
        assert_eq!(status, Some(1), "{report}");
        let sum = |name| report["summary"][name]["sum"].as_str().unwrap().parse::<u64>().unwrap();
        (["new", "replayed", "resent", "declined", "conflict", "total"].map(sum), world.balance(2))
    };
    assert_eq!(sums("batch payments.csv --dry-run"), ([5_030, 100, 0, 0, 201, 5_331], 300));
    let ([new, replayed, resent, rest @ ..], paid) = sums("batch payments.csv");
    assert_eq!((rest, paid), ([5_000, 201, 5_331], 330));
    // On a busy machine the command may send its call twice.
    assert!([(30, 100, 0), (30, 0, 100), (0, 0, 130)].contains(&(new, replayed, resent)));
}

/// Whoever is told that a new payroll was paid before may give it new IDs, and pay it twice.
#[test]
fn a_row_whose_answer_was_lost_is_not_said_to_have_been_paid_before() {
    let world = World::start();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::LoseReplies));
    write_payments(&world, &row(1, 100));
    let running = spawn(&world, "batch payments.csv");
    until(|| world.balance(2) == 100);
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Serve));
    let (status, report) = running.finish();
    let rows = ["replayed", "resent"].map(|name| &report["summary"][name]["rows"]);
    assert!(status == Some(0) && rows == [0, 1], "{report}");
}

#[test]
fn an_unopened_debit_account_stops_the_later_parts_of_an_ordered_file() {
    let world = World::start();
    let rows: String = (0..999).map(|number| row(number, 1)).collect();
    write_payments(&world, &format!("{rows}{ID},50,2,1\n{}", row(999, 1)));
    let (status, report) = spawn(&world, "batch payments.csv --ordered --member 7").finish();
    assert_eq!((status, world.balance(2)), (Some(1), 999));
    assert_eq!(report["results"][1_000]["outcome"], "forbidden");
}

#[test]
fn an_ordered_file_that_a_timed_out_read_leaves_unfinished_must_be_run_again() {
    let world = World::start();
    world.book.lock().unwrap().refuses_reads = true;
    let rows: String = (0..999).map(|number| row(number, 1)).collect();
    write_payments(&world, &format!("{rows}{ID},2,1,1\n{}", row(999, 1)));
    world.cluster.save().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_meridian"))
        .args("batch payments.csv --ordered --member 7 --timeout 3 --cluster c.json".split(' '))
        .current_dir(world.cluster.directory())
        .output()
        .unwrap();
    let advice = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && advice.contains("Run the same command"), "{advice}");
}

#[test]
fn rows_after_a_stop_that_cannot_be_looked_up_are_not_called_possibly_paid() {
    let world = World::start();
    world.book.lock().unwrap().refuses_reads = true;
    let rows = |numbers: std::ops::Range<_>| String::from_iter(numbers.map(|it| row(it, 1)));
    write_payments(&world, &format!("{}{ID},50,2,1\n{}", rows(0..999), rows(1_000..2_000)));
    let (_, report) =
        spawn(&world, "batch payments.csv --ordered --member 7 --timeout 20").finish();
    assert_eq!(report["summary"]["not_started"]["rows"], 1_000, "{}", report["summary"]);
}

/// Whoever is told that a paid row was not started may give it a new ID, and pay it twice.
#[test]
fn a_paid_row_in_a_later_part_of_a_stopped_file_is_said_to_be_paid() {
    let world = World::start();
    write_payments(&world, &row(1_500, 1));
    spawn(&world, "batch payments.csv --member 7").finish();
    let rows: String = (0..2_100).map(|number| row(number, 1)).collect();
    write_payments(&world, &format!("{ID},50,2,1\n{rows}"));
    let (_, report) = spawn(&world, "batch payments.csv --ordered --member 7").finish();
    let rows = ["replayed", "not_started"].map(|name| &report["summary"][name]["rows"]);
    assert!(rows == [1, 2_099] && world.balance(2) == 1, "{}", report["summary"]);
}

#[test]
fn a_payment_above_the_header_does_not_pass_for_a_title() {
    let world = World::start();
    let file = world.cluster.directory().join("joined.csv");
    for above in
        [format!("id;debit;credit;amount\n{ID};1;2;5"), format!("\n{ID},1,,5"), "\n,1,2,5".into()]
    {
        fs::write(&file, format!("{above}\nid,debit,credit,amount\n")).unwrap();
        let (status, report) = spawn(&world, "batch joined.csv").finish();
        assert_eq!(status, Some(2), "{above}: {report}");
        assert!(report["message"].as_str().unwrap().contains("line 2: "), "{report}");
    }
}

#[test]
fn only_a_person_at_a_terminal_may_move_money_without_an_id() {
    let world = World::start();
    for words in [PAYMENT, "accounts fund 2 --amount 5"] {
        let (status, report) = spawn(&world, words).finish();
        assert_eq!((status, received(&world.nodes)), (Some(2), 0), "{report}");
        assert!(report["message"].as_str().unwrap().contains("needs --id"), "{report}");
    }
    let keyboard = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    pty::unlockpt(&keyboard).unwrap();
    let terminal =
        || pty::ioctl_tiocgptpeer(&keyboard, OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    let mut typed = command(&world, PAYMENT);
    let status = typed.stdin(terminal()).stdout(terminal()).stderr(terminal()).status().unwrap();
    assert_eq!((status.code(), world.balance(2)), (Some(0), 5));
}

#[test]
fn a_long_file_takes_little_memory() {
    let world = World::start();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::Hold));
    write_payments(&world, &String::from_iter((0..1_000_000).map(|number| row(number, 1))));
    let running = spawn(&world, "batch payments.csv");
    until(|| received(&world.nodes) > 0);
    let status = fs::read_to_string(format!("/proc/{}/status", running.0.id())).unwrap();
    let peak_kb = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak_kb.parse::<u64>().unwrap() < 100_000, "{peak_kb} KB");
}

fn id(number: u64) -> String {
    format!("975835de-1c97-46ce-8000-{number:012}")
}

fn row(number: u64, amount: u64) -> String {
    format!("{},1,2,{amount}\n", id(number))
}

fn write_payments(world: &World, rows: &str) {
    let path = world.cluster.file.with_file_name("payments.csv");
    fs::write(path, format!("id,debit,credit,amount\n{rows}")).unwrap();
}
