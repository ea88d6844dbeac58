//! The switch that a ledger with earlier rules makes by itself, `meridian upgrade`, and `meridian --version`.

use ledger::Rules;
use serde_json::{Value, json};
use service::Caller;

use crate::frozen::thaw;
use crate::harness::{TestDir, https, member, until};
use crate::maintenance::{greet_as_release, status_at};

const NEWEST: u8 = Rules::NEWEST.get();
/// An older ledger switches to these by itself. Any later switch waits for `meridian upgrade`.
const OLDEST_SERVED: u8 = Rules::OLDEST_SERVED.get();

/// A funding and a transfer both have this ID in that ledger.
pub const SHARED_ID: &str = "0c0ffee0-0000-4000-8000-000000000001";

fn ledger_that_had_the_first_rules() -> TestDir {
    let dir = thaw("aa855f65/unswitched.tar.xz");
    dir.succeed("lab up --dir .");
    dir
}

/// The read makes the node finish its replay.
fn rules_at(dir: &TestDir, node: &str) -> Value {
    https(&dir.cluster(), Caller::Operator, node, "GET /v1/accounts/1", &Value::Null).unwrap();
    status_at(dir, node)["rules"].take()
}

fn switches(dir: &TestDir) -> bool {
    dir.succeed("upgrade --cluster lab.json")["switched"] == true
}

fn audited_switches(dir: &TestDir) -> Vec<Value> {
    let audit = dir.succeed("audit --cluster lab.json");
    let upgrades =
        audit["entries"].as_array().unwrap().iter().filter(|entry| entry["action"] == "upgrade");
    upgrades.map(|entry| json!([entry["operator"], entry["rules"]])).collect()
}

#[test]
fn a_migrated_ledger_switches_by_itself_once_and_the_switch_outlives_an_empty_disk() {
    let dir = ledger_that_had_the_first_rules();
    assert_eq!(rules_at(&dir, "a1"), OLDEST_SERVED);
    let ask = |caller, rules: u8| {
        let body = json!({ "rules": rules });
        https(&dir.cluster(), caller, "a1", "POST /v1/upgrade", &body).unwrap().0
    };
    assert_eq!([ask(member(1), NEWEST), ask(Caller::Operator, NEWEST + 1)], [403, 409]);
    dir.succeed("lab up --dir .");
    assert_eq!(audited_switches(&dir), [json!(["meridian", OLDEST_SERVED])]);
    assert!(switches(&dir) && !switches(&dir));

    dir.succeed("lab wipe b2 --dir .");
    dir.succeed("lab up --dir .");
    assert_eq!(rules_at(&dir, "b2"), NEWEST);
    assert_eq!(dir.succeed("status --cluster lab.json")["rules"], NEWEST);
    let both = [json!(["meridian", OLDEST_SERVED]), json!(["operator", NEWEST])];
    assert_eq!(audited_switches(&dir), both);
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn a_peer_that_knows_only_the_first_rules_is_refused() {
    let dir = ledger_that_had_the_first_rules();
    assert_eq!(rules_at(&dir, "b3"), OLDEST_SERVED);
    dir.succeed("lab stop a1 --dir .");
    assert!(!greet_as_release(&dir, "older", |ours| [ours; 3], Rules::V1));
    let expected = "a1 to run a release that fits: its release older knows rules up to 1";
    until(|| status_at(&dir, "b3")["waiting_for"].to_string().contains(expected));
}

#[test]
fn a_ledger_that_is_restored_from_the_first_rules_switches_by_itself() {
    let dir = thaw("d1827beb/backups.tar.xz");
    dir.succeed("lab restore --from backups --dir .");
    assert_eq!(rules_at(&dir, "b1"), OLDEST_SERVED);
    assert_eq!(audited_switches(&dir), [json!(["meridian", OLDEST_SERVED])]);
}

#[test]
fn a_funding_and_a_transfer_that_shared_an_id_are_both_replayed_and_no_others_can_share_one() {
    let dir = ledger_that_had_the_first_rules();
    let send_both = |id: &str| {
        let funding = json!({ "id": id, "action": "fund", "account": "1", "amount": "5" });
        let transfer = json!({ "id": id, "debit": "1", "credit": "2", "amount": "1" });
        [("POST /v1/changes", funding), ("POST /v1/transfers", transfer)].map(|(request, body)| {
            let answer = https(&dir.cluster(), Caller::Operator, "a1", request, &body).unwrap().1;
            answer["outcome"].clone()
        })
    };
    assert_eq!(send_both(SHARED_ID), ["done", "settled"]);
    assert_eq!(send_both(&uuid::Uuid::from_u128(2).to_string()), ["done", "conflict"]);
}

#[test]
fn a_new_ledger_has_the_newest_rules() {
    let dir = TestDir::with_lab();
    assert_eq!(rules_at(&dir, "a1"), NEWEST);
    assert!(!switches(&dir) && audited_switches(&dir).is_empty());
}

#[test]
fn the_version_names_the_commit_and_the_formats() {
    let version = TestDir::new().succeed("--version");
    assert_eq!([&version["data_format"], &version["newest_rules"]], [store::NEWEST_FORMAT, NEWEST]);
    assert!(version["commit"].as_str().is_some_and(|commit| !commit.is_empty()));
}
