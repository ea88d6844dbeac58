//! `meridian upgrade` and its gates, on a ledger that has the first rules, and `meridian --version`.

use ledger::Rules;
use serde_json::{Value, json};
use service::Caller;

use crate::frozen::thaw;
use crate::harness::{TestDir, https, member, until};
use crate::maintenance::{greet_as_release, status_at};

const NEWEST: u8 = Rules::NEWEST.get();

pub fn ledger_with_the_first_rules() -> TestDir {
    let dir = thaw("d1827beb/young.tar.xz");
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

#[test]
fn the_switch_waits_for_every_machine_is_audited_once_and_outlives_an_empty_disk() {
    let dir = ledger_with_the_first_rules();
    let ask = |caller, rules: u8| {
        let body = json!({ "rules": rules });
        https(&dir.cluster(), caller, "a1", "POST /v1/upgrade", &body).unwrap().0
    };
    assert_eq!([ask(member(1), NEWEST), ask(Caller::Operator, NEWEST + 1)], [403, 409]);
    assert_eq!([2, 3].map(|rules| ask(Caller::Operator, rules)), [409; 2]);
    dir.succeed("lab stop witness --dir .");
    until(|| status_at(&dir, "a1")["nodes"][6]["up"] == false);
    let (status, report) = dir.spawn("upgrade --cluster lab.json").finish();
    assert!(status == Some(1) && report.to_string().contains("witness is down"), "{report}");
    assert_eq!(rules_at(&dir, "a1"), 1);

    dir.succeed("lab up --dir .");
    assert_eq!([switches(&dir), switches(&dir)], [true, false]);
    let audit = dir.succeed("audit --cluster lab.json");
    let entries = audit["entries"].as_array().unwrap().iter();
    let upgrades = entries.filter(|it| it["action"] == "upgrade");
    let upgrades: Vec<_> = upgrades.map(|it| json!([it["operator"], it["rules"]])).collect();
    assert_eq!(upgrades, [json!(["operator", NEWEST])]);

    dir.succeed("lab wipe b2 --dir .");
    dir.succeed("lab up --dir .");
    assert_eq!(rules_at(&dir, "b2"), NEWEST);
    assert_eq!(dir.succeed("status --cluster lab.json")["rules"], NEWEST);
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn a_peer_that_knows_only_the_first_rules_is_refused_after_the_switch() {
    let dir = ledger_with_the_first_rules();
    let is_let_in = || {
        dir.succeed("lab stop a1 --dir .");
        greet_as_release(&dir, "older", |ours| [ours; 3], Rules::V1)
    };
    assert!(is_let_in());
    dir.succeed("lab up --dir .");
    assert!(switches(&dir));
    assert_eq!(rules_at(&dir, "b3"), NEWEST);
    assert!(!is_let_in());
    let expected = "a1 to run a release that fits: its release older knows rules up to 1";
    until(|| status_at(&dir, "b3")["waiting_for"].to_string().contains(expected));
}

#[test]
fn a_restore_has_the_rules_of_its_backup() {
    let dir = ledger_with_the_first_rules();
    let back_up = || dir.succeed("backup take --to backups --cluster lab.json");
    back_up();
    assert!(switches(&dir));
    back_up();
    for (backup, rules) in [(2, NEWEST), (1, 1)] {
        dir.succeed(&format!("lab restore --from backups --backup {backup} --dir ."));
        assert_eq!(rules_at(&dir, "b1"), rules);
    }
    assert!(switches(&dir));
}

#[test]
fn a_funding_and_a_transfer_that_shared_an_id_under_the_first_rules_are_both_replayed() {
    let dir = ledger_with_the_first_rules();
    let send_both = |id: u128| {
        let id = uuid::Uuid::from_u128(id);
        let funding = json!({ "id": id, "action": "fund", "account": "1", "amount": "5" });
        let transfer = json!({ "id": id, "debit": "1", "credit": "2", "amount": "5" });
        [("POST /v1/changes", funding), ("POST /v1/transfers", transfer)].map(|(request, body)| {
            let answer = https(&dir.cluster(), Caller::Operator, "a1", request, &body).unwrap().1;
            answer["outcome"].clone()
        })
    };
    assert_eq!(send_both(1), ["done", "settled"]);
    assert!(switches(&dir));
    assert_eq!(rules_at(&dir, "a1"), NEWEST);
    assert_eq!([send_both(1), send_both(2)], [["done", "settled"], ["done", "conflict"]]);
}

#[test]
fn a_new_ledger_has_the_newest_rules() {
    let dir = TestDir::with_lab();
    assert_eq!(rules_at(&dir, "a1"), NEWEST);
    assert!(!switches(&dir));
}

#[test]
fn the_version_names_the_commit_and_the_formats() {
    let version = TestDir::new().succeed("--version");
    assert_eq!([&version["data_format"], &version["newest_rules"]], [store::FORMAT, NEWEST]);
    assert!(version["commit"].as_str().is_some_and(|commit| !commit.is_empty()));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a new protocol needs a full stop")]
    fn a_peer_that_knows_only_the_previous_protocol_is_let_in() {
        let dir = TestDir::with_lab();
        dir.succeed("lab stop a1 --dir .");
        let is_let_in = greet_as_release(&dir, "earlier", |ours| [ours - 1; 3], Rules::NEWEST);
        assert!(is_let_in, "a new protocol needs a full stop");
    }

    /// A release refuses every format but its own.
    #[test]
    #[should_panic(expected = "the earlier release cannot be put back")]
    fn a_disk_keeps_its_earlier_format_until_the_rules_are_switched() {
        let dir = thaw("d1827beb/young.tar.xz");
        let format = || {
            let identity =
                std::fs::read_to_string(dir.path().join("nodes/a1/data/identity")).unwrap();
            identity.lines().find(|it| it.starts_with("meridian-format ")).unwrap().to_owned()
        };
        let earlier = format();
        dir.succeed("lab up --dir .");
        assert_eq!(format(), earlier, "the earlier release cannot be put back");
    }
}
