//! Tests transfers and balance reads by a bank that uses HTTP and JSON, or the command line.

use std::fs;

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https};

const ACCOUNTS: &str = "\
account,member,opening_balance,overdraft_limit
18446744073709551615,60000,0,0
12,7,250,1000
";

#[test]
fn a_transfer_settles_once_at_one_site_is_read_at_the_other_and_outlives_the_lab() {
    let dir = TestDir::new();
    fs::write(dir.path().join("accounts.csv"), ACCOUNTS).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let cluster = dir.cluster();
    let [payer, payee] = [7, 60_000].map(|number| Caller::Member(number.try_into().unwrap()));
    let pay = |caller, node, id: u8, amount: &str| {
        let id = format!("975835de-1c97-46ce-8000-0a00000000{id:02}");
        let body =
            json!({ "id": id, "debit": "12", "credit": "18446744073709551615", "amount": amount });
        let (status, answer) = https(&cluster, caller, node, "POST /v1/transfers", &body).unwrap();
        (status, answer["outcome"].as_str().unwrap().to_owned(), answer["replayed"] == true)
    };
    let balances = |node| {
        [(payer, 12), (payee, u64::MAX)].map(|(caller, account)| {
            let request = format!("GET /v1/accounts/{account}");
            https(&cluster, caller, node, &request, &Value::Null).unwrap().1["balance"].clone()
        })
    };

    assert_eq!(pay(payer, "a1", 1, "500").1, "settled");
    assert_eq!(balances("b2"), ["-250", "500"]);
    assert_eq!(pay(payer, "b3", 1, "500"), (200, "settled".into(), true));
    assert_eq!(pay(payer, "b1", 1, "501"), (409, "conflict".into(), false));
    assert_eq!(pay(payer, "b1", 2, "751").1, "declined");
    assert_eq!(pay(payee, "a2", 3, "1"), (403, "forbidden".into(), false));

    // The test still uses the old cluster file, so this also shows that the addresses survive a
    // restart.
    dir.succeed("lab down --dir .");
    dir.succeed("lab up --dir . --accounts accounts.csv");
    assert_eq!(pay(payer, "a3", 1, "500"), (200, "settled".into(), true));
    assert_eq!(pay(payer, "a3", 2, "751"), (200, "declined".into(), true));
    assert_eq!(balances("a2"), ["-250", "500"]);
}

#[test]
fn ordered_batches_keep_their_order_near_overflow_and_when_sent_to_both_sites_at_once() {
    let dir = TestDir::new();
    let header = "account,member,opening_balance,overdraft_limit";
    let accounts = format!("{header}\n1,7,1000,0\n2,8,{},0\n3,8,0,0\n4,7,2001,0\n", i64::MAX - 100);
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let (cluster, bank) = (dir.cluster(), Caller::Member(7.try_into().unwrap()));
    let id = |number: usize| format!("975835de-1c97-46ce-8000-{number:012}");
    let gist = |report: &Value| -> Vec<String> {
        let gist = |it: &Value| it["reason"].as_str().or(it["outcome"].as_str()).unwrap().into();
        report["results"].as_array().unwrap().iter().map(gist).collect()
    };

    let (transfers, expected): (Vec<_>, Vec<_>) = [
        (1, "1", "2", "60", "settled"),
        (2, "1", "2", "50", "overflow"),
        (3, "3", "4", "1", "forbidden"),
        (4, "1", "2", "0", "invalid_amount"),
        (5, "1", "2", "30", "settled"),
        (5, "1", "3", "30", "id_already_used"),
        (6, "1", "3", "900", "settled"),
        (7, "1", "3", "11", "insufficient_funds"),
        (8, "1", "2", "10", "settled"),
    ]
    .map(|(number, debit, credit, amount, expected)| {
        (json!({ "id": id(number), "debit": debit, "credit": credit, "amount": amount }), expected)
    })
    .into_iter()
    .unzip();
    let body = json!({ "transfers": transfers, "ordered": true });
    let send = |node| loop {
        let (_, answer) = https(&cluster, bank, node, "POST /v1/transfers/batch", &body).unwrap();
        if answer["results"].as_array().unwrap().iter().all(|it| it["outcome"] != "retry") {
            break assert_eq!(gist(&answer), expected);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| send("a1"));
        send("b2");
    });

    // The funds cover the first 1,000 rows, and then only the last, which is smaller.
    let row = |number: usize| {
        format!("{},4,3,{}\n", id(100 + number), if number < 1_499 { 2 } else { 1 })
    };
    let rows: String = (0..1_500).map(row).collect();
    fs::write(dir.path().join("payroll.csv"), format!("id,debit,credit,amount\n{rows}")).unwrap();
    let expected = [&["settled"; 1_000][..], &["insufficient_funds"; 499], &["settled"]].concat();
    let copies = [(); 2].map(|()| dir.spawn("batch payroll.csv --ordered --cluster lab.json"));
    for (status, report) in copies.map(|copy| copy.finish()) {
        assert_eq!(status, Some(1));
        assert_eq!(gist(&report), expected);
    }

    fs::write(dir.path().join("bad.csv"), format!("id,debit,credit,amount\n{},4,3,x", id(9)))
        .unwrap();
    dir.refuse("batch bad.csv --cluster lab.json", "line 2");
}

#[test]
fn an_ordered_batch_that_passes_money_on_takes_few_epochs_and_skips_a_foreign_account() {
    let dir = TestDir::new();
    let own: String = (2..=300).map(|account| format!("{account},7,0,0\n")).collect();
    let accounts =
        format!("account,member,opening_balance,overdraft_limit\n1,7,50,0\n{own}999,8,9,0\n");
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let (cluster, bank) = (dir.cluster(), Caller::Member(7.try_into().unwrap()));
    let row = |number: usize, debit: usize, credit: usize| {
        let id = format!("975835de-1c97-46ce-8000-{number:012}");
        json!({ "id": id, "debit": debit.to_string(), "credit": credit.to_string(), "amount": "50" })
    };
    let mut transfers = Vec::from_iter((1..300).map(|from| row(from, from, from + 1)));
    transfers.insert(200, row(999, 999, 1));
    let body = json!({ "transfers": transfers, "ordered": true });
    let send = |node| loop {
        let (_, answer) = https(&cluster, bank, node, "POST /v1/transfers/batch", &body).unwrap();
        let results = answer["results"].as_array().unwrap().clone();
        if results.iter().all(|it| it["outcome"] != "retry") {
            break results;
        }
    };
    for node in ["b1", "a2"] {
        let mut results = send(node);
        assert_eq!(results.remove(200)["outcome"], "forbidden");
        assert!(results.iter().all(|it| it["outcome"] == "settled"), "{results:?}");
        assert!(results[0]["time"].is_string(), "{}", results[0]);
        // One after another, every transfer would have a time of its own.
        let times = results.chunk_by(|one, next| one["time"] == next["time"]).count();
        assert!(times < 30, "{times} settlement times");
    }
    assert_eq!(dir.succeed("balance 300 --cluster lab.json")["balance"], "50");
}

#[test]
fn a_member_needs_only_its_three_files_and_a_mistyped_owner_opens_nothing() {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n1,7,1000,0\n2,8,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let nodes = Vec::from_iter(dir.cluster().data_nodes().map(|node| node.api.clone())).join(" ");
    let files = "--ca ca.pem --cert members/7.pem --key members/7.key --to bank.json";
    dir.refuse(&format!("connect {files} {}", nodes.split_once(' ').unwrap().1), "node a1");
    dir.succeed(&format!("connect {files} {nodes}"));
    dir.refuse(&format!("connect {files} {nodes}"), "already exists");
    dir.succeed("transfer --debit 1 --credit 2 --amount 5 --cluster bank.json --timeout 60");
    assert_eq!(dir.succeed("balance 1 --cluster bank.json --timeout 60")["balance"], "995");
    let (_, foreign) = dir.spawn("balance 2 --cluster bank.json --timeout 60").finish();
    assert_eq!(foreign["reason"], "forbidden");

    // A lab has certificates for members 1 to 140.
    let open = |words| format!("accounts open {words} --owner 888 --cluster lab.json --timeout 60");
    dir.refuse(&open("78"), "unknown member 888");
    assert_eq!(dir.succeed(&open("78 --new-member"))["opened"], 1);
    dir.succeed("cutoff take --cluster lab.json --timeout 60");
    dir.succeed(&open("79"));
}
