//! Tests admin operations and the audit log, on the command line and over HTTP.

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, until};

const BLOCK: &str = "accounts block 1 --id 0c0ffee0-0000-4000-8000-000000000001";
const CUTOFF: &str = "cutoff take --id 0c0ffee0-0000-4000-8000-000000000002";

/// Starts a lab in which member 7 has account 1, with a balance of 100 and an overdraft limit of
/// 50. Member 8 has account 2, which is empty.
fn two_banks() -> TestDir {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n1,7,100,50\n2,8,0,0\n";
    std::fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir
}

#[test]
fn a_fundings_id_is_not_taken_for_unused() {
    let dir = two_banks();
    let run =
        |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish().1;
    let id = |number: u8| format!("0c0ffee0-0000-4000-8000-00000000000{number}");
    assert_eq!(run(&format!("accounts fund 1 --amount 30 --id {}", id(1)))["outcome"], "done");
    let rows = format!("id,debit,credit,amount\n{},50,2,1\n{},1,2,1\n", id(2), id(1));
    std::fs::write(dir.path().join("rows.csv"), rows).unwrap();
    assert_eq!(run("batch rows.csv --member 7 --dry-run")["summary"]["conflict"]["rows"], 1);
    let report = run("batch rows.csv --member 7 --ordered");
    assert_eq!(report["results"][1]["outcome"], "conflict", "{report}");
}

#[test]
fn a_members_repeated_unblock_does_not_lift_a_newer_block() {
    let dir = two_banks();
    let run = |words: &str| {
        dir.spawn(&format!("{words} --member 7 --cluster lab.json --timeout 60")).finish()
    };
    let (block, unblock) = ("accounts block 1", "accounts unblock 1 --revision 1");
    assert_eq!([block, unblock, block].map(|it| run(it).0), [Some(0); 3]);
    assert_eq!(run(unblock).1["reason"], "stale_revision");
    assert_eq!(run(&BLOCK.replace("block", "unblock")).0, Some(2));
    assert_eq!(run("balance 1").1["block_revision"], 3);
}

#[test]
fn after_the_first_cutoff_an_import_with_a_mistyped_member_opens_nothing() {
    let dir = two_banks();
    let import = |rows: &str, option: &str| {
        let header = "account,member,opening_balance,overdraft_limit\n";
        std::fs::write(dir.path().join("more.csv"), format!("{header}{rows}")).unwrap();
        dir.spawn(&format!("accounts import more.csv {option} --cluster lab.json --timeout 60"))
            .finish()
    };
    assert_eq!(import("3,900,0,0\n", "").1["opened"], 1);
    dir.succeed(&format!("{CUTOFF} --cluster lab.json --timeout 60"));
    let (status, report) = import("4,900,0,0\n5,888,0,0\n", "");
    assert!(status == Some(2) && report.to_string().contains("unknown member 888:"), "{report}");
    assert_eq!(import("4,900,0,0\n5,888,0,0\n", "--new-member").1["opened"], 2);
}

#[test]
fn changes_and_cutoffs_take_effect_once_and_are_remembered_after_a_power_cut() {
    let dir = two_banks();
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let yes = |words: &str| dir.succeed(&format!("{words} --cluster lab.json --timeout 60"));
    let no = |words: &str| {
        Some(run(words)).filter(|it| it.0 == Some(1)).expect(words).1["reason"].clone()
    };

    yes(BLOCK);
    assert_eq!(no("transfer --debit 1 --credit 2 --amount 1"), "account_blocked");
    yes("accounts unblock 1");
    yes("transfer --debit 1 --credit 2 --amount 130");
    assert_eq!(no("accounts set-limit 1 --limit 29"), "limit_in_use");
    assert_eq!(no("accounts close 1"), "not_empty");
    assert_eq!(no("accounts fund 1 --amount 30 --member 7"), "forbidden");
    let first = yes(CUTOFF);
    let balances =
        |cutoff: &Value| [0, 1].map(|place| cutoff["positions"][place]["balance"].clone());
    assert_eq!([&first["cutoff"], &first["issuer"], &first["total"]], ["1", "-100", "0"]);
    assert_eq!(balances(&first), ["-30", "130"]);

    dir.succeed("lab kill all --dir .");
    dir.succeed("lab start all --dir .");
    assert_eq!(yes(BLOCK)["replayed"], true);
    assert_eq!(yes("balance 1")["status"], "open", "a late repeat of a block undid the unblock");
    yes("accounts fund 1 --amount 30");
    yes("accounts close 1");
    assert_eq!(no("transfer --debit 2 --credit 1 --amount 1"), "account_closed");
    yes("accounts open 3 --owner 8 --balance -5 --limit 5");
    dir.succeed("certs issue --operator alice --cluster lab.json");
    yes("members suspend 8 --as alice");
    assert_eq!(no("transfer --debit 2 --credit 3 --amount 1"), "account_blocked");
    yes("members reinstate 8");
    yes("transfer --debit 2 --credit 3 --amount 1");
    assert_eq!((yes(CUTOFF), yes("cutoff show 1")), (first.clone(), first));
    assert_eq!(balances(&yes("cutoff take")), ["0", "125"]);
    assert_eq!(yes("cutoff show 2 --member 8")["positions"][0]["previous_balance"], "130");
    assert_eq!(no("cutoff show 3"), "unknown_cutoff");

    let log = yes("audit");
    let entries = log["entries"].as_array().unwrap();
    let orders = entries.iter().filter(|entry| entry["action"] != "open");
    let orders: Vec<_> = orders.map(|entry| entry["action"].as_str().unwrap()).collect();
    assert_eq!(
        orders.join(" "),
        "block pay unblock pay set_limit close cutoff fund close pay suspend pay reinstate pay cutoff"
    );
    assert_eq!(entries.iter().filter_map(|entry| entry["count"].as_u64()).sum::<u64>(), 3);
    for entry in entries {
        assert_eq!(
            entry["operator"],
            if entry["action"] == "suspend" { "alice" } else { "operator" }
        );
        assert!(entry["asked_at"].as_str() > Some("2"), "{entry}");
    }
}

#[test]
fn a_funding_and_a_transfer_cannot_share_an_id() {
    let dir = two_banks();
    let run = |words: &str, id: u8| {
        let id = format!("0c0ffee0-0000-4000-8000-00000000000{id}");
        dir.spawn(&format!("{words} {id} --cluster lab.json --timeout 60")).finish().1
    };
    let (fund, pay) =
        ("accounts fund 2 --amount 5 --id", "transfer --debit 1 --credit 2 --amount 1 --id");
    assert_eq!(run(fund, 1)["outcome"], "done");
    assert_eq!(run(pay, 1)["outcome"], "conflict");
    assert_eq!(run(fund, 1)["replayed"], true);
    assert_eq!(run("lookup", 1)["reason"], "funding_id");
    assert_eq!(run(pay, 2)["outcome"], "settled");
    assert_eq!(run(fund, 2)["reason"], "id_already_used");
    assert_eq!(dir.succeed("balance 2 --cluster lab.json")["balance"], "6");
    assert_eq!(dir.succeed("verify --cluster lab.json")["verdict"], "sound");
    dir.succeed("backup take --to backups --cluster lab.json");
    assert_eq!(dir.succeed("backup check backups --cluster lab.json")["contents"]["transfers"], 1);
}

#[test]
fn over_http_a_member_sees_its_own_position_and_cannot_send_admin_operations() {
    let dir = two_banks();
    let cluster = dir.cluster();
    let operator =
        |request, body: Value| https(&cluster, Caller::Operator, "a1", request, &body).unwrap();
    let member = |request, body: Value| {
        https(&cluster, Caller::Member(8.try_into().unwrap()), "b2", request, &body).unwrap()
    };
    let id = "0c0ffee0-0000-4000-8000-000000000003";
    let funding =
        json!({ "id": id, "action": "fund", "account": "2", "amount": "9223372036854775807" });

    assert_eq!(member("GET /v1/cutoffs/latest", Value::Null).0, 404);
    assert_eq!(member("POST /v1/changes", funding.clone()).0, 403);
    assert_eq!(operator("POST /v1/changes", funding).1["outcome"], "done");
    assert_eq!(
        operator("POST /v1/changes", json!({ "id": id, "action": "block", "account": "2" })).0,
        409
    );
    assert_eq!(operator("POST /v1/cutoffs", json!({ "id": id })).0, 409);
    let ambiguous = json!({ "id": id, "action": "suspend", "member": 8, "account": "2" });
    assert_eq!(operator("POST /v1/changes", ambiguous).1["reason"], "unexpected_field");

    let (_, whole) = operator("POST /v1/cutoffs", Value::Null);
    assert_eq!([&whole["issuer"], &whole["total"]], ["-9223372036854775907", "0"]);
    let (_, own) = member("GET /v1/cutoffs/1", Value::Null);
    let position = json!({
        "member": 8, "balance": "9223372036854775807", "opening_balance": "0", "previous_balance": "0",
        "held": "0", "net": "0", "debits": "0", "credits": "0", "debit_count": 0, "credit_count": 0,
        "issued": "9223372036854775807",
    });
    assert_eq!((&own["positions"], &own["issuer"]), (&json!([position]), &Value::Null));
    assert_eq!(
        [member("POST /v1/cutoffs", Value::Null).0, member("GET /v1/audit", Value::Null).0],
        [403; 2]
    );
    let (_, page) = operator("GET /v1/audit?after=1&limit=1", Value::Null);
    assert_eq!([&page["entries"][0]["number"], &page["next"]], ["2", "2"]);
}

#[test]
fn an_operators_transfers_and_backups_are_logged_with_the_operators_name() {
    let dir = two_banks();
    let run = |words: &str| dir.succeed(&format!("{words} --cluster lab.json"));
    let is_logged = |words: &[&str]| {
        dir.cluster().data_nodes().any(|node| {
            let log = std::fs::read_to_string(dir.lab().log_file(&node.name)).unwrap();
            log.lines().any(|line| words.iter().all(|word| line.contains(word)))
        })
    };
    run("certs issue --operator alice");
    let id = "0c0ffee0-0000-4000-8000-000000000003";
    run(&format!("transfer --debit 1 --credit 2 --amount 77 --id {id} --as alice --timeout 60"));
    until(|| is_logged(&["act=\"transfer\"", "operator=alice", id, "debit=1", "amount=77"]));
    run("backup take --to backups --as alice");
    until(|| is_logged(&["act=\"backup\"", "operator=alice"]));
}

#[test]
fn an_opening_over_http_for_a_member_that_nobody_knows_is_refused() {
    let dir = two_banks();
    dir.succeed(&format!("{CUTOFF} --cluster lab.json --timeout 60"));
    let opening =
        json!({ "account": "5", "member": 888, "opening_balance": "0", "overdraft_limit": "0" });
    let body = json!({ "accounts": [opening] });
    let answer = https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/accounts", &body);
    let (status, refusal) = answer.unwrap();
    assert_eq!((status, &refusal["reason"]), (409, &json!("unknown_member")), "{refusal}");
    for new_members in [true, false] {
        let body = json!({ "accounts": [opening], "new_members": new_members });
        let answer = https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/accounts", &body);
        assert_eq!(answer.unwrap().0, 200);
    }
}
