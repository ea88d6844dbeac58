//! Tests that a restore, or a recovery with a loss, lifts no restriction.

use serde_json::{Value, json};
use service::Caller;
use uuid::Uuid;

use crate::backups::three_banks;
use crate::connection::Connection;
use crate::harness::{TestDir, https, member, until};
use crate::successors::{lose, yes};

/// Sends the request until it has a final answer. It names this ledger, or none.
fn post(dir: &TestDir, caller: Caller, ledger: Option<Uuid>, path: &str, body: &Value) -> Value {
    let line = Connection::open(&dir.cluster(), caller, "a1");
    let line = ledger.iter().fold(line, Connection::naming_ledger);
    let mut answer = Value::Null;
    until(|| {
        let got = line.send("post", path, body.to_string());
        answer = got.json();
        got.status != 503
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
