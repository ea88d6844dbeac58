//! An answer is given from the two votes, before the credit's partition has logged them.

use meridian_ledger::DeclineReason::{InsufficientFunds, Overflow};
use meridian_ledger::Outcome::{Declined, Settled};

use crate::bank::Bank;

const MOST: u64 = i64::MAX as u64;

#[test]
fn p4_a_transfer_is_answered_and_read_before_its_credit_commits() {
    let mut bank = Bank::with(&[(100, 0), (5, 0)]);
    let (fits, too_much) = (bank.payment(1, 2, 30), bank.payment(1, 2, 500));
    bank.vote_on(fits);
    bank.vote_on(too_much);
    bank.show_votes_to(2);
    assert_eq!(
        [fits, too_much].map(|it| bank.outcome(it)),
        [Some(Settled), Some(Declined(InsufficientFunds))]
    );
    assert_eq!(bank.balance(2), 5);
    bank.begin_read("ahead", 2);
    bank.finish();
    bank.begin_read("after", 2);
    assert_eq!(bank.balances_read, [("ahead", 35), ("after", 35)]);
}

#[test]
fn p4_a_read_need_not_wait_for_the_ending_of_a_debit_to_commit() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.vote_on(bank.payment(1, 2, 30));
    bank.begin_read("waiting", 1);
    bank.carry_all_but(1, 2);
    bank.show_votes_to(1);
    bank.begin_read("ahead", 1);
    assert_eq!(
        (bank.balance(1), &bank.balances_read[..]),
        (100, &[("waiting", 70), ("ahead", 70)][..])
    );
}

#[test]
fn p4_a_new_leader_has_not_caught_up_until_it_has_all_that_the_old_one_answered() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let payment = bank.payment(1, 2, 30);
    bank.vote_on(payment);
    bank.show_votes_to(2);
    bank.replace_leader_of(2);
    bank.carry_all_but(2, 1);
    assert_eq!(
        (bank.outcome(payment), bank.balance(2), bank.has_caught_up(2)),
        (Some(Settled), 0, false)
    );
    bank.carry();
    assert_eq!((bank.balance(2), bank.has_caught_up(2)), (30, true));
}

#[test]
fn p2_the_first_vote_on_a_debit_stands_when_a_repeat_would_fit() {
    let mut bank = Bank::with(&[(0, 0), (0, 0), (100, 0)]);
    let payment = bank.payment(1, 2, 30);
    bank.reserve(payment);
    bank.submit(bank.payment(3, 1, 100));
    bank.reserve(payment);
    bank.claim(payment);
    bank.show_votes_to(2);
    assert_eq!(bank.outcome(payment), Some(Declined(InsufficientFunds)));
    bank.finish();
    assert_eq!((bank.outcome(payment), bank.balance(1)), (Some(Declined(InsufficientFunds)), 100));
}

#[test]
fn p1_a_huge_credit_cannot_take_the_room_of_one_that_a_lost_leader_answered() {
    let mut bank = Bank::with(&[(1, 0), (0, 0), (i64::MAX, 0)]);
    let (small, huge) = (bank.payment(1, 2, 1), bank.payment(3, 2, MOST));
    bank.vote_on(small);
    bank.show_votes_to(2);
    assert_eq!(bank.outcome(small), Some(Settled));
    bank.replace_leader_of(2);
    bank.vote_on(huge);
    bank.carry_all_but(2, 1);
    bank.finish();
    assert_eq!([small, huge].map(|it| bank.outcome(it)), [Some(Settled), Some(Declined(Overflow))]);
}

#[test]
fn p1_nothing_is_foreseen_beyond_the_echo_of_an_open_fence() {
    let mut bank = Bank::with(&[(1, 0), (0, 0), (i64::MAX, 0)]);
    let (small, huge) = (bank.payment(1, 2, 1), bank.payment(3, 2, MOST));
    bank.vote_on(huge);
    bank.show_votes_to(2);
    // The huge credit now waits for the echo of account 1's partition alone, which comes before the
    // votes.
    bank.carry_all_but(2, 1);
    bank.vote_on(small);
    bank.show_votes_to(2);
    assert_eq!(bank.outcome(small), None);
    bank.finish();
    assert_eq!([small, huge].map(|it| bank.outcome(it)), [Some(Declined(Overflow)), Some(Settled)]);
}

#[test]
fn p4_a_credit_is_foreseen_only_while_its_account_will_outlast_one_more_ageing() {
    for (ageings, foreseen) in [(1, Some(Settled)), (2, None)] {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        let payment = bank.payment(1, 2, 30);
        bank.vote_on(payment);
        (0..ageings).for_each(|_| bank.age_expected_at(2));
        bank.show_votes_to(2);
        assert_eq!(bank.outcome(payment), foreseen);
        bank.replace_leader_of(2);
        bank.age_expected_at(2);
        assert_eq!(bank.expects(2), foreseen.is_some());
    }
}
