//! Tests that a lone site which fills its witness stops in time, so that its destruction loses nothing.

use std::fs::{self, File};
use std::process::Command;
use std::{env, io};

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https_once, until};
use crate::lone_site::{await_protection, lose_site_b};
use crate::recovery::{ask, balance, lab, start_lab_with};

/// Sends one request to a1, and returns the answer, whatever it is.
fn send(dir: &TestDir, request: &str, body: &Value) -> Value {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let answer = https_once(&dir.cluster(), Caller::Operator, "a1", request, &body);
    serde_json::from_str(&answer.unwrap().1).unwrap()
}

/// Moves 1 from account 1 to account 3, and returns whether that has settled. Otherwise the answer must be a `retry`
/// for lack of room. A batch between accounts 1 and 2 follows, only to fill the witness. The IDs begin with `number`.
fn pay_once(dir: &TestDir, number: u64) -> bool {
    let transfer = |place: u64, [debit, credit]: [&str; 2]| {
        let id = format!("00000000-0000-0000-{number:04}-{:012}", place + 1);
        json!({ "id": id, "debit": debit, "credit": credit, "amount": "1" })
    };
    let mut answer = Value::Null;
    until(|| {
        answer = send(dir, "POST /v1/transfers", &transfer(0, ["1", "3"]));
        answer["outcome"] == "settled" || answer["reason"] == "disk_full"
    });
    let padding =
        (1..=400).map(|place| transfer(place, [["1", "2"], ["2", "1"]][place as usize % 2]));
    send(dir, "POST /v1/transfers/batch", &json!({ "transfers": Vec::from_iter(padding) }));
    answer["outcome"] == "settled"
}

/// Destroys site A, and expects a recovery that has the `settled` payments to account 3, and warns of nothing.
fn recover_without_a_loss(dir: &TestDir, settled: u64) {
    await_protection(dir, "protected", json!(true));
    lab(dir, &["wipe a"]);
    let report = dir.succeed("recover --lost a --yes --timeout 60 --cluster lab.json");
    assert_eq!(report["verdict"], "No acknowledged transfer can be lost.");
    // The payment that was refused may have been logged just before.
    let paid = balance(dir, 3) as u64 - 1_000;
    assert!((settled..=settled + 1).contains(&paid), "{settled} have settled, and {paid} are kept");
}

#[test]
fn a_lone_site_that_fills_its_witness_refuses_new_transfers_and_loses_none_when_it_is_destroyed() {
    let dir = start_lab_with(2, "--witness-space-mib 1");
    lose_site_b(&dir);
    assert!(pay_once(&dir, 0));

    lab(&dir, &["fill-disk witness --leave-mb 0"]);
    until(|| send(&dir, "GET /v1/status", &Value::Null)["out_of_space"] == true);
    assert!(!pay_once(&dir, 1));
    lab(&dir, &["repair witness"]);
    until(|| pay_once(&dir, 1));

    let settled = (2..500).find(|&number| !pay_once(&dir, number)).expect("it never stops");
    let status = ask(&dir, "status");
    assert!(status["waiting_for"].to_string().contains("`witness_space_mib: 0`"), "{status}");
    recover_without_a_loss(&dir, settled);
}

/// The lab only pretends that a disk is full. Here the witness has a small file system of its own, and another program
/// takes every byte that is free, again and again.
#[test]
#[ignore = "mounts a file system, which needs `unshare` and user namespaces"]
fn a_witness_on_a_file_system_that_is_really_full_keeps_running_and_has_every_answer() {
    const IN_NAMESPACE: &str = "MERIDIAN_TEST_MAY_MOUNT";
    if env::var_os(IN_NAMESPACE).is_none() {
        let name = std::thread::current().name().unwrap().to_owned();
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount"]).arg(env::current_exe().unwrap());
        again.args(["--ignored", "--exact", &name]).env(IN_NAMESPACE, "1");
        return assert!(again.status().unwrap().success());
    }
    let run = |command: &mut Command| assert!(command.status().unwrap().success());
    let dir = start_lab_with(2, "");
    let data = dir.cluster().node("witness").unwrap().data.clone();
    let before = data.with_extension("before");
    lab(&dir, &["kill witness"]);
    fs::rename(&data, &before).and_then(|()| fs::create_dir(&data)).unwrap();
    run(Command::new("mount").args(["-t", "tmpfs", "-o", "size=48m", "small"]).arg(&data));
    run(Command::new("cp").arg("-a").arg(before.join(".")).arg(&data));
    lab(&dir, &["start witness"]);
    until(|| ask(&dir, "status")["nodes"][6]["ready"] == true);
    lose_site_b(&dir);
    assert!((0..20).all(|number| pay_once(&dir, number)));

    let mut filler = File::create(data.join("filler")).unwrap();
    // Each start begins a segment, so these use up the prepared ones, and then go round the spares.
    for _ in 0..8 {
        lab(&dir, &["kill witness"]);
        let error = io::copy(&mut io::repeat(1), &mut filler).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        lab(&dir, &["start witness"]);
        until(|| ask(&dir, "status")["nodes"][6]["ready"] == true);
    }
    // A read is logged too, and is not refused for the reserve.
    until(|| {
        send(&dir, "GET /v1/accounts/3", &Value::Null);
        fs::read_to_string(dir.lab().log_file("witness")).unwrap().contains("disk is full")
    });
    assert!(!pay_once(&dir, 20));

    filler.set_len(0).unwrap();
    (20..40).for_each(|number| until(|| pay_once(&dir, number)));
    recover_without_a_loss(&dir, 40);
    run(Command::new("umount").arg("--lazy").arg(&data));
}
