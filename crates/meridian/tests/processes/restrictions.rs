//! Tests that a restore, or a recovery with a loss, lifts no restriction.

use serde_json::{Value, json};
use service::Caller;
use uuid::Uuid;

use crate::backups::three_banks;
use crate::connection::Connection;
use crate::harness::{TestDir, https, member, until};
use crate::recovery::{ask, lab};
use crate::successors::{lose, lose_and_leave_paused, yes};

/// Sends the request until it has a final answer, or is paused. It names this ledger, or none.
fn post(dir: &TestDir, caller: Caller, ledger: Option<Uuid>, path: &str, body: &Value) -> Value {
    let line = Connection::open(&dir.cluster(), caller, "b1");
    let line = ledger.iter().fold(line, Connection::naming_ledger);
    let mut answer = Value::Null;
    until(|| {
        let got = line.send("post", path, body.to_string());
        answer = got.json();
        got.status != 503
            || answer["reason"].as_str().is_some_and(|reason| reason.ends_with("_paused"))
    });
    answer
}

fn payment(debit: u64, credit: u64) -> Value {
    json!({ "id": Uuid::new_v4(), "debit": debit.to_string(), "credit": credit.to_string(), "amount": "5" })
}

#[test]
fn a_program_that_repeats_a_lost_unblock_lifts_no_newer_block_or_suspension() {
    let dir = three_banks();
    let (id, old) = (Uuid::new_v4, dir.cluster().id);
    let on_account = |action| json!({ "id": id(), "action": action, "account": "2" });
    let on_member = |action| json!({ "id": id(), "action": action, "member": 9 });
    // Each stops the account whose number is its place. The member's own comes first.
    let restrict = || {
        post(&dir, member(7), None, "/v1/members/7/accounts/1/block", &json!({}));
        post(&dir, Caller::Operator, None, "/v1/changes", &on_account("block"));
        post(&dir, Caller::Operator, None, "/v1/changes", &on_member("suspend"));
    };
    let lifts = [
        (member(7), "/v1/members/7/accounts/1/unblock", json!({ "block_revision": 1 })),
        (Caller::Operator, "/v1/changes", on_account("unblock")),
        (Caller::Operator, "/v1/changes", on_member("reinstate")),
    ];
    let lift = |ledger, field: &str| {
        lifts.each_ref().map(|(by, path, body)| post(&dir, *by, ledger, path, body)[field].clone())
    };
    lose(&dir, true, || {
        restrict();
        assert_eq!(lift(None, "reason"), ["ledger_required"; 3]);
        assert_eq!(lift(Some(old), "outcome"), ["done"; 3]);
    });
    restrict();
    assert_eq!(lift(None, "reason"), ["ledger_required"; 3]);
    assert_eq!(lift(Some(old), "reason"), ["ledger_changed"; 3]);
    for (debit, status) in [(1, "blocked"), (2, "blocked"), (3, "suspended")] {
        assert_eq!(yes(&dir, &format!("balance {debit}"))["status"], status);
        let request = payment(debit, debit % 3 + 1);
        let paid = https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/transfers", &request);
        assert_eq!(paid.unwrap().1["outcome"], "declined");
    }
    assert_eq!(lift(Some(dir.cluster().id), "outcome"), ["done"; 3]);
}

/// Returns the reason of the answer, or else its outcome.
fn result(dir: &TestDir, caller: Caller, path: &str, body: &Value) -> Value {
    let answer = post(dir, caller, None, path, body);
    answer[if answer["reason"].is_null() { "outcome" } else { "reason" }].clone()
}

fn confirm(dir: &TestDir, whose: &str) -> Value {
    yes(dir, &format!("members confirm-blocks {whose} --ledger {} --timeout 60", dir.cluster().id))
}

/// The member's program names no ledger, so nothing else tells it of the loss.
fn check_that_a_lost_block_lets_no_money_out(by_restore: bool) {
    let dir = three_banks();
    yes(&dir, "transfer --debit 1 --credit 2 --amount 50");
    let old = dir.cluster().id;
    lose_and_leave_paused(&dir, by_restore, || drop(yes(&dir, "accounts block 1 --member 7")));
    let (theft, gift, trade) = (payment(1, 2), payment(2, 1), payment(2, 3));
    let pay = |payer, body| result(&dir, member(payer), "/v1/transfers", body);
    let awaited = || ask(&dir, "status")["unconfirmed"].clone();
    assert_eq!(pay(7, &theft), "debit_paused");
    assert_eq!(awaited(), json!({ "operators": true, "members": [7, 8, 9] }));

    // A member speaks neither for the operators, nor for another member, nor in the name of a lost ledger.
    assert_eq!(confirm(&dir, "--member 8")["replayed"], false);
    assert_eq!(pay(8, &trade), "debit_paused");
    let (new, of_7) = (Some(dir.cluster().id), "/v1/members/7/blocks/confirm");
    let refusal = |by, ledger, path, body| post(&dir, by, ledger, path, &body)["reason"].clone();
    assert_eq!(refusal(member(8), new, "/v1/blocks/confirm", json!({ "of": "all" })), "forbidden");
    assert_eq!(refusal(member(8), new, of_7, json!({})), "forbidden");
    assert_eq!(refusal(member(7), Some(old), of_7, json!({})), "ledger_changed");
    assert_eq!(refusal(member(7), None, of_7, json!({})), "ledger_required");

    confirm(&dir, "--operators");
    assert_eq!(pay(8, &trade), "credit_paused");
    confirm(&dir, "9");
    assert_eq!(pay(8, &trade), "settled");
    lab(&dir, &["kill all", "wipe a", "up"]);
    assert_eq!([pay(7, &theft), pay(8, &gift)], ["debit_paused", "credit_paused"]);
    until(|| awaited() == json!({ "operators": false, "members": [7] }));
    assert_eq!(
        ask(&dir, &format!("lookup {}", theft["id"].as_str().unwrap()))["reason"],
        "unknown_transfer"
    );

    yes(&dir, "accounts block 1 --member 7");
    confirm(&dir, "--member 7");
    assert_eq!([pay(7, &theft), pay(8, &gift)], ["account_blocked"; 2]);
    until(|| awaited().is_null());
    let log = yes(&dir, "audit")["entries"].as_array().unwrap().clone();
    let words =
        log.iter().filter(|entry| entry["action"].as_str().unwrap().starts_with("confirm_"));
    let expected = [
        ["member-8", "confirm_own_blocks"],
        ["operator", "confirm_operators_blocks"],
        ["operator", "confirm_members_blocks"],
        ["member-7", "confirm_own_blocks"],
    ];
    assert_eq!(
        json!(Vec::from_iter(words.map(|entry| [&entry["operator"], &entry["action"]]))),
        json!(expected)
    );
    yes(&dir, "verify --wait 60");
}

#[test]
fn a_block_that_a_restore_has_lost_lets_no_money_out() {
    check_that_a_lost_block_lets_no_money_out(true);
}

#[test]
fn a_block_that_a_recovery_has_lost_lets_no_money_out() {
    check_that_a_lost_block_lets_no_money_out(false);
}

#[test]
fn every_kind_of_payment_waits_for_a_paused_member_and_then_settles_under_its_id() {
    let dir = three_banks();
    yes(&dir, "transfer --debit 1 --credit 2 --amount 50");
    let with = |mut body: Value, field: &str, value| {
        body[field] = value;
        body
    };
    let hold = || with(payment(1, 2), "hold_seconds", json!(600));
    let (posted, voided, returned) = (hold(), hold(), payment(2, 1));
    let send = |path: &str, body: &Value| result(&dir, Caller::Operator, path, body);
    let step = |of: &Value, name| format!("/v1/transfers/{}/{name}", of["id"].as_str().unwrap());
    let first = [&posted, &voided, &returned].map(|body| send("/v1/transfers", body));
    assert_eq!(first, ["held", "held", "settled"]);
    lose_and_leave_paused(&dir, true, || ());
    ["8", "9"].iter().for_each(|member| drop(confirm(&dir, member)));

    let change =
        |action| json!({ "id": Uuid::new_v4(), "action": action, "account": "1", "amount": "5" });
    let fee =
        with(payment(2, 3), "linked", json!([{ "debit": "2", "credit": "1", "amount": "1" }]));
    let requests = [
        ("/v1/transfers".into(), hold(), "debit_paused", "held"),
        ("/v1/transfers".into(), fee, "credit_paused", "settled"),
        (step(&posted, "post"), json!({}), "debit_paused", "settled"),
        (
            step(&returned, "returns"),
            json!({ "return_id": Uuid::new_v4(), "amount": "1" }),
            "debit_paused",
            "settled",
        ),
        ("/v1/changes".into(), change("fund"), "credit_paused", "done"),
        ("/v1/changes".into(), change("withdraw"), "debit_paused", "done"),
    ];
    requests
        .iter()
        .for_each(|(path, body, paused, _)| assert_eq!(send(path, body), *paused, "{body}"));
    assert_eq!(send(&step(&voided, "void"), &json!({})), "voided");

    let batch = |ordered| {
        let body = json!({ "ordered": ordered, "transfers": [payment(2, 3), payment(2, 1), payment(2, 3)] });
        let answer = post(&dir, member(8), None, "/v1/transfers/batch", &body);
        Vec::from_iter(
            answer["results"].as_array().unwrap().iter().map(|one| one["outcome"].clone()),
        )
    };
    assert_eq!(batch(false), ["settled", "retry", "settled"]);
    assert_eq!(batch(true), ["settled", "retry", "retry"]);

    confirm(&dir, "--all");
    // A node that has not executed the confirmation may still say that a funding is paused.
    yes(&dir, "verify --wait 60");
    requests.iter().for_each(|(path, body, _, last)| assert_eq!(send(path, body), *last, "{body}"));
}

#[test]
fn a_recovery_that_loses_nothing_pauses_nobody() {
    let dir = three_banks();
    lab(&dir, &["kill all"]);
    let report = yes(&dir, "recover --lost b3 --stopped b3 --yes --timeout 60");
    assert_eq!(report["may_lose_transfers"], false);
    assert_eq!(result(&dir, member(7), "/v1/transfers", &payment(1, 2)), "settled");
}
