//! How the three passes decide a transfer.

use meridian_ledger::Change::{Block, Close};
use meridian_ledger::DeclineReason::{
    AccountBlocked, AccountClosed, InsufficientFunds, Overflow, UnknownAccount,
};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{Command, PartitionId};

use crate::bank::{Bank, DEDUP_WINDOW, account, transfer};

const MOST: u64 = i64::MAX as u64;

// IDs

#[test]
fn p2_a_repeated_transfer_moves_money_once() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let payment = transfer(1, 1, 2, 30);
    for _ in 0..3 {
        assert_eq!(bank.submit_all([payment; 2]), [Some(Settled); 2]);
        bank.finish();
    }
    assert_eq!((bank.statement(1), bank.statement(2)), (vec![(-30, 70)], vec![(30, 30)]));
    assert_eq!(bank.undecided_in(payment).len(), 5);
}

#[test]
fn p2_a_decline_stands_even_once_the_transfer_would_fit() {
    let mut bank = Bank::with(&[(10, 0), (100, 0)]);
    let too_much = transfer(1, 1, 2, 50);
    let delayed = bank.request(too_much);
    assert_eq!(bank.submit(too_much), Some(Declined(InsufficientFunds)));
    assert_eq!(bank.submit(transfer(2, 2, 1, 100)), Some(Settled));
    bank.submit(too_much);
    bank.send_request(delayed);
    bank.finish();
    assert_eq!(bank.outcome(too_much), Some(Declined(InsufficientFunds)));
    assert_eq!(bank.balance(1), 110);
}

#[test]
fn p2_of_two_transfers_with_one_id_in_one_entry_only_the_first_takes_effect() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let (first, second) = (transfer(1, 1, 2, 30), transfer(1, 1, 3, 40));
    assert_eq!(bank.submit_all([first, second]), [Some(Settled), None]);
    assert_eq!(bank.submit(second), None);
    bank.finish();
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [70, 30, 0]);
}

#[test]
fn p2_of_two_transfers_with_one_id_in_two_logs_only_that_of_the_lower_log_takes_effect() {
    let mut bank = Bank::with(&[(100, 0), (100, 0), (0, 0)]);
    let (higher, lower) = (transfer(1, 2, 3, 40), transfer(1, 1, 3, 30));
    assert_eq!(bank.submit_all([higher, lower]), [None, Some(Settled)]);
    bank.finish();
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [70, 100, 30]);
}

#[test]
fn p2_a_request_delayed_for_longer_than_the_dedup_window_does_not_settle_again() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let payment = transfer(1, 1, 2, 500);
    let delayed = bank.request(payment);
    bank.submit(payment);
    for id in 2..=100 {
        bank.submit(transfer(id, 1, 2, 1));
        bank.submit(transfer(1000 + id, 2, 1, 1));
        bank.send_request(delayed);
        bank.finish();
        assert_eq!(bank.balance(1), 500);
    }
    let partition = bank.replica(bank.placement.of_id(payment.id)).partition();
    assert_eq!(partition.recent_decision(payment.id), None);
}

#[test]
fn a_request_whose_lookup_is_too_old_stays_undecided_and_leaves_its_id_to_a_fresh_one() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let payment = transfer(1, 1, 2, 500);
    let delayed = bank.request(payment);
    (2..=100).for_each(|id| _ = bank.submit(transfer(id, 1, 2, 1)));
    bank.send_request(delayed);
    let epoch = bank.run_epoch();
    assert_eq!((bank.outcome(payment), bank.undecided_in(payment)), (None, vec![epoch]));
    bank.send_request(delayed);
    assert_eq!(bank.submit(payment), Some(Settled));
    bank.finish();
}

#[test]
fn a_lookup_stays_usable_for_as_many_decisions_as_the_dedup_window_holds() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let placement = bank.placement;
    let mut payments =
        (1..).map(|id| transfer(id, 1, 2, 1)).filter(|it| placement.of_id(it.id) == PartitionId(3));
    for _ in 0..10 {
        let delayed = bank.request(payments.next().unwrap());
        payments.by_ref().take(DEDUP_WINDOW).for_each(|payment| _ = bank.submit(payment));
        bank.send_request(delayed);
        bank.run_epoch();
        assert_eq!(bank.outcome(delayed.transfer), Some(Settled));
    }
}

#[test]
fn p2_a_restart_from_a_checkpoint_forgets_no_recent_id() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let delayed = bank.request(transfer(1, 1, 2, 30));
    bank.submit(delayed.transfer);
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.send_request(delayed);
    bank.finish();
    assert_eq!(bank.statement(1), [(-30, 70)]);
}

// Debits

#[test]
fn p3_the_debits_of_one_epoch_cannot_pass_the_limit_together() {
    let mut bank = Bank::with(&[(50, 50), (0, 0)]);
    assert_eq!(
        bank.submit_all([1, 2, 3].map(|id| transfer(id, 1, 2, 50))).map(Option::unwrap),
        [Settled, Settled, Declined(InsufficientFunds)]
    );
    bank.finish();
    assert_eq!(bank.balance(1), -50);
}

#[test]
fn p3_a_transfer_whose_credit_is_declined_debits_nothing() {
    let mut bank = Bank::with(&[(10, 0), (i64::MAX - 5, 0)]);
    assert_eq!(bank.submit(transfer(1, 1, 2, 6)), Some(Declined(Overflow)));
    assert_eq!(bank.submit(transfer(2, 1, 99, 10)), Some(Declined(UnknownAccount)));
    assert_eq!(bank.submit(transfer(3, 99, 1, 10)), Some(Declined(UnknownAccount)));
    assert_eq!(bank.submit(transfer(4, 1, 2, 5)), Some(Settled));
    bank.finish();
    assert_eq!((bank.balance(1), bank.balance(2)), (5, i64::MAX));
}

#[test]
fn p3_the_largest_amounts_are_exact() {
    let mut bank = Bank::with(&[(i64::MAX, MOST), (0, 0), (0, 0), (0, 0)]);
    let payments = [transfer(1, 1, 2, MOST), transfer(2, 1, 3, MOST), transfer(3, 1, 4, 1)];
    assert_eq!(
        bank.submit_all(payments).map(Option::unwrap),
        [Settled, Settled, Declined(InsufficientFunds)]
    );
    bank.finish();
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [-i64::MAX, i64::MAX, i64::MAX]);
}

#[test]
fn p6_a_debit_is_not_declined_for_the_sake_of_others_that_do_not_settle() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (i64::MAX, 0)]);
    let (unknown, overflows) = (transfer(1, 1, 99, 100), transfer(2, 1, 3, 100));
    let (same_id, payment) = (transfer(1, 1, 2, 100), transfer(3, 1, 2, 100));
    assert_eq!(
        bank.submit_all([unknown, overflows, same_id, payment]),
        [Some(Declined(UnknownAccount)), Some(Declined(Overflow)), None, Some(Settled)]
    );
    bank.finish();
}

#[test]
fn p6_a_large_debit_is_neither_declined_nor_starved_by_small_ones_that_follow_it() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let (doomed, large) = (transfer(1, 1, 99, 10), transfer(9, 1, 2, 100));
    let outcomes = bank.submit_all([doomed, large, transfer(2, 1, 2, 10)]);
    assert_eq!(outcomes[1..], [Some(Settled), Some(Declined(InsufficientFunds))]);
    bank.finish();
}

#[test]
fn a_credit_counts_as_funds_from_the_next_epoch_whichever_log_it_is_in() {
    for payer in [1, 3] {
        let mut bank = Bank::with(&[(100, 0), (0, 0), (100, 0)]);
        let outcomes = bank.submit_all([transfer(1, payer, 2, 50), transfer(2, 2, payer, 50)]);
        assert_eq!(outcomes, [Some(Settled), Some(Declined(InsufficientFunds))]);
        assert_eq!(bank.submit(transfer(3, 2, payer, 50)), Some(Settled));
    }
}

#[test]
fn a_decline_names_the_debits_status_before_its_funds_and_its_funds_before_the_credit() {
    let mut bank = Bank::with(&[(10, 0), (0, 0), (10, 0)]);
    bank.change(1, Close(account(2)));
    bank.change(2, Block(account(3)));
    let payments = [transfer(1, 3, 2, 11), transfer(2, 1, 2, 11), transfer(3, 1, 2, 10)];
    assert_eq!(
        bank.submit_all(payments),
        [AccountBlocked, InsufficientFunds, AccountClosed].map(|reason| Some(Declined(reason)))
    );
}

// Credits

#[test]
fn p3_the_credits_of_one_epoch_cannot_overflow_an_account_together() {
    let mut bank = Bank::with(&[(100, 0), (i64::MAX - 10, 0), (100, 0)]);
    let payments = [transfer(1, 1, 2, 6), transfer(2, 3, 2, 6), transfer(3, 3, 2, 4)];
    assert_eq!(bank.submit_all(payments), [Some(Settled), None, Some(Settled)]);
    assert_eq!(bank.undecided_in(payments[1]), [bank.epoch()]);
    assert_eq!(bank.submit(payments[1]), Some(Declined(Overflow)));
    bank.finish();
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [94, i64::MAX, 96]);
}

#[test]
fn p6_a_credit_is_not_declined_for_the_sake_of_an_unfunded_one() {
    let mut bank = Bank::with(&[(0, 0), (i64::MAX - 10, 0), (100, 0)]);
    let (unfunded, payment) = (transfer(1, 1, 2, 5), transfer(2, 3, 2, 10));
    assert_eq!(bank.submit_all([unfunded, payment]), [Some(Declined(InsufficientFunds)), None]);
    assert_eq!(bank.submit(payment), Some(Settled));
    bank.finish();
}

#[test]
fn a_huge_credit_cannot_take_the_room_of_a_small_one_in_a_later_log() {
    let mut bank = Bank::with(&[(i64::MAX, 0), (0, 0), (1, 0)]);
    let (huge, small) = (transfer(1, 1, 2, MOST), transfer(2, 3, 2, 1));
    assert_eq!(bank.submit_all([huge, small]), [None, Some(Settled)]);
    assert_eq!(bank.submit(huge), Some(Declined(Overflow)));
    bank.finish();
}

#[test]
fn a_credit_is_not_postponed_for_the_credits_of_another_account() {
    let mut bank = Bank::with(&[(100, 0), (i64::MAX - 10, 0)]);
    let neighbour = (4..).find(|&number| bank.partition_of(number) == PartitionId(2)).unwrap();
    bank.open(neighbour, i64::MAX - 10, 0);
    let payments = [transfer(1, 1, 2, 10), transfer(2, 1, neighbour, 10)];
    assert_eq!(bank.submit_all(payments), [Some(Settled); 2]);
}

// Chains

#[test]
fn a_chain_is_decided_in_order_in_one_epoch_and_goes_on_after_a_decline() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let chain = [transfer(1, 1, 2, 60), transfer(2, 1, 3, 60), transfer(3, 1, 3, 40)];
    bank.send_chain(&chain);
    bank.run_epoch();
    assert_eq!(
        chain.map(|it| bank.outcome(it).unwrap()),
        [Settled, Declined(InsufficientFunds), Settled]
    );
}

#[test]
fn no_transfer_of_a_chain_overtakes_one_that_is_undecided() {
    let mut bank = Bank::with(&[(100, 0), (i64::MAX - 60, 0), (0, 0)]);
    let (rival, unchained) = (transfer(8, 3, 2, 1), transfer(9, 1, 3, 1));
    let chain =
        [transfer(1, 1, 3, 9), transfer(2, 1, 2, 60), transfer(3, 1, 3, 60), transfer(4, 1, 3, 1)];
    bank.send_chain(&chain);
    assert_eq!(bank.submit_all([rival, unchained])[1], Some(Settled));
    assert_eq!(chain.map(|it| bank.outcome(it)), [Some(Settled), None, None, None]);

    bank.send_chain(&chain[1..]);
    bank.finish();
    assert_eq!(
        chain.map(|it| bank.outcome(it).unwrap()),
        [Settled, Settled, Declined(InsufficientFunds), Settled]
    );
}

#[test]
fn a_late_duplicate_of_a_chain_does_not_overtake_either() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let chain = [1, 2, 3].map(|id| transfer(id, 1, 2, 10));
    bank.submit(chain[0]);
    bank.send_chain(&chain);
    bank.finish();
    assert_eq!(chain.map(|it| bank.outcome(it)), [Some(Settled), None, None]);
}

#[test]
fn a_chained_transfer_that_begins_an_entry_waits_for_nothing() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let (repeated, payment) = (transfer(1, 1, 2, 10), transfer(2, 1, 2, 10));
    bank.submit_all([repeated; 2]);
    bank.queue(PartitionId(1), Command::Chained(bank.request(payment)));
    bank.run_epoch();
    assert_eq!(bank.outcome(payment), Some(Settled));
}
