//! Tests the net debit cap (P14) on a real cluster.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::{fs, thread};

use serde_json::{Value, json};
use service::Caller;
use uuid::Uuid;

use crate::backups::three_banks;
use crate::harness::{Running, TestDir, https, https_once, member, until};
use crate::recovery::{ask, lab};
use crate::stopped_debits::result;
use crate::successors::{lose, yes};

const PAYERS: u64 = 12;

/// Each of member 7's accounts pays 10 to member 8 at the same time. Returns how many payments settled.
fn pay_from_all(dir: &TestDir) -> usize {
    let cluster = &dir.cluster();
    let pay = |debit: u64| {
        let body = json!({ "id": Uuid::new_v4(), "debit": debit.to_string(), "credit": "99", "amount": "10" });
        let node = format!("b{}", 1 + debit % 3);
        result(&https(cluster, member(7), &node, "POST /v1/transfers", &body).unwrap().1)
    };
    let mut results: Vec<_> = thread::scope(|scope| {
        let payers = Vec::from_iter((1..=PAYERS).map(|it| scope.spawn(move || pay(it))));
        payers.into_iter().map(|it| it.join().unwrap()).collect()
    });
    results.retain(|it| it != "cap_exceeded");
    assert!(results.iter().all(|it| it == "settled"), "{results:?}");
    results.len()
}

#[test]
fn a_cap_is_exact_across_partitions_through_the_loss_of_a_site_and_a_restore() {
    let dir = TestDir::new();
    let rows: String = (1..=PAYERS).map(|it| format!("{it},7,1000,0\n")).collect();
    let accounts = format!("account,member,opening_balance,overdraft_limit\n{rows}99,8,0,0\n");
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let run = |words: &str| yes(&dir, &format!("{words} --timeout 60"));

    run("members set-cap 7 --cap 175");
    assert_eq!(pay_from_all(&dir), 12);
    lab(&dir, &["kill a"]);
    assert_eq!(pay_from_all(&dir), 5);
    run("transfer --debit 99 --credit 1 --amount 26 --member 8");
    run("transfer --debit 2 --credit 3 --amount 500 --member 7");
    assert_eq!(pay_from_all(&dir), 3);
    run("accounts fund 5 --amount 20");
    lab(&dir, &["start a"]);
    until(|| ask(&dir, "status")["mode"] == "normal");

    lose(&dir, true, || drop(run("members clear-cap 7")));
    assert_eq!(pay_from_all(&dir), 2);
    assert_eq!(run("position 7")["headroom"], "1");
    yes(&dir, "verify --wait 60");
}

#[test]
fn the_bank_and_the_house_learn_of_low_headroom_and_no_other_member_does() {
    let dir = three_banks();
    let run = |words: &str| yes(&dir, &format!("{words} --timeout 60"));
    let change = |body| https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/changes", &body);
    for (cap, warn_below) in [("-1", "0"), ("9223372036854775808", "0"), ("1", "1.5")] {
        let body = json!({
            "id": Uuid::new_v4(), "action": "set_cap", "member": 7, "cap": cap, "warn_below": warn_below,
        });
        assert_eq!(change(body).unwrap().1["reason"], "invalid_amount");
    }
    run("members set-cap 7 --cap 50 --warn-below 20");

    let mut follow = Command::new(env!("CARGO_BIN_EXE_meridian"));
    follow.args("position --member 7 --follow --cluster lab.json".split(' '));
    let mut follow =
        Running(follow.current_dir(dir.path()).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(follow.0.stdout.take().unwrap()).lines();
    let mut next = || {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        json!([line["headroom"], line["low"]])
    };
    assert_eq!(next(), json!(["50", false]));
    run("transfer --debit 1 --credit 2 --amount 30 --member 7");
    run("transfer --debit 1 --credit 2 --amount 1 --hold 600 --member 7");
    assert_eq!(next(), json!(["19", true]));

    let scrape = |by| https_once(&dir.cluster(), by, "b2", "GET /metrics", "").unwrap().1;
    let gauges =
        ["meridian_member_headroom{member=\"7\"} 19\n", "meridian_member_low{member=\"7\"} 1\n"];
    until(|| {
        let metrics = scrape(Caller::Operator);
        gauges.iter().all(|it| metrics.contains(it))
    });
    assert!(!scrape(member(8)).contains("meridian_member_"));

    run("accounts fund 1 --amount 5");
    assert_eq!(next(), json!(["24", false]));
}

#[test]
fn confirmed_payments_keep_to_the_caps_while_a_site_is_lost() {
    let words =
        "drill site-loss --keep . --confirmed --caps --seconds 1 --rate 500 --accounts 1000";
    let report = TestDir::new().spawn(words).keeps_the_promises();
    assert!(report["verdict"]["checked"]["debits_under_caps"].as_u64() > Some(100), "{report:#}");
}
