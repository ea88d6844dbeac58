//! Tests that the checker detects each kind of violation. `unusual` has similar histories that are
//! legal.

use meridian_checker::Promise::{Answers, P2, P3, P4, P5, P6, Recording};
use meridian_checker::{Answer, Event};

use crate::scenario::{breaks, events, judge, many_credits_in_flight};

#[test]
fn p2_a_retry_gets_another_outcome() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>2 500 => no-funds
        20-25 7@b t1 1>2 500 => settled again
    ",
    );
}

#[test]
fn p2_a_retry_gets_another_reason() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>9 500 => no-funds
        20-25 7@b t1 1>9 500 => no-account again
    ",
    );
}

#[test]
fn p2_an_id_is_decided_for_two_contents() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>2 5 => settled
        20-25 7@b t1 1>2 6 => settled again
    ",
    );
}

#[test]
fn p2_two_calls_are_each_told_that_they_moved_the_money() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>2 5 => settled
        10-16 7@b t1 1>2 5 => settled
    ",
    );
}

#[test]
fn p2_a_transfer_is_carried_out_after_it_was_replayed() {
    breaks(
        &[P2],
        "
        10-   7@a t1 1>2 5 => silence
        20-25 7@b t1 1>2 5 => settled again
        30-35 7@b t1 1>2 5 => settled
    ",
    );
}

#[test]
fn p2_a_conflict_with_the_same_content() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>2 5 => settled
        20-25 op@b t1 1>2 5 => conflict
    ",
    );
}

#[test]
fn p2_a_conflict_with_content_that_was_not_sent_yet() {
    for outcome in ["settled", "retry"] {
        breaks(
            &[P2],
            &format!(
                "
            10-15 7@a t1 1>2 5 => conflict
            20-25 7@a t1 1>2 6 => {outcome}
        "
            ),
        );
    }
}

#[test]
fn p2_two_contents_are_each_told_that_the_other_won() {
    breaks(
        &[P2],
        "
        10-15 7@a t1 1>2 5 => conflict
        10-15 7@b t1 1>2 6 => conflict
    ",
    );
}

#[test]
fn p2_a_caller_who_may_not_debit_uses_up_an_id() {
    breaks(
        &[P2],
        "
        10-15 8@a t1 1>2 5 => retry
        20-25 7@b t1 1>2 6 => conflict
    ",
    );
}

#[test]
fn p3_two_debits_pass_the_limit_together() {
    breaks(
        &[P3],
        "
        10-15 7@a t1 1>2 60 => settled
        10-15 7@b t2 1>2 61 => settled
    ",
    );
}

#[test]
fn p3_money_is_spent_before_it_is_sent() {
    breaks(
        &[P3],
        "
        10-15 8@a t1 2>1 60 => settled
        16-25 7@b t2 3>2 60 => settled
    ",
    );
}

#[test]
fn p3_a_read_shows_a_balance_past_the_limit() {
    breaks(
        &[P3],
        "
        10-   7@a t1 1>2 121 => silence
        20-25 7@a read 1 => -21
    ",
    );
}

#[test]
fn p3_a_balance_overflows() {
    breaks(
        &[P3],
        "
        account 4 of 7 has 9223372036854775807 limit 0
        10-15 7@a t1 1>4 1 => settled
    ",
    );
}

#[test]
fn p3_money_goes_to_no_account() {
    breaks(&[P3], "10-15 7@a t1 1>9 5 => settled");
}

#[test]
fn p3_a_debit_without_its_credit_changes_the_total() {
    breaks(
        &[P3, P4],
        "
        10-15 7@a t1 1>2 60 => settled
        90-95 op@a read 1 => 40
        90-95 op@a read 2 => 0
    ",
    );
}

#[test]
fn p4_a_read_misses_an_acknowledged_transfer() {
    let verdict = breaks(
        &[P4],
        "
        10000-15000 7@a t1 1>2 60 => settled
        16000-25000 7@b read 1 => 100
    ",
    );
    let explanation = "the read of account 1 from 0.000016 s to 0.000025 s showed 100, \
                       but no transfer was in flight, and the settled ones make it 40";
    assert!(verdict.to_string().contains(explanation), "{verdict}");
}

#[test]
fn p4_a_read_misses_what_only_a_retry_acknowledged() {
    breaks(
        &[P4],
        "
        10-90 7@a t1 1>2 60 => settled
        20-25 7@b t1 1>2 60 => settled again
        30-35 7@b read 1 => 100
    ",
    );
}

#[test]
fn p4_a_transfer_moves_money_twice_and_keeps_the_total() {
    breaks(
        &[P4],
        "
        10-15 7@a t1 1>2 10 => settled
        20-25 7@b t1 1>2 10 => settled again
        90-95 op@a read 1 => 80
        90-95 op@a read 2 => 20
    ",
    );
}

#[test]
fn p4_money_moves_for_a_request_that_was_refused() {
    for refused in
        ["7@a t1 1>2 500 => no-funds", "8@a t1 3>2 500 => forbidden", "8@a t1 3>2 500 => retry"]
    {
        breaks(&[P3, P4], &format!("10-15 {refused}\n20-25 op@a read 2 => 500"));
    }
}

#[test]
fn p4_a_read_sees_the_future() {
    breaks(
        &[P4],
        "
        10-15 7@a read 1 => 40
        16-25 7@a t1 1>2 60 => settled
    ",
    );
}

#[test]
fn p4_a_read_within_bounds_is_no_sum_of_transfers() {
    breaks(
        &[P4],
        "
        10-90 7@a t1 3>2 10 => settled
        10-90 7@a t2 3>2 20 => settled
        20-25 8@b read 2 => 15
    ",
    );
}

#[test]
fn p4_a_busy_account_is_read_out_of_bounds() {
    breaks(&[P4], &(many_credits_in_flight() + "20-25 8@b read 2 => 401"));
    breaks(
        &[P4],
        &(many_credits_in_flight() + "10-15 7@a t1 3>2 5 => settled\n20-25 8@b read 2 => 4"),
    );
}

#[test]
fn p4_a_busy_account_goes_back() {
    breaks(&[P4], &(many_credits_in_flight() + "20-25 8@a read 2 => 200\n30-35 8@b read 2 => 190"));
    breaks(
        &[P4],
        &(many_credits_in_flight() + "20-25 7@a read 3 => 999800\n30-35 7@b read 3 => 999810"),
    );
}

#[test]
fn p4_a_transfer_is_seen_and_then_unseen_while_the_balance_rises() {
    breaks(
        &[P4],
        "
        10-   7@a t1 3>2 10 => silence
        10-   7@a t2 3>2 25 => silence
        20-25 8@a read 2 => 10
        30-35 8@b read 2 => 25
    ",
    );
}

#[test]
fn p5_both_sites_decide_during_a_cut() {
    for at_b in [
        "t2 1>2 5 => settled",
        "t2 1>2 500 => no-funds",
        "t1 1>2 5 => settled again",
        "t1 1>2 6 => conflict",
    ] {
        breaks(
            &[P5],
            &format!(
                "
            5 cut
            10-15 7@a t1 1>2 5 => settled
            50-55 7@b {at_b}
            60 heal
        "
            ),
        );
    }
}

#[test]
fn p5_a_cut_that_never_heals_still_counts() {
    breaks(
        &[P5],
        "
        5 cut
        10-15 7@a t1 1>2 5 => settled
        20 cut
        50-55 7@b t2 1>2 5 => settled
    ",
    );
}

#[test]
fn p6_a_transfer_that_just_fits_is_declined() {
    breaks(
        &[P6],
        "
        10-15 7@a t1 3>1 30 => settled
        10-15 7@a t2 1>2 50 => settled
        20-25 7@b t3 1>2 100 => no-funds
    ",
    );
}

#[test]
fn p6_a_debit_that_never_settles_or_comes_later_is_no_excuse() {
    breaks(
        &[P6],
        "
        10-30 7@a t1 1>9 100 => no-account
        20-25 7@b t2 1>2 100 => no-funds
        26-30 7@b t3 1>2 100 => settled
    ",
    );
}

#[test]
fn p6_an_unanswered_debit_that_cannot_settle_is_no_excuse() {
    breaks(
        &[P6],
        "
        10-   7@a t1 1>9 100 => silence
        20-25 7@b t2 1>2 100 => no-funds
    ",
    );
}

#[test]
fn p6_an_earlier_attempt_by_a_caller_who_may_not_debit_is_no_excuse() {
    breaks(
        &[P6],
        "
        05-   7@a t2 2>1 30 => silence
        10-15 7@a t1 3>2 30 => settled
        20-25 8@b t2 2>1 30 => no-funds
    ",
    );
}

#[test]
fn an_untrue_answer_is_caught() {
    for line in [
        "8@a t1 1>2 5 => settled",
        "8@a t1 1>2 500 => no-funds",
        "7@a t1 9>2 5 => no-account",
        "7@a t1 1>2 5 => forbidden",
        "op@a t1 9>2 5 => forbidden",
        "op@a t1 9>2 5 => no-funds",
        "7@a t1 1>2 5 => no-account",
        "7@a t1 1>2 5 => blocked",
        "7@a t1 1>2 5 => overflow",
        "7@a t1 1>2 5 => not-found",
        "8@a read 1 => 100",
        "7@a read 1 => forbidden",
        "7@a read 1 => not-found",
        "7@a read 1 => settled",
        "7@a read 1 => 100 as 3",
        "op@a read 9 => 0",
        "op@a read 9 => forbidden",
    ] {
        breaks(&[Answers], &format!("10-15 {line}"));
    }
}

#[test]
fn a_read_with_the_wrong_limit_is_caught() {
    let mut events = events("10-15 7@a read 1 => 100");
    let Some(Event::Attempt(attempt)) = events.last_mut() else { unreachable!() };
    let Some((_, Answer::Account(account))) = &mut attempt.answer else { unreachable!() };
    account.limit = 21.try_into().unwrap();
    assert!(judge(&events).broken.keys().eq([&Answers]));
}

#[test]
fn a_history_that_contradicts_itself_does_not_pass() {
    breaks(&[Recording], "15-10 7@a t1 1>2 5 => settled");
    breaks(&[Recording], "account 1 of 7 has 101 limit 20");
}

#[test]
fn every_violation_is_counted_and_a_few_are_explained() {
    let scenario: String =
        (0..50).map(|id| format!("10-15 7@a t{id} 1>2 5 => no-funds\n")).collect();
    let verdict = breaks(&[P6], &scenario);
    assert_eq!(verdict.violations(), 50);
    assert!(verdict.to_string().contains("and 45 more"), "{verdict}");
}
