//! Tests `meridian vouch`, after each pair of faults that makes the ledger wait for a node that stays dead.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, VMCLOCK, https_once, member, until};
use crate::losses::vmclock;
use crate::maintenance::status_at;

/// Longer than the second from which a freeze counts as a restart.
const FREEZE: Duration = Duration::from_secs(2);

fn lab(dir: &TestDir, steps: &[&str]) {
    steps.iter().for_each(|step| _ = dir.succeed(&format!("lab {step} --dir .")));
}

fn add_operators(dir: &TestDir) {
    for name in ["alice", "bob"] {
        dir.succeed(&format!("certs issue --operator {name} --role cluster --cluster lab.json"));
    }
}

fn vouch_as(dir: &TestDir, operator: &str, machines: &str) -> Value {
    dir.succeed(&format!("vouch {machines} --as {operator} --cluster lab.json"))
}

fn node_at(dir: &TestDir, viewer: &str, name: &str) -> Value {
    let status = status_at(dir, viewer);
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.find(|node| node["name"] == name).cloned().unwrap_or_default()
}

/// Returns once a2 has noticed.
fn end(dir: &TestDir, how: &str, name: &str) {
    lab(dir, &[&format!("{how} {name}")]);
    until(|| node_at(dir, "a2", name)["up"] == false);
}

fn freeze(dir: &TestDir, targets: &[&str]) {
    targets.iter().for_each(|target| lab(dir, &[&format!("pause {target}")]));
    sleep(FREEZE);
    targets.iter().for_each(|target| lab(dir, &[&format!("resume {target}")]));
}

/// Waits until the status at a2 advises a vouch for all these machines, and returns the machines that it names. A
/// starved host may have frozen others too.
fn await_advice(dir: &TestDir, machines: &str) -> String {
    let mut advised = String::new();
    until(|| {
        let lines = status_at(dir, "a2")["waiting_for"].to_string();
        let command =
            lines.split_once("`meridian vouch ").and_then(|(_, rest)| rest.split_once('`'));
        advised = command.map_or("", |(names, _)| names).to_owned();
        machines.split(' ').all(|name| advised.contains(name))
    });
    advised
}

/// After `faults`, two operators follow the status's advice. The same ledger must then serve, with what it had settled.
fn check(machines: &str, faults: impl FnOnce(&TestDir)) {
    let dir = TestDir::with_lab();
    add_operators(&dir);
    let pay = |id: u8| {
        let id = uuid::Uuid::from_u128(id.into());
        dir.succeed(&format!(
            "transfer --debit 1 --credit 2 --amount 5 --id {id} --cluster lab.json"
        ))
    };
    let (ledger, settled) = (dir.cluster().id, pay(1));
    faults(&dir);

    let machines = await_advice(&dir, machines);
    let first = vouch_as(&dir, "alice", &machines);
    assert_eq!(first["unconfirmed"], json!(Vec::from_iter(machines.split(' '))), "{first}");
    let second = vouch_as(&dir, "bob", &machines);
    assert_eq!(second["serves"], true, "{second}");

    let repeated = pay(1);
    assert_eq!((&repeated["replayed"], &repeated["time"]), (&json!(true), &settled["time"]));
    assert_eq!(pay(2)["outcome"], "settled");
    assert_eq!(dir.cluster().id, ledger);
    until(|| {
        let audit = dir.succeed("audit --cluster lab.json");
        let entries = audit["entries"].as_array().unwrap().iter();
        let vouches = Vec::from_iter(entries.filter(|entry| entry["action"] == "vouch"));
        let of = |name| vouches.iter().filter(|entry| entry["operator"] == name).count();
        ["alice", "bob"].map(of) == [machines.split(' ').count(); 2]
    });
}

fn site_dies_while_the_witness_is_down(dir: &TestDir, how: &str) {
    end(dir, how, "witness");
    lab(dir, &["kill b", "start witness"]);
}

fn site_dies_while_the_witness_is_frozen(dir: &TestDir) {
    end(dir, "pause", "witness");
    lab(dir, &["kill b"]);
    sleep(FREEZE);
    lab(dir, &["resume witness"]);
}

fn site_freezes_while_the_witness_is_dead(dir: &TestDir) {
    end(dir, "kill", "witness");
    freeze(dir, &["a"]);
}

fn three_voters_freeze_while_a_machine_is_dead(dir: &TestDir) {
    end(dir, "kill", "b3");
    freeze(dir, &["a1", "a2", "witness"]);
}

#[test]
fn with_a_generation_counter_a_freeze_needs_no_vouch() {
    for faults in [
        site_dies_while_the_witness_is_frozen,
        site_freezes_while_the_witness_is_dead,
        three_voters_freeze_while_a_machine_is_dead,
    ] {
        let dir = TestDir::new();
        vmclock(&dir, VMCLOCK);
        lab(&dir, &["up --sample 10"]);
        faults(&dir);
        let paid = dir.succeed("transfer --debit 1 --credit 2 --amount 5 --cluster lab.json");
        assert_eq!(paid["outcome"], "settled");
    }
}

#[test]
fn a_vouch_ends_the_wait_for_a_site_that_died_while_the_witness_rebooted() {
    check("witness", |dir| site_dies_while_the_witness_is_down(dir, "kill"));
}

#[test]
fn a_vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_stopped() {
    check("witness", |dir| site_dies_while_the_witness_is_down(dir, "stop"));
}

#[test]
fn a_vouch_ends_the_wait_for_a_site_that_died_while_the_witness_was_frozen() {
    check("witness", site_dies_while_the_witness_is_frozen);
}

#[test]
fn a_vouch_ends_the_wait_for_the_witness_after_a_site_has_frozen() {
    check("a1 a2 a3", site_freezes_while_the_witness_is_dead);
}

#[test]
fn a_vouch_ends_the_wait_for_the_witness_after_a_site_has_rebooted() {
    check("b1 b2 b3", |dir| {
        end(dir, "kill", "witness");
        lab(dir, &["kill b", "start b"]);
    });
}

#[test]
fn a_vouch_ends_the_wait_for_a_machine_after_three_voters_have_frozen() {
    check("a1 a2 witness", three_voters_freeze_while_a_machine_is_dead);
}

/// No node has had a leader since it started, so none takes any other change of the policy.
#[test]
fn a_vouch_ends_the_wait_for_a_machine_after_a_power_loss() {
    check("a2 a3 b1 b2 b3 witness", |dir| {
        lab(dir, &["kill all", "start a2", "start a3", "start b", "start witness"]);
    });
}

#[test]
fn a_vouch_takes_two_operators_and_holds_for_one_start() {
    let dir = TestDir::with_lab();
    add_operators(&dir);
    assert_eq!(vouch_as(&dir, "alice", "all")["operators"], json!({}), "the ledger serves");
    site_dies_while_the_witness_is_down(&dir, "kill");
    await_advice(&dir, "witness");
    dir.refuse("vouch b1 --cluster lab.json", "b1 is down");
    dir.refuse("vouch a9 --cluster lab.json", "a9");
    for _ in 0..2 {
        let report = vouch_as(&dir, "alice", "witness");
        assert_eq!(report["operators"], json!({ "witness": ["alice"] }), "{report}");
    }

    let earlier = json!({ "starts": { "witness": node_at(&dir, "a2", "witness")["start"] } });
    end(&dir, "kill", "witness");
    lab(&dir, &["start witness"]);
    await_advice(&dir, "witness");
    let send = |caller, node| {
        https_once(&dir.cluster(), caller, node, "POST /v1/vouch", &earlier.to_string()).unwrap()
    };
    assert_eq!(send(member(1), "a2").0, 403);
    assert_eq!(send(Caller::Operator, "witness").0, 409);
    let (code, refusal) = send(Caller::Operator, "a2");
    assert!(code == 409 && refusal.contains("witness has started again"), "{refusal}");

    let report = vouch_as(&dir, "bob", "all");
    assert_eq!(report["operators"]["witness"], json!(["bob"]), "{report}");
    assert_eq!(report["serves"], false, "{report}");
    assert_eq!(vouch_as(&dir, "alice", "all")["serves"], true);
}
