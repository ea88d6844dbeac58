//! Tests histories that look wrong but are legal.

use meridian_checker::Coverage;

use crate::scenario::{many_credits_in_flight, passes};

#[test]
fn a_transfer_may_take_effect_long_after_retry_or_silence() {
    for told in ["retry", "silence"] {
        passes(&format!("
            10-15 7@a t1 1>2 60 => {told}
            20-25 7@a read 1 => 100
            80-85 7@a read 1 => 40
        "));
    }
}

#[test]
fn a_transfer_may_take_effect_before_the_retry_that_is_answered() {
    passes("
        10-   7@a t1 1>2 60 => silence
        20-25 8@b t2 2>3 60 => settled
        30-35 op@b t1 1>2 60 => settled again
    ");
}

#[test]
fn money_of_unknown_outcome_may_be_spent_or_missed() {
    passes("
        10-   7@a t1 1>2 100 => silence
        20-25 8@b t2 2>3 100 => settled
        20-25 7@b t3 1>2 100 => no-funds
    ");
}

#[test]
fn an_old_decline_is_repeated_although_it_would_fit_now() {
    passes("
        10-   8@a t1 2>1 30 => silence
        20-25 7@a t2 3>2 30 => settled
        30-35 8@b t1 2>1 30 => no-funds again
    ");
}

#[test]
fn a_decline_may_overlook_a_credit_in_flight_and_count_a_later_debit() {
    passes("
        10-20 7@a t1 3>1 500 => settled
        20-30 7@b t2 1>2 120 => no-funds
        30-90 7@b t3 1>2 1 => settled
    ");
}

#[test]
fn the_limit_may_be_reached_but_one_more_is_declined() {
    passes("
        10-15 7@a t1 1>2 121 => no-funds
        20-25 7@a t2 1>2 120 => settled
        30-35 7@a read 1 => -20
    ");
}

#[test]
fn a_conflict_may_come_from_content_that_was_never_answered() {
    passes("
        10-20 7@a t1 1>2 5 => conflict
        20-   8@b t1 2>1 6 => silence
    ");
}

#[test]
fn a_caller_who_may_not_debit_is_refused_and_leaves_the_id_free() {
    passes("
        10-15 8@a t1 1>2 5 => forbidden
        10-15 8@a t1 9>2 5 => forbidden
        20-25 7@a t1 1>2 6 => settled
        30-35 8@a t1 1>2 6 => forbidden
        30-35 8@a t1 1>2 7 => conflict
    ");
}

#[test]
fn true_refusals_pass() {
    passes("
        account 4 of 7 has 9223372036854775800 limit 9223372036854775807
        10-15 op@a t1 9>2 5 => no-account
        10-15 7@a t2 1>9 5 => no-account
        10-15 7@a t3 1>4 8 => overflow
        10-15 op@a read 9 => not-found
        10-15 7@a read 9 => not-found
        10-15 7@a read 2 => forbidden
    ");
}

#[test]
fn overlapping_reads_may_disagree_and_so_may_two_accounts() {
    passes("
        10-90 7@a t1 1>2 60 => settled
        20-30 8@a read 2 => 60
        30-40 8@b read 2 => 0
        50-60 7@b read 1 => 100
    ");
}

#[test]
fn a_later_read_may_resolve_what_an_earlier_one_left_open() {
    passes("
        10-   7@a t1 3>2 10 => silence
        10-   7@a t2 3>2 20 => silence
        10-   7@a t3 3>2 30 => silence
        20-25 8@a read 2 => 30
        30-35 8@b read 2 => 40
    ");
}

#[test]
fn the_losing_site_may_repeat_refuse_and_finish_after_the_cut() {
    passes("
        05-   7@b t1 1>2 5 => silence
        5 cut
        10-15 7@a t2 1>2 5 => settled
        10-15 7@b t1 1>2 5 => settled again
        10-15 8@b t3 1>2 5 => forbidden
        10-15 7@b t4 1>2 5 => retry
        50-60 7@b t5 1>2 5 => settled
        60 heal
        # The next cut may be won by the other site.
        70 cut
        80-85 7@b t6 1>2 5 => settled
    ");
}

#[test]
fn the_verdict_says_what_was_really_checked() {
    let scenario = "
        5 cut
        10-15 7@a t1 1>2 5 => settled
        20-25 7@a t1 1>2 5 => settled again
        20-25 7@a t1 1>2 6 => conflict
        20-25 7@a t2 1>2 500 => no-funds
        20-25 8@a t3 1>2 5 => forbidden
        20-25 7@b t4 3>2 5 => retry
        30-35 8@a read 2 => 105
        30-35 7@a read 1 => 95
    ";
    let expected = Coverage {
        attempts: 48,
        inconclusive: 1,
        settled: 41,
        declined: 1,
        declined_for_funds: 1,
        unresolved: 1,
        repeats: 1,
        conflicts: 1,
        forbidden: 1,
        reads: 2,
        reads_exact: 1,
        accounts_moved: 3,
        accounts_reconciled: 1,
        times_compared: 1,
        times_ordered: 1,
        cuts: 1,
        answers_in_cuts: 4,
        ..Coverage::default()
    };
    assert_eq!(passes(&(many_credits_in_flight() + scenario)).checked, expected);
    assert!(!passes("").to_string().contains("kept"));
}
