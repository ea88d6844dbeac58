//! Tests that `meridian settlement` reports a cut-off's nets, and books each exactly once.

use std::fs;

use serde_json::Value;

use crate::harness::TestDir;

const BOOK: &str = "settlement book 1 --directory banks.csv";

/// In cut-off 1, member 7 owes 500, of which 8 gets 300 and 9 gets 200. Member 9's lies in account 4, and
/// not in its settlement account. Member 10 has paid nothing, and has no row.
fn a_day() -> TestDir {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n\
        1,7,0,900\n2,8,0,0\n3,9,0,0\n4,9,0,0\n5,10,0,0\n6,7,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    write_directory(&dir, "7,ALFADEFF,,1");
    dir.succeed("lab up --dir . --accounts accounts.csv");
    for (debit, credit, amount) in [(1, 2, 400), (1, 4, 200), (2, 1, 100)] {
        yes(&dir, &format!("transfer --debit {debit} --credit {credit} --amount {amount}"));
    }
    // An operator's transfers are audited, so these put the cut-off on the audit log's third page.
    let rows = (0..2_100).map(|it| format!("{},5,2,1\n", uuid::Uuid::from_u128(1 + it)));
    fs::write(
        dir.path().join("declined.csv"),
        format!("id,debit,credit,amount\n{}", String::from_iter(rows)),
    )
    .unwrap();
    dir.spawn(&in_lab("batch declined.csv")).finish();
    assert_eq!(yes(&dir, "audit --after 2100 --limit 1")["next"], "2101");
    yes(&dir, "cutoff take");
    dir
}

fn write_directory(dir: &TestDir, first_row: &str) {
    let rows = format!("member,agent,iban,account\n{first_row}\n8,=B,,2\n9,C,DE02,4\n9,C,,3\n");
    fs::write(dir.path().join("banks.csv"), rows).unwrap();
}

fn in_lab(words: &str) -> String {
    format!("{words} --cluster lab.json --timeout 60")
}

fn yes(dir: &TestDir, words: &str) -> Value {
    dir.succeed(&in_lab(words))
}

/// The exit status, and each member's `booked`.
fn booked((status, report): (Option<i32>, Value)) -> (i32, String) {
    let members = report["members"].as_array().unwrap_or_else(|| panic!("{report}"));
    let words = Vec::from_iter(members.iter().map(|it| it["booked"].as_str().unwrap()));
    (status.unwrap(), words.join(" "))
}

#[test]
fn each_net_is_booked_once_despite_rivals_a_kill_a_refusal_and_an_edited_directory() {
    let dir = a_day();
    let run = |words: &str| booked(dir.spawn(&in_lab(words)).finish());
    let balances = || [1, 2, 3, 6].map(|it| yes(&dir, &format!("balance {it}"))["balance"].clone());

    dir.refuse(&in_lab("settlement book 2 --directory banks.csv"), "there is no cut-off 2");
    dir.refuse(&in_lab(&format!("{BOOK} --except 77")), "has no member 77");
    dir.refuse(&in_lab(&format!("{BOOK} --member 7")), "leave out --member");
    for (row, cause) in
        [("7,A,DE01,1", "no settlement account for member 7"), ("7,A,,5", "account 5")]
    {
        write_directory(&dir, row);
        dir.refuse(&in_lab(BOOK), cause);
    }
    write_directory(&dir, "7,ALFADEFF,,1");
    assert_eq!(balances(), ["-500", "300", "0", "0"]);

    let mut rivals =
        Vec::from_iter((0..4).map(|_| dir.spawn(&in_lab(&format!("{BOOK} --except 8")))));
    let first = booked(rivals.remove(0).finish());
    drop(rivals);
    assert_eq!(first, (1, "yes refused yes".into()));
    assert_eq!(balances(), ["0", "300", "0", "0"]);

    write_directory(&dir, "7,ALFADEFF,,6");
    let mut report = std::process::Command::new(env!("CARGO_BIN_EXE_meridian"));
    report.args(in_lab("settlement report 1 --directory banks.csv --csv").split(' '));
    assert_eq!(
        String::from_utf8(report.current_dir(dir.path()).output().unwrap().stdout).unwrap(),
        "cutoff,member,agent,account,debits,credits,net,direction,booked\n\
         1,7,ALFADEFFXXX,1,600,100,-500,pay,yes\n\
         1,8,\"'=B\",2,100,400,300,receive,no\n\
         1,9,C,3,0,200,200,receive,refused\n\
         1,10,,,0,0,0,none,yes\n"
    );

    // A member that has learnt its booking's ID cannot keep its net by using that ID up.
    let report = yes(&dir, "settlement report 1 --directory banks.csv");
    let id = report["members"][1]["id"].as_str().unwrap();
    let words = format!("transfer --member 8 --debit 2 --credit 999 --amount 1 --id {id}");
    assert_eq!(dir.spawn(&in_lab(&words)).finish().1["outcome"], "declined");

    yes(&dir, "accounts set-limit 3 --limit 1000");
    for name in ["alice", "bob"] {
        dir.succeed(&format!("certs issue --operator {name} --cluster lab.json"));
    }
    yes(&dir, "approvals on");
    assert_eq!(run(&format!("{BOOK} --only 7,8 --as alice")), (1, "yes no".into()));
    let proposal = yes(&dir, &format!("{BOOK} --propose --as alice"));
    assert_eq!(proposal["count"], 2, "{proposal}");
    yes(&dir, &format!("approvals approve {} --as bob", proposal["proposal"].as_str().unwrap()));
    for _ in 0..2 {
        assert_eq!(run(&format!("{BOOK} --as alice")), (0, "yes yes yes yes".into()));
        assert_eq!(balances(), ["0", "0", "-200", "0"]);
    }
}
