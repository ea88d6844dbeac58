//! Tests transfers and balance reads by a bank that uses only HTTP and JSON.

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
