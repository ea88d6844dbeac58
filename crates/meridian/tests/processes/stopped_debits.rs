//! Tests what the house does when a bank defaults (P15).

use std::sync::Mutex;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use serde_json::{Value, json};
use uuid::Uuid;

use crate::backups::three_banks;
use crate::harness::{TestDir, https, member, until};
use crate::recovery::ask;
use crate::successors::{lose, yes};

/// Returns the reason of the answer, or else its outcome.
pub fn result(answer: &Value) -> String {
    answer["reason"].as_str().or(answer["outcome"].as_str()).unwrap().into()
}

fn pay(dir: &TestDir, payer: u64, [debit, credit]: [&str; 2]) -> String {
    let body = json!({ "id": Uuid::new_v4(), "debit": debit, "credit": credit, "amount": "1" });
    result(&https(&dir.cluster(), member(payer), "b1", "POST /v1/transfers", &body).unwrap().1)
}

#[test]
fn a_bank_in_default_is_funded_while_it_keeps_trying_to_pay_and_no_money_leaves_it() {
    const STOPPED: u8 = 1;
    const ENDED: u8 = 3;
    let (dir, hold) = (three_banks(), Uuid::new_v4());
    let run = |words: &str| yes(&dir, &format!("{words} --timeout 60"));
    run("accounts fund 1 --amount 1000000");
    run(&format!("transfer --debit 1 --credit 2 --amount 40 --hold 600 --id {hold} --member 7"));

    // Each answer is kept with the phase before its request, and the one after it.
    let (phase, answers) = (AtomicU8::new(0), Mutex::new(Vec::new()));
    let count = |wanted: &dyn Fn([u8; 2], &str) -> bool| {
        let answers = answers.lock().unwrap();
        answers.iter().filter(|it: &&([u8; 2], String)| wanted(it.0, &it.1)).count()
    };
    thread::scope(|scope| {
        let house = scope.spawn(|| {
            until(|| count(&|_, it| it == "settled") > 2);
            run("members stop-debits 7");
            phase.store(STOPPED, SeqCst);
            until(|| count(&|phases, _| phases == [STOPPED; 2]) > 2);
            run("accounts fund 1 --amount 500");
            run("accounts withdraw 1 --amount 200 --id 0c0ffee0-0000-4000-8000-000000000001");
            run(&format!("post {hold} --member 8"));
            assert_eq!(pay(&dir, 8, ["2", "1"]), "settled");
            let by_operator = ask(&dir, "transfer --debit 1 --credit 2 --amount 1 --timeout 60");
            assert_eq!(result(&by_operator), "debits_stopped");
            assert_eq!(run("position --member 7")["status"], "debits_stopped");
            phase.store(2, SeqCst);
            run("members resume-debits 7");
            until(|| count(&|[sent, _], it| sent == 2 && it == "settled") > 2);
            phase.store(ENDED, SeqCst);
        });
        while !house.is_finished() {
            let (sent, answer) = (phase.load(SeqCst), pay(&dir, 7, ["1", "3"]));
            answers.lock().unwrap().push(([sent, phase.load(SeqCst)], answer));
        }
    });
    assert_eq!(count(&|phases, it| phases == [STOPPED; 2] && it != "debits_stopped"), 0);

    let paid = count(&|_, it| it == "settled") as i64;
    let members = run("members list")["members"].take();
    let net_debits = [0, 1, 2].map(|place| members[place]["net_debit"].clone());
    assert_eq!(net_debits, [paid + 39 - 1_000_300, -39, -paid].map(|it| it.to_string()));
    assert_eq!(ask(&dir, "members list --member 7 --timeout 60")["reason"], "forbidden");
}

#[test]
fn a_mistyped_member_is_not_restricted_and_a_restore_keeps_a_restriction() {
    let dir = three_banks();
    for verb in ["suspend", "reinstate", "stop-debits", "resume-debits"] {
        dir.refuse(
            &format!("members {verb} 998 --timeout 60 --cluster lab.json"),
            "unknown member 998",
        );
    }
    yes(&dir, "members suspend 998 --new-member --timeout 60");
    yes(&dir, "members reinstate 998 --timeout 60");

    yes(&dir, "members stop-debits 7 --timeout 60");
    lose(&dir, true, || drop(yes(&dir, "members resume-debits 7 --timeout 60")));
    assert_eq!(pay(&dir, 7, ["1", "2"]), "debits_stopped");
    let log = yes(&dir, "audit --timeout 60")["entries"].take();
    let of_members = log.as_array().unwrap().iter().filter(|it| it["member"].is_u64());
    assert_eq!(
        json!(Vec::from_iter(of_members.map(|it| [&it["action"], &it["member"]]))),
        json!([["suspend", 998], ["reinstate", 998], ["stop_debits", 7]])
    );
}
