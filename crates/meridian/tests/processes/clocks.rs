//! Nodes that start before their clocks are synchronized, and how operators learn of such a wait.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Running, https, https_once, member, until};
use crate::recovery::{ask, lab, pay, start_lab};

#[test]
fn holds_and_deadlines_wait_for_a_synchronized_clock_and_plain_transfers_do_not() {
    let dir = start_lab(1);
    let (cluster, synchronized) = (dir.cluster(), dir.path().join("synchronized"));
    lab(&dir, &["kill all"]);
    let mut start = dir.command("lab up --dir .");
    start.env(server::SYNCHRONIZED_VARIABLE, &synchronized);
    assert_eq!(Running(start.spawn().unwrap()).finish().0, Some(0));

    let payment = |number: u8, term: &str, value: Value| {
        let id = format!("00000000-0000-4000-8000-00000000000{number}");
        json!({"id": id, "debit": "1", "credit": "2", "amount": "5", term: value})
    };
    let payments = [
        (payment(2, "hold_seconds", 600.into()), "held"),
        (payment(3, "deadline", "2099-01-01T00:00:00Z".into()), "settled"),
    ];
    let is_awaited = || ask(&dir, "status")["waiting_for"].to_string().contains("synchronized");
    assert_eq!(pay(&dir, 1, [1, 2], 5)["outcome"], "settled");
    until(is_awaited);
    for (payment, _) in &payments {
        until(|| {
            let body = payment.to_string();
            let (status, answer) =
                https_once(&cluster, member(7), "a1", "POST /v1/transfers", &body).unwrap();
            assert_eq!(status, 503, "{answer}");
            answer.contains("clocks_in_doubt")
        });
    }

    fs::write(synchronized, "").unwrap();
    for (payment, outcome) in &payments {
        let (_, answer) = https(&cluster, member(7), "a1", "POST /v1/transfers", payment).unwrap();
        assert_eq!(answer["outcome"], *outcome, "{answer}");
    }
    until(|| !is_awaited());
}

/// The same lines tell of a wait for the clocks, which an approved act's own answer does not show.
#[test]
fn an_act_that_gets_no_answer_says_what_the_ledger_waits_for() {
    let dir = start_lab(1);
    lab(&dir, &["kill witness", "kill b"]);
    let act = "accounts block 1 --cluster lab.json";
    until(|| {
        let said = dir.command(act).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("The ledger is waiting for")
    });
}
