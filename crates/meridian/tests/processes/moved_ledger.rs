//! Tests what it takes to close a ledger for a move to its standby, and what the old machines do afterwards.

use std::fs;

use serde_json::{Value, json};
use service::Caller;
use uuid::Uuid;

use crate::backups::{TAKE, three_banks};
use crate::harness::{TestDir, https, https_once, member, until};

const NEAR: &str = "--cluster lab.json";
const MOVE: &str = "standby promote --planned --yes --cluster standby/lab.json";

/// The status and the `reason` of one operator's request to a node of the old ledger.
fn send(dir: &TestDir, request: &str, body: Value) -> (u16, Value) {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let (status, answer) =
        https_once(&dir.cluster(), Caller::Operator, "b3", request, &body).unwrap();
    (status, serde_json::from_str::<Value>(&answer).unwrap()["reason"].clone())
}

fn close(dir: &TestDir, ledger: Uuid, turn: u32, is_final: bool) -> (u16, Value) {
    let closure = json!({ "ledger": ledger, "turn": turn, "is_final": is_final });
    send(dir, "POST /v1/policy", json!({ "closure": closure }))
}

fn with_standby() -> TestDir {
    let dir = three_banks();
    dir.succeed("lab up --dir . --standby");
    dir
}

fn moved() -> TestDir {
    let dir = with_standby();
    dir.succeed(MOVE);
    dir
}

#[test]
fn a_ledger_that_has_moved_confirms_nothing_and_cannot_be_reopened() {
    let dir = moved();
    let (old, new) = (dir.cluster(), dir.lab().standby().unwrap().cluster().unwrap());
    let policy = https(&old, Caller::Operator, "b3", "GET /v1/policy", &Value::Null).unwrap().1;

    for (request, body) in [
        ("POST /v1/backup/cuts", json!({ "tag": "1" })),
        ("POST /v1/backup/finished", json!({ "tag": "1" })),
        ("POST /v1/verification/verdict", json!({ "run": 1, "sound": true })),
        ("POST /v1/upgrade", json!({ "rules": 9 })),
        ("POST /v1/policy", json!({ "limits": { "7": { "reads_per_s": 5 } } })),
    ] {
        assert_eq!(send(&dir, request, body), (503, json!("ledger_closed")), "{request}");
    }
    assert_eq!(policy["standing"], "moved");
    dir.refuse(&format!("certs revoke --member 7 {NEAR}"), "has moved");
    dir.refuse(&format!("{TAKE} --timeout 1"), "has moved");

    for (ledger, turn) in [(new.id, 2), (old.id, 2)] {
        assert_eq!(close(&dir, ledger, turn, false), (409, json!("order_refused")));
    }
    assert_eq!(close(&dir, old.id, 1, true).0, 200, "an interrupted move repeats this");
    assert_eq!(https_once(&old, member(7), "b3", "GET /v1/accounts/1", "").unwrap().0, 503);
}

#[test]
fn a_ledger_that_has_moved_is_recovered_only_with_a_loss_announced() {
    let dir = moved();
    let recover = |words: &str| dir.spawn(&format!("recover {words} {NEAR}")).finish();
    for words in ["--dry-run", "--yes", "--yes --accept-loss any --without-standby"] {
        let (status, report) = recover(words);
        assert_eq!(status, Some(1), "{words}: {report}");
        assert!(report["message"].as_str().unwrap().contains("has moved"), "{words}: {report}");
    }
    let foreseen = recover("--dry-run --without-standby --announce-loss").1;
    assert_eq!(foreseen["may_lose_transfers"], true, "{foreseen}");
}

#[test]
fn a_ledger_that_has_moved_takes_no_second_standby() {
    let dir = moved();
    // A lab keeps its standby in one place, so the promoted ledger must make room.
    dir.succeed("lab down --dir standby");
    fs::rename(dir.path().join("standby"), dir.path().join("promoted")).unwrap();
    // This command waits for the ledger to serve, which it never will.
    let _making = dir.spawn("lab up --dir . --standby");
    let machine =
        || dir.spawn("standby status --cluster standby/lab.json").finish().1["machines"][0].clone();
    until(|| machine()["state"] == "stopped" || machine()["state"] == "following");
    assert_eq!((&machine()["state"], &machine()["epoch"]), (&json!("stopped"), &Value::Null));
    dir.refuse(MOVE, "a move to another standby");
}

/// The survivors of an unplanned promotion know nothing of it.
#[test]
fn a_recovery_that_seems_to_lose_nothing_needs_a_word_on_the_standby() {
    let dir = with_standby();
    dir.succeed("lab kill all --dir .");
    let (status, report) = dir.spawn(&format!("recover --lost a --yes {NEAR}")).finish();
    assert_eq!(status, Some(1), "{report}");
    assert!(report["message"].as_str().unwrap().contains("may have been promoted"), "{report}");
}

#[test]
fn under_the_two_person_rule_one_operator_cannot_close_the_ledger() {
    let dir = with_standby();
    let ledger = dir.cluster().id;
    for (turn, is_final) in [(u32::MAX, false), (3, false), (1, true), (0, true)] {
        assert_eq!(close(&dir, ledger, turn, is_final), (409, json!("order_refused")), "{turn}");
    }
    dir.succeed(&format!("certs issue --operator second --role cluster {NEAR}"));
    dir.succeed(&format!("approvals on --id {} {NEAR}", Uuid::new_v4()));

    dir.refuse(MOVE, "a second operator must ask for the same move");
    assert_eq!(close(&dir, ledger, 1, false), (409, json!("second_operator_required")));
    dir.succeed(&format!("balance 1 {NEAR}"));
    let policy =
        https(&dir.cluster(), Caller::Operator, "b3", "GET /v1/policy", &Value::Null).unwrap().1;
    assert_eq!(policy["closure"], Value::Null, "the audit log would tell of a reopening");

    for file in ["second.pem", "second.key"] {
        let [near, far] = ["operator", "standby/operator"].map(|it| dir.path().join(it).join(file));
        fs::copy(near, far).unwrap();
    }
    assert_eq!(dir.succeed(&format!("{MOVE} --as second"))["loss"], "nothing");
}
