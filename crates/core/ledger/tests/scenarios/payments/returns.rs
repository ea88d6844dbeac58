//! Returns, and the basis that ties a later step to the history in which it was prepared.

use meridian_ledger::BadStep::{ExceedsOriginal, NotSettled, TooManyReturns, UnknownTransfer};
use meridian_ledger::DeclineReason::InsufficientFunds;
use meridian_ledger::Foregone::{Conflict, Invalid, Replay};
use meridian_ledger::StepOutcome::{Declined, Held, Settled};

use super::{POST, give_back, hold, pay, post, switch, void};
use crate::bank::{ADMIN, Bank, transfer};

/// Account 1 has paid 60 to account 2, and a fee to account 3.
fn paid() -> Bank {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
    assert_eq!(bank.begin(pay(1, 1, &[(2, 60), (3, 1)])), Settled);
    bank
}

#[test]
fn p11_returns_never_add_up_to_more_than_the_first_leg_and_each_counts_once() {
    let mut bank = paid();
    assert_eq!(bank.follow(1, give_back(1, 61)), Err(Invalid(ExceedsOriginal)));
    assert_eq!(bank.follow(1, give_back(1, 45)), Ok(Settled));
    assert_eq!(bank.follow(1, give_back(2, 16)), Err(Invalid(ExceedsOriginal)));
    bank.age(1);
    assert_eq!(bank.follow(1, give_back(2, 15)), Ok(Settled));
    assert_eq!(bank.follow(1, give_back(3, 1)), Err(Invalid(ExceedsOriginal)));
    assert_eq!(bank.follow(1, give_back(1, 45)), Err(Replay));
    assert_eq!(bank.follow(1, give_back(2, 14)), Err(Conflict));
    assert_eq!([1, 2, 3].map(|it| bank.balance(it)), [99, 0, 1]);
    bank.finish();
}

#[test]
fn p11_of_two_returns_with_one_number_the_second_is_prepared_again() {
    let mut bank = paid();
    bank.submit(transfer(2, 1, 2, 39));
    let rivals = [give_back(1, 40), give_back(2, 40), give_back(3, 20), give_back(1, 40)];
    let requests = rivals.map(|it| bank.prepare(1, it).unwrap());
    assert_eq!(bank.race(requests), [Some(Settled), None, None, None]);
    assert_eq!(bank.race(requests), [None; 4]);
    bank.age(1);
    assert_eq!(bank.race(requests), [None; 4]);
    let answers = [Err(Replay), Err(Invalid(ExceedsOriginal)), Ok(Settled), Err(Replay)];
    assert_eq!(rivals.map(|it| bank.follow(1, it)), answers);
}

#[test]
fn p11_a_copy_of_a_return_that_is_delayed_for_longer_than_the_dedup_window_is_not_paid_again() {
    let mut bank = paid();
    bank.age(1);
    let request = bank.prepare(1, give_back(1, 5)).unwrap();
    assert_eq!(bank.race([request]), [Some(Settled)]);
    bank.age(1);
    assert_eq!((bank.race([request]), bank.balance(2)), ([None], 55));
}

#[test]
fn a_return_needs_the_payees_available_funds_and_a_declined_one_uses_only_its_number() {
    let mut bank = paid();
    assert_eq!(bank.begin(hold(2, 2, &[(3, 1)])), Held);
    for return_id in 1..=63 {
        assert_eq!(bank.follow(1, give_back(return_id, 60)), Ok(Declined(InsufficientFunds)));
    }
    assert_eq!(bank.follow(1, give_back(64, 59)), Ok(Settled));
    assert_eq!(bank.follow(1, give_back(65, 1)), Err(Invalid(TooManyReturns)));
    assert_eq!(bank.follow(1, give_back(64, 59)), Err(Replay));
}

#[test]
fn p11_only_what_has_settled_can_be_returned() {
    let mut bank = Bank::with_payments(&[(100, 0), (100, 0)]);
    (1..=3).for_each(|id| _ = bank.begin(hold(id, 1, &[(2, 30)])));
    bank.follow(2, void()).unwrap();
    bank.follow(3, post(10)).unwrap();
    bank.submit(transfer(4, 1, 2, 999));
    let reasons = [NotSettled, NotSettled, ExceedsOriginal, NotSettled, UnknownTransfer];
    for (id, reason) in (1..).zip(reasons) {
        assert_eq!(bank.follow(id, give_back(1, 11)), Err(Invalid(reason)));
    }
    assert_eq!(bank.follow(3, give_back(1, 10)), Ok(Settled));
}

#[test]
fn a_transfer_from_before_the_switch_can_be_returned() {
    for later_transfers in [0, 40] {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        (1..=1 + later_transfers).for_each(|id| _ = bank.submit(transfer(id, 1, 2, 2)));
        bank.queue(ADMIN, switch());
        bank.finish();
        let request = bank.prepare(1, give_back(1, 2)).unwrap();
        assert_eq!(request.basis.unwrap().at.is_some(), later_transfers > 0);
        assert_eq!(bank.race([request]), [Some(Settled)]);
    }
}

/// The recovery loses the transfer that had paid for the original, which is then declined. Or it loses
/// the original itself.
#[test]
fn p11_after_a_recovery_no_step_follows_from_a_decision_that_was_given_up() {
    let originals = [
        (transfer(1, 1, 2, 60).into(), give_back(1, 60)),
        (pay(1, 1, &[(2, 60)]), give_back(1, 60)),
        (hold(1, 1, &[(2, 60)]), POST),
    ];
    for (original, follow_up) in originals {
        for (is_archived, lost_log) in [(false, 3), (true, 3), (false, 1), (true, 1)] {
            let mut bank = Bank::with_payments(&[(0, 0), (500, 0), (100, 0)]);
            let stable = bank.run_epoch();
            bank.submit(transfer(2, 3, 1, 100));
            bank.begin(original);
            let last_lost = bank.epoch();
            if is_archived {
                bank.age(1);
            }
            assert_eq!(bank.follow(1, follow_up), Ok(Settled));

            let entries = bank.logs[lost_log].iter_mut();
            let lost = entries.filter(|it| (stable.next()..=last_lost).contains(&it.epoch));
            lost.for_each(|entry| entry.commands.clear());
            bank.execute_again_after(stable);
            bank.finish();
            assert!(bank.history(1).iter().all(|it| *it == Declined(InsufficientFunds)));
            assert_eq!(bank.balance(2), 500);
        }
    }
}

#[test]
fn a_recovery_that_loses_nothing_decides_every_step_as_before() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let stable = bank.run_epoch();
    bank.begin(hold(1, 1, &[(2, 60)]));
    bank.follow(1, post(50)).unwrap();
    bank.follow(1, give_back(1, 20)).unwrap();
    bank.execute_again_after(stable);
    bank.finish();
    assert_eq!((bank.history(1), bank.funds(1)), (vec![Held, Settled, Settled], (70, 0)));
}
