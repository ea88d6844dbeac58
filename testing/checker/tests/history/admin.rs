//! Tests the checks of operators' changes and cut-offs. Each violation is paired with the most
//! similar legal history.

use model::{AdminAction, Cap, Change, Cutoff, CutoffNumber, Position, TransferId};
use meridian_checker::Promise::{Answers, Changes, Cutoffs, P2, P3, P4, P6};
use meridian_checker::{Event, AdminAnswer, AdminAttempt, AdminRequest, Time, read_lines, write_line};
use service::Caller;

use crate::scenario::{breaks, events, judge, number, passes};

pub fn event(words: &[&str]) -> Event {
    let (asked, told) = words.split_at(words.iter().position(|&word| word == "=>").unwrap());
    let (sent, answered) = asked[0].split_once('-').unwrap();
    let caller = if asked[1] == "op" { Caller::Operator } else { Caller::Member(number(asked[1])) };
    let answer = answer(&told[1..], caller).map(|answer| (Time(number(answered)), answer));
    Event::Admin(AdminAttempt { caller, request: request(&asked[2..]), sent: Time(number(sent)), answer }.into())
}

fn request(words: &[&str]) -> AdminRequest {
    let action = match *words {
        ["fetch", cutoff] => return AdminRequest::Fetch(cutoff.parse().ok().map(CutoffNumber)),
        [_, "cutoff"] => AdminAction::CutOff,
        [_, "block", account] => AdminAction::Change(Change::Block(number(account))),
        [_, "unblock", account] => AdminAction::Change(Change::Unblock(number(account))),
        [_, "close", account] => AdminAction::Change(Change::Close(number(account))),
        [_, "limit", account, limit] => AdminAction::Change(Change::SetLimit(number(account), number(limit))),
        [_, "fund", account, amount] => AdminAction::Change(Change::Fund(number(account), number(amount))),
        [_, "suspend", member] => AdminAction::Change(Change::Suspend(number(member))),
        [_, "reinstate", member] => AdminAction::Change(Change::Reinstate(number(member))),
        [_, "cap", member, limit] => AdminAction::Change(Change::SetCap(number(member), Cap { limit: number(limit), warn_below: number("1") })),
        [_, "uncap", member] => AdminAction::Change(Change::ClearCap(number(member))),
        [_, "stop", member] => AdminAction::Change(Change::StopDebits(number(member))),
        [_, "resume", member] => AdminAction::Change(Change::ResumeDebits(number(member))),
        [_, "two-person", state] => AdminAction::Change(Change::SetTwoPerson(state == "on")),
        _ => panic!("not an admin operation: {words:?}"),
    };
    AdminRequest::Operation(TransferId(number(&words[0][1..])), action)
}

fn answer(told: &[&str], caller: Caller) -> Option<AdminAnswer> {
    let replayed = told.contains(&"again");
    Some(match told[0] {
        "silence" => return None,
        "done" => AdminAnswer::Changed { refusal: None, replayed },
        "conflict" => AdminAnswer::Conflict,
        "forbidden" => AdminAnswer::Forbidden,
        "unapproved" => AdminAnswer::NeedsApproval,
        "not-found" => AdminAnswer::UnknownCutoff,
        word => match word.parse() {
            Ok(cutoff) => AdminAnswer::Cutoff(gains(CutoffNumber(cutoff), &told[1..], caller)),
            Err(_) => AdminAnswer::Changed { refusal: serde_json::from_value(word.into()).unwrap(), replayed },
        },
    })
}

/// Every member opened with 1,000.
fn gains(cutoff: CutoffNumber, gains: &[&str], caller: Caller) -> Cutoff {
    let position = |word: &&str| {
        let (member, gain) = word.split_once(':').unwrap();
        (number(member), Position { balance: 1000 + gain.parse::<i128>().unwrap(), opening_balance: 1000 })
    };
    let issuer = (caller == Caller::Operator).then_some(-2000);
    Cutoff { number: cutoff, issuer, positions: gains.iter().map(position).collect(), ..Cutoff::default() }
}

#[test]
fn a_block_binds_what_is_sent_after_its_answer_and_nothing_answered_before_it_was_sent() {
    for (operation, status) in [("block 1", "blocked"), ("block 2", "blocked"), ("suspend 8", "blocked"), ("close 2", "closed")] {
        let with = |transfer: &str| format!("20-30 op o1 {operation} => done\n{transfer}");
        passes(&with("29-40 7@a t1 1>2 5 => settled"));
        passes(&with(&format!("10-21 7@a t1 1>2 5 => {status}")));
        breaks(&[Changes], &with("31-40 7@a t1 1>2 5 => settled"));
        breaks(&[Answers], &with(&format!("10-19 7@a t1 1>2 5 => {status}")));
    }
}

#[test]
fn only_an_operators_grave_act_under_the_two_person_rule_needs_an_approval_and_it_does_nothing() {
    let with = |lines: &str| format!("20-30 op o1 two-person on => done\n60-70 op o2 two-person off => done\n{lines}");
    for act in ["op@a t1 1>2 5", "op o3 fund 2 5"] {
        passes(&with(&format!("10-21 {act} => unapproved\n69-75 {act} => unapproved\n80-85 8@a read 2 => 0")));
        breaks(&[Answers], &with(&format!("10-19 {act} => unapproved")));
        breaks(&[Answers], &with(&format!("71-75 {act} => unapproved")));
        passes(&with(&format!("40- {act} => silence\n80-85 8@a read 2 => 5")));
        assert!(!judge(&events(&with(&format!("40-45 {act} => unapproved\n80-85 8@a read 2 => 5")))).broken.is_empty());
    }
    for other in ["7@a t1 1>2 5", "op@a read 1", "op o3 block 1"] {
        breaks(&[Answers], &with(&format!("40-45 {other} => unapproved")));
    }
}

#[test]
fn a_late_repeat_of_a_block_undoes_the_unblock() {
    let scenario = "
        10-15 op o1 block 1 => done
        20-25 op o2 unblock 1 => done
        30-35 op o1 block 1 => done again
    ";
    passes(&format!("{scenario} 40-45 7@a t1 1>2 5 => settled"));
    breaks(&[Answers], &format!("{scenario} 40-45 7@a t1 1>2 5 => blocked"));
    breaks(&[Answers], &format!("{scenario} 40-45 7@a read 1 => 100 blocked"));
}

#[test]
fn a_change_that_nobody_heard_of_may_take_effect_at_any_time_or_never() {
    passes("
        10-   op o1 block 1 => silence
        10-   op o2 fund 2 7 => silence
        20-25 op o3 unblock 1 => done
        30-35 7@a t1 1>2 5 => settled
        40-45 7@a t2 1>2 5 => blocked
        50-55 8@a read 2 => 12
    ");
}

#[test]
fn an_admin_operation_has_one_outcome_and_only_an_operator_may_send_it() {
    for second in ["block 1 => done", "block 2 => done again", "block 1 => conflict", "block 1 => account_closed again"] {
        breaks(&[Changes], &format!("10-15 op o1 block 1 => done\n20-25 op o1 {second}"));
    }
    passes("10-15 op o1 block 1 => done\n20-25 op o1 cutoff => conflict\n30-35 7 o2 unblock 1 => forbidden");
    breaks(&[Answers], "10-15 7 o1 fund 1 5 => done");
}

#[test]
fn p3_the_limit_in_force_is_the_one_that_counts() {
    passes("10-15 op o1 limit 1 50 => done\n20-25 7@a t1 1>2 150 => settled\n30-35 7@a read 1 => -50 limit 50");
    passes("10-15 op o1 limit 1 0 => done\n14-25 7@a t1 1>2 100 => settled");
    breaks(&[P3], "10-15 op o1 limit 1 0 => done\n20-25 7@a t1 1>2 101 => settled");
    breaks(&[P3], "10-15 7@a t1 1>2 150 => settled\n20-25 op o1 limit 1 50 => done");
    breaks(&[Answers], "10-15 op o1 limit 1 50 => done\n20-25 7@a read 1 => 100");
}

#[test]
fn p6_a_decline_ignores_a_funding_or_a_higher_limit() {
    for operation in ["fund 1 30", "limit 1 50"] {
        passes(&format!("10-21 op o1 {operation} => done\n20-25 7@a t1 1>2 150 => no-funds"));
        breaks(&[P6], &format!("10-15 op o1 {operation} => done\n20-25 7@a t1 1>2 150 => no-funds"));
    }
    passes("10-15 7@a t1 1>2 110 => no-funds\n14-25 op o1 limit 1 0 => done");
}

#[test]
fn p4_a_funding_is_lost_or_paid_twice() {
    let scenario = "10-15 op o1 fund 2 30 => done\n20-25 op o1 fund 2 30 => done again\n30-35 8@a read 2 =>";
    passes(&format!("{scenario} 30"));
    breaks(&[P3, P4], &format!("{scenario} 0"));
    breaks(&[P3, P4], &format!("{scenario} 60"));
}

#[test]
fn a_change_is_made_or_refused_only_as_the_account_allows() {
    let overdrawn = "1-5 7@a t1 1>3 110 => settled\n6-9 op o1 close 2 => done\n10-15 op o2";
    for right in ["limit 1 10 => done", "limit 1 9 => limit_in_use", "close 1 => not_empty", "fund 2 1 => account_closed", "block 9 => unknown_account"] {
        passes(&format!("{overdrawn} {right}"));
    }
    for wrong in ["limit 1 9 => done", "limit 1 10 => limit_in_use", "close 1 => done", "close 2 => not_empty", "unblock 2 => done",
        "fund 1 1 => account_blocked", "fund 1 1 => overflow", "block 1 => account_closed", "block 9 => done", "block 1 => unknown_account"] {
        breaks(&[Changes], &format!("{overdrawn} {wrong}"));
    }
}

const AROUND_A_CUTOFF: &str = "
    whole ledger
    10-15 7@a t1 1>2 1 => settled
    19-25 7@a t2 1>2 2 => settled
    31-35 7@a t3 1>2 4 => settled
    20-30 op o1 cutoff =>";

#[test]
fn a_cutoff_has_all_that_came_before_it_nothing_that_came_after_and_no_half_of_a_transfer() {
    for right in ["7:-1 8:1", "7:-3 8:3"] {
        passes(&format!("{AROUND_A_CUTOFF} 1 {right}"));
    }
    for wrong in ["7:0 8:0", "7:-7 8:7", "7:-1 8:3"] {
        breaks(&[Cutoffs], &format!("{AROUND_A_CUTOFF} 1 {wrong}"));
    }
    // If other clients may be using the ledger, the positions prove nothing.
    passes("20-30 op o1 cutoff => 1 7:-7 8:7");
}

#[test]
fn a_members_feed_up_to_a_cutoff_adds_up_to_its_position() {
    let feed = "40 feed 8 t1 2<1 1 = 1 in 1 \n 41 feed 8 t2 2<1 2 = 3 in 2 \n 42 feed 8 completes 1";
    passes(&format!("{AROUND_A_CUTOFF} 1 7:-1 8:1 \n {feed}"));
    breaks(&[Cutoffs], &format!("{AROUND_A_CUTOFF} 1 7:-3 8:3 \n {feed}"));
}

#[test]
fn a_cutoff_is_kept_as_it_was_and_a_member_sees_only_its_own_part() {
    let scenario = format!("{AROUND_A_CUTOFF} 1 7:-1 8:1\n");
    for right in ["40-45 op fetch 1 => 1 7:-1 8:1", "40-45 8 fetch latest => 1 8:1", "29-45 8 fetch 1 => not-found", "40-45 op o2 cutoff => 2 7:-7 8:7"] {
        passes(&format!("{scenario}{right}"));
    }
    for wrong in ["40-45 op fetch 1 => 1 7:-3 8:3", "40-45 8 fetch 1 => 1 7:-1 8:1", "40-45 8 fetch latest => not-found",
        "20-30 op o2 cutoff => 1 7:-1 8:1", "1-5 op o2 cutoff => 2 7:0 8:0"] {
        breaks(&[Cutoffs], &format!("{scenario}{wrong}"));
    }
}

#[test]
fn admin_operations_and_cutoffs_are_read_back_from_json_lines() {
    let operations = ["block 1 => done", "unblock 1 => silence", "close 1 => not_empty again", "limit 1 5 => conflict", "fund 1 5 => forbidden",
        "suspend 7 => done", "reinstate 7 => done"].map(|operation| format!("1-2 op o1 {operation}\n")).concat();
    let written = events(&format!("{operations}3-4 7 fetch latest => not-found\n3-4 7 fetch 1 => 1 7:0{AROUND_A_CUTOFF} 1 7:-1 8:1"));
    let mut text = Vec::new();
    written.iter().for_each(|event| write_line(event, &mut text).unwrap());
    assert_eq!(read_lines(&text[..]).collect::<Result<Vec<_>, _>>().unwrap(), written);
}

#[test]
fn a_funding_and_a_transfer_explain_each_others_conflict_and_nothing_else_does() {
    let conflict = "30-40 7@a t1 1>2 5 => conflict";
    passes(&format!("10-20 op o1 fund 1 5 => done \n {conflict} \n 50-60 7 finds t1 nothing"));
    breaks(&[P2], &format!("10-20 op o1 block 3 => done \n {conflict}"));
    breaks(&[P2], &format!("41-50 op o1 fund 1 5 => done \n {conflict}"));
    let paid = "10-20 7@a t1 1>2 5 => settled";
    passes(&format!("{paid} \n 30-40 op o1 fund 1 5 => conflict"));
    breaks(&[Changes], &format!("{paid} \n 30-40 op o1 block 3 => conflict"));
    breaks(&[Changes], &format!("{paid} \n 1-9 op o1 fund 1 5 => conflict"));
    breaks(&[Changes], &format!("{paid} \n 1-9 op o1 fund 1 5 => done \n 30-40 op o1 fund 1 5 => conflict"));
}
