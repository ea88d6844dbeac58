//! Plants a breach of each promise about payments in a true history, and expects it to be named.
//!
//! The histories are JSON lines, so that format is tested too. Account 1 of member 7 has 100 and a limit
//! of 20, and pays account 2 of member 8. Fees go to account 3.

use meridian_checker::Promise::{
    self, Answers, Feeds, Lookups, P2, P3, P4, P5, P6, P8, P9, P10, P11, P12, P13, P14, P15,
};
use meridian_checker::{Event, Verdict, read_lines, write_line};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::scenario::{events, judge};

const ID: Uuid = Uuid::from_u128(1);
const REFERENCE: &str = "INV \"7\"";
// The places of the lines in `life`.
const HOLD: usize = 0;
const HOLD_IN_FEED: usize = 1;
const POST: usize = 2;
const POST_IN_FEED: usize = 3;
const RETURN: usize = 4;
/// The recorder's time, in nanoseconds, long after everything else.
const END: u64 = 9_000_000_000;

fn step(caller: u16, sent: u64, call: Value, mut answer: Value) -> Value {
    if !answer.is_null() {
        answer["at"] = json!(sent + 5);
    }
    json!({ "event": "step", "caller": caller, "site": "a", "id": ID, "call": call, "sent": sent, "answer": answer })
}

fn told(step: u8, amount: &str, outcome: &str, time: u64) -> Value {
    json!({ "told": "decided", "step": step, "amount": amount, "outcome": outcome, "time_unix_ms": time, "replayed": false })
}

fn give_back(sent: u64, number: u8, return_id: u128, amount: &str) -> Value {
    let call = json!({ "return": { "return_id": Uuid::from_u128(return_id), "amount": amount } });
    step(8, sent, call, told(number, amount, "settled", 700))
}

fn page(member: u16, at: u64, notices: Value, postings: Value) -> Value {
    json!({ "event": "page", "member": member, "number": at, "at": at, "complete_through": "0", "last": false, "notices": notices, "postings": postings })
}

fn feed_ends(member: u16) -> Value {
    let mut end = page(member, 999, json!([]), json!([]));
    (end["at"], end["last"]) = (json!(END), json!(true));
    end
}

fn posting([account, other]: [&str; 2], amount: &str, balance: &str, leg: u8) -> Value {
    let detail = json!({ "step": 1, "leg": leg, "reference": REFERENCE });
    json!({ "transfer": ID, "account": account, "counterparty": other, "amount": amount, "balance": balance, "cutoff": "1", "time_unix_ms": 600, "detail": detail })
}

fn held_notice(account: &str, total: &str) -> Value {
    let (first, event) =
        (json!({ "credit": "2", "amount": "60" }), json!({ "held": { "expires_unix_ms": 1500 } }));
    json!([{ "transfer": ID, "account": account, "debit": "1", "first": first, "total": total, "reference": REFERENCE, "event": event, "cutoff": "1", "time_unix_ms": 500 }])
}

/// 60 is held for a second from the time 500, and posted at 600. Then 40 of it is returned.
fn life() -> Vec<Value> {
    let terms = json!({ "debit": "1", "legs": [{ "credit": "2", "amount": "60" }], "reference": REFERENCE, "hold_seconds": 1 });
    let mut held = told(0, "60", "held", 500);
    held["expires_unix_ms"] = json!(1500);
    vec![
        step(7, 10, json!({ "begin": terms }), held),
        page(8, 20, held_notice("2", "60"), json!([])),
        step(8, 30, json!({ "post": {} }), told(1, "60", "settled", 600)),
        page(8, 40, json!([]), json!([posting(["2", "1"], "60", "60", 0)])),
        give_back(50, 2, 1, "40"),
    ]
}

/// Adds a fee of 5, and the whole of the payer's feed, in place of the return.
fn with_fee(lines: &mut Vec<Value>) {
    lines[HOLD]["call"]["begin"]["legs"]
        .as_array_mut()
        .unwrap()
        .push(json!({ "credit": "3", "amount": "5" }));
    lines[HOLD_IN_FEED]["notices"] = held_notice("2", "65");
    let postings = [
        posting(["1", "2"], "-60", "40", 0),
        posting(["1", "3"], "-5", "35", 1),
        posting(["3", "1"], "5", "1000005", 1),
    ];
    lines[RETURN] = page(7, 40, held_notice("1", "65"), json!(postings));
    lines.push(feed_ends(7));
}

/// Judges `life` after `plant` has been at it, together with the plain events of `scenario`.
#[track_caller]
fn breaks(promises: &[Promise], scenario: &str, plant: impl FnOnce(&mut Vec<Value>)) -> Verdict {
    let mut lines = life();
    plant(&mut lines);
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    let read = |text: &[u8]| read_lines(text).collect::<Result<Vec<Event>, _>>().unwrap();
    let (steps, mut written) = (read(text.as_bytes()), Vec::new());
    steps.iter().for_each(|event| write_line(event, &mut written).unwrap());
    assert_eq!(read(&written), steps);
    let all = [events(scenario), steps].concat();
    for verdict in [judge(&all), judge(all.iter().rev())] {
        assert!(verdict.broken.keys().eq(promises), "expected {promises:?}\n{verdict}");
    }
    judge(&all)
}

#[test]
fn true_histories_pass_and_are_counted() {
    let checked = breaks(&[], "70-80 op@a read 1 => 80 \n 70-80 op@a read 2 => 20", |_| {}).checked;
    assert_eq!(
        [checked.steps, checked.holds_posted, checked.returns, checked.references],
        [3, 1, 1, 2]
    );
    assert_eq!(checked.accounts_reconciled, 2);
    assert_eq!(breaks(&[], "", with_fee).checked.linked, 1);
}

#[test]
fn a_step_that_was_never_answered_may_have_happened_or_not() {
    for (balance, broken) in [(100, None), (40, None), (80, None), (99, Some(P4))] {
        breaks(broken.as_slice(), &format!("70-80 op@a read 1 => {balance}"), |lines| {
            lines.retain(|line| line["event"] == "step");
            lines.iter_mut().for_each(|line| line["answer"] = Value::Null);
        });
    }
}

#[test]
fn a_plain_transfer_can_be_returned_but_cannot_share_the_id_of_a_hold() {
    let plain = "10-15 7@a t1 1>2 60 => settled time 500";
    breaks(&[], plain, |lines| _ = lines.drain(..RETURN));
    breaks(&[P11], plain, |lines| *lines = vec![give_back(50, 2, 1, "61")]);
    breaks(&[P2], plain, |_| {});
    breaks(&[], "20-25 7@a t1 1>2 60 => conflict", |_| {});
}

#[test]
fn p3_and_p6_held_funds_count_as_spent_until_their_hold_ends() {
    let held = |lines: &mut Vec<Value>| lines.truncate(POST);
    breaks(&[], "60-70 7@a t2 1>3 61 => no-funds time 900", held);
    breaks(&[P6], "60-70 7@a t2 1>3 60 => no-funds time 900", held);
    breaks(&[P3], "60-70 7@a t2 1>3 61 => settled time 550", |lines| {
        lines.truncate(POST);
        lines.push(step(8, 80, json!({ "void": {} }), told(1, "60", "voided", 600)));
    });
    breaks(&[P6], "60-70 7@a t2 1>3 120 => no-funds time 900", |lines| {
        lines.truncate(POST);
        lines.push(step(8, 30, json!({ "void": {} }), told(1, "60", "voided", 600)));
    });
}

#[test]
fn p5_both_sites_decide_steps_in_a_cut() {
    breaks(&[P5], "1 cut", |lines| lines[POST]["site"] = json!("b"));
}

#[test]
fn p8_a_step_has_two_times_or_precedes_the_step_before_it() {
    breaks(&[P8], "", |lines| lines[POST_IN_FEED]["postings"][0]["time_unix_ms"] = json!(601));
    breaks(&[P8], "", |lines| lines[HOLD_IN_FEED]["notices"][0]["time_unix_ms"] = json!(501));
    breaks(&[P8], "", |lines| lines[RETURN]["answer"]["time_unix_ms"] = json!(599));
}

#[test]
fn p9_a_reference_is_changed_or_lost() {
    breaks(&[P9], "", |lines| lines[HOLD_IN_FEED]["notices"][0]["reference"] = json!("INV 7"));
    breaks(&[P9], "", |lines| {
        lines[POST_IN_FEED]["postings"][0]["detail"]["reference"] = Value::Null
    });
}

#[test]
fn p10_a_hold_ends_twice_late_early_short_of_funds_or_for_too_much() {
    breaks(&[P10], "", |lines| {
        lines.push(step(8, 30, json!({ "void": {} }), told(1, "60", "voided", 600)))
    });
    let mut no_funds = told(1, "60", "", 600);
    no_funds["outcome"] = json!({ "declined": "insufficient_funds" });
    for (amount, answer, broken) in [
        ("60", told(1, "60", "settled", 1499), None),
        ("60", told(1, "60", "settled", 1500), Some(P10)),
        ("60", told(1, "60", "expired", 1500), None),
        ("60", told(1, "60", "expired", 1499), Some(P10)),
        ("59", told(1, "59", "settled", 600), None),
        ("61", told(1, "61", "settled", 600), Some(P10)),
        ("60", no_funds, Some(P10)),
    ] {
        breaks(broken.as_slice(), "", |lines| {
            lines.truncate(POST);
            lines.push(step(8, 30, json!({ "post": { "amount": amount } }), answer));
        });
    }
}

#[test]
fn p10_a_hold_never_ends_although_the_ledgers_time_has_passed_it() {
    for (time, broken) in [(1499, None), (1500, Some(P10))] {
        breaks(
            broken.as_slice(),
            &format!("60-70 8@a t2 2>1 9 => no-funds time {time}"),
            |lines| {
                lines.truncate(POST);
                lines.extend([page(7, 20, held_notice("1", "60"), json!([])), feed_ends(7)]);
            },
        );
    }
}

#[test]
fn p11_returns_add_up_to_too_much_or_one_is_made_twice() {
    breaks(&[], "", |lines| lines.push(give_back(60, 3, 2, "20")));
    breaks(&[P11], "", |lines| lines.push(give_back(60, 3, 2, "21")));
    breaks(&[P11], "", |lines| lines.push(give_back(60, 3, 1, "20")));
    breaks(&[P11], "", |lines| lines.push(give_back(50, 2, 2, "20")));
}

#[test]
fn p12_a_linked_leg_is_missing_in_another_cutoff_or_left_out_of_a_post() {
    breaks(&[P12], "", |lines| {
        with_fee(lines);
        lines[RETURN]["postings"].as_array_mut().unwrap().truncate(1);
    });
    breaks(&[P12], "", |lines| {
        with_fee(lines);
        (1..3).for_each(|place| lines[RETURN]["postings"][place]["cutoff"] = json!("2"));
    });
    breaks(&[P12], "", |lines| {
        with_fee(lines);
        lines.truncate(POST);
        lines.push(step(
            8,
            30,
            json!({ "post": { "amount": "59" } }),
            told(1, "59", "settled", 600),
        ));
    });
}

#[test]
fn p13_a_hold_or_a_post_succeeds_at_its_deadline() {
    for (deadline, broken) in [(500, Some(P13)), (600, Some(P13)), (601, None)] {
        breaks(broken.as_slice(), "", |lines| {
            lines[HOLD]["call"]["begin"]["deadline_unix_ms"] = json!(deadline);
            lines[HOLD]["answer"]["expires_unix_ms"] = json!(deadline);
            lines.remove(HOLD_IN_FEED);
        });
    }
}

#[test]
fn the_payer_posts_or_a_known_hold_is_said_to_be_unknown() {
    breaks(&[Answers], "", |lines| {
        let mut by_payer = lines[POST].clone();
        (by_payer["caller"], by_payer["answer"]["replayed"]) = (json!(7), json!(true));
        lines.push(by_payer);
    });
    let unknown = json!({ "told": "invalid", "reason": "unknown_transfer" });
    breaks(&[], "", |lines| lines.push(step(8, 12, json!({ "post": {} }), unknown.clone())));
    breaks(&[Answers], "", |lines| lines.push(step(8, 16, json!({ "post": {} }), unknown)));
}

#[test]
fn a_notice_is_missing_or_shown_twice() {
    breaks(&[Feeds], "", |lines| lines.push(page(8, 21, held_notice("2", "60"), json!([]))));
    breaks(&[Feeds], "", |lines| {
        lines.truncate(HOLD_IN_FEED);
        lines.push(feed_ends(8));
    });
}

#[test]
fn a_hold_explains_an_overflow_only_from_rules_5() {
    let mut hold = life().swap_remove(HOLD);
    hold["call"]["begin"]["legs"][0]["credit"] = json!("90");
    let mut history = events(
        "account 90 of 8 has 9223372036854775747 limit 0
         20-25 7@a t2 1>90 5 => overflow time 600",
    );
    history.extend(read_lines(hold.to_string().as_bytes()).map(Result::unwrap));
    for (switched_at, violations) in [(0, 0), (22, 0), (30, 1)] {
        let mut checker = meridian_checker::Checker::default();
        checker.had_rules_before_5_until(meridian_checker::Time(switched_at));
        history.iter().for_each(|event| checker.record(event));
        let verdict = checker.verdict();
        assert_eq!(verdict.violations(), violations, "{verdict:?}");
    }
}

#[test]
fn a_lookup_shows_the_parties_the_true_steps_that_were_known() {
    let look_up = |promises: &[Promise], plant: fn(&mut Value)| {
        breaks(promises, "", |lines| {
            let mut steps = json!([lines[HOLD]["answer"], lines[POST]["answer"]]);
            for step in steps.as_array_mut().unwrap() {
                step.as_object_mut().unwrap().remove("at");
            }
            let terms = &lines[HOLD]["call"];
            let mut lookup = json!({ "event": "step_lookup", "caller": 7, "id": ID, "sent": 41, "at": 45, "terms": terms, "steps": steps });
            plant(&mut lookup);
            lines.push(lookup);
        });
    };
    look_up(&[], |_| {});
    look_up(&[], |it| it["caller"] = json!(8));
    look_up(&[Lookups], |it| it["caller"] = json!(9));
    look_up(&[Lookups], |it| it["terms"]["begin"]["reference"] = json!("INV 8"));
    look_up(&[Lookups], |it| it["steps"][1]["amount"] = json!("59"));
    look_up(&[Lookups], |it| it["steps"][1]["time_unix_ms"] = json!(601));
    look_up(&[Lookups], |it| it["steps"].as_array_mut().unwrap().truncate(1));
    look_up(&[Lookups], |it| (it["sent"], it["at"]) = (json!(21), json!(25)));
    look_up(&[P2], |it| it["id"] = json!(Uuid::from_u128(2)));
}

#[test]
fn p14_p15_a_hold_counts_until_it_ends_and_its_post_heeds_no_cap_and_no_stop() {
    let capped =
        |cap: u64, more: &str| format!("whole ledger\n1-5 op o1 cap 7 {cap} => done\n{more}");
    let post_40 = |lines: &mut Vec<Value>| {
        lines[POST] =
            step(8, 30, json!({ "post": { "amount": "40" } }), told(1, "40", "settled", 600));
        lines.truncate(POST_IN_FEED);
    };
    breaks(&[], &capped(60, "20-25 op o2 cap 7 0 => done\n20-25 op o3 stop 7 => done"), |_| {});
    breaks(&[P14], &capped(59, ""), |_| {});
    breaks(&[P14], &capped(60, "20-25 7@a t2 3>2 1 => settled time 500"), post_40);
    breaks(&[], &capped(60, "40-45 7@a t2 3>2 20 => settled time 600"), post_40);
    breaks(&[P14], &capped(60, "40-45 7@a t2 3>2 21 => settled time 600"), post_40);
    breaks(&[P14], &capped(60, "40-45 7@a t2 3>2 20 => over-cap time 600"), post_40);
    breaks(&[P15], "1-5 op o1 stop 7 => done", |_| {});
    breaks(&[P15], "1-5 op o1 stop 8 => done", |_| {});
}
