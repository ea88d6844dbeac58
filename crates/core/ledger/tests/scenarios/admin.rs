//! Operators' changes and cut-offs, given while transfers are half done.

use meridian_ledger::AdminAction::CutOff;
use meridian_ledger::Change::{Block, Close, Fund, Reinstate, SetLimit, Suspend, Unblock};
use meridian_ledger::DeclineReason::{AccountBlocked, AccountClosed, InsufficientFunds};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{AdminAction, Change, Refusal};

use crate::bank::{Bank, account};

fn limit(number: u64, units: u64) -> Change {
    SetLimit(account(number), units.try_into().unwrap())
}

fn fund(number: u64, units: u64) -> Change {
    Fund(account(number), units.try_into().unwrap())
}

#[test]
fn a_late_repeat_of_a_block_does_not_undo_the_unblock_nor_does_a_funding_pay_twice() {
    let mut bank = Bank::with(&[(0, 0), (0, 0)]);
    for _ in 0..2 {
        assert_eq!(bank.change(1, fund(1, 30)), None);
        assert_eq!(bank.change(2, Block(account(1))), None);
        assert_eq!(bank.change(3, Unblock(account(1))), None);
        bank.restore(bank.images());
    }
    assert_eq!(bank.change(2, Block(account(1))), None);
    assert_eq!(bank.submit(bank.payment(1, 2, 30)), Some(Settled));
    bank.finish();
    assert_eq!(bank.statement(1), [(30, 30), (-30, 0)]);
}

#[test]
fn p1_a_block_cannot_undo_a_credit_that_a_lost_leader_answered() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let payment = bank.payment(1, 2, 30);
    bank.vote_on(payment);
    bank.show_votes_to(2);
    assert_eq!(bank.outcome(payment), Some(Settled));
    bank.replace_leader_of(2);
    bank.order(1, AdminAction::Change(Block(account(2))));
    bank.carry_all_but(2, 1);
    bank.finish();
    assert_eq!((bank.outcome(payment), bank.balance(2)), (Some(Settled), 30));
    assert_eq!(bank.submit(bank.payment(1, 2, 1)), Some(Declined(AccountBlocked)));
}

#[test]
fn p3_no_change_leaves_a_reserved_debit_uncovered() {
    let mut bank = Bank::with(&[(0, 100), (0, 0)]);
    let payment = bank.payment(1, 2, 60);
    bank.reserve(payment);
    bank.order(1, AdminAction::Change(limit(1, 59)));
    bank.order(2, AdminAction::Change(Close(account(1))));
    assert_eq!(bank.change(3, limit(1, 60)), None);
    assert_eq!(bank.change(4, Block(account(1))), None);
    assert_eq!([1, 2].map(|id| bank.refusal(id)), [None, None]);
    bank.finish();
    assert_eq!(bank.outcome(payment), Some(Settled));
    assert_eq!(
        [1, 2].map(|id| bank.refusal(id).unwrap()),
        [Some(Refusal::LimitInUse), Some(Refusal::NotEmpty)]
    );
    assert_eq!(bank.change(5, limit(1, 59)), Some(Refusal::LimitInUse));
    assert_eq!(bank.change(6, Close(account(1))), Some(Refusal::NotEmpty));
}

#[test]
fn a_change_waits_for_the_reservations_that_it_finds_and_later_debits_wait_for_the_change() {
    for (change, fate) in [(Close(account(1)), AccountClosed), (limit(1, 0), InsufficientFunds)] {
        let mut bank = Bank::with(&[(0, 100), (0, 0)]);
        let (doomed, later) = (bank.payment(1, 9, 60), bank.payment(1, 2, 10));
        bank.reserve(doomed);
        bank.order(1, AdminAction::Change(change));
        bank.carry();
        assert_eq!((bank.submit(later), bank.refusal(1)), (None, None), "{change}");
        bank.restore(bank.images());
        bank.finish();
        assert_eq!(
            (bank.refusal(1), bank.outcome(later)),
            (Some(None), Some(Declined(fate))),
            "{change}"
        );
    }
}

#[test]
fn a_funding_gets_the_room_that_a_debit_under_way_makes() {
    let mut bank = Bank::with(&[(i64::MAX, 0), (0, 0)]);
    bank.reserve(bank.payment(1, 2, 5));
    assert_eq!(bank.change(1, fund(1, 6)), Some(Refusal::Overflow));
    bank.order(2, AdminAction::Change(fund(1, 5)));
    bank.finish();
    assert_eq!((bank.refusal(2), bank.balance(1)), (Some(None), i64::MAX));
}

#[test]
fn p1_a_closing_that_has_waited_cannot_undo_a_credit_that_was_answered_meanwhile() {
    let mut bank = Bank::with(&[(30, 0), (0, 0), (100, 0)]);
    let (out, back) = (bank.payment(1, 2, 30), bank.payment(3, 1, 7));
    bank.reserve(out);
    bank.order(1, AdminAction::Change(Close(account(1))));
    bank.carry();
    bank.vote_on(back);
    bank.show_votes_to(1);
    assert_eq!(bank.outcome(back), Some(Settled));
    bank.replace_leader_of(1);
    bank.claim(out);
    bank.carry_all_but(1, 3);
    bank.finish();
    assert_eq!((bank.refusal(1), bank.balance(1)), (Some(Some(Refusal::NotEmpty)), 7));
}

#[test]
fn a_debit_that_is_parked_is_decided_by_the_change_that_settles_its_fate() {
    let fates = [
        (fund(1, 20), Settled),
        (limit(1, 120), Settled),
        (limit(1, 50), Declined(InsufficientFunds)),
        (Block(account(1)), Declined(AccountBlocked)),
        (Suspend(1.try_into().unwrap()), Declined(AccountBlocked)),
    ];
    for (change, fate) in fates {
        let mut bank = Bank::with(&[(0, 100), (0, 0)]);
        let parked = bank.payment(1, 2, 70);
        bank.reserve(bank.payment(1, 2, 50));
        assert_eq!(bank.submit(parked), None);
        assert_eq!((bank.change(1, change), bank.outcome(parked)), (None, Some(fate)), "{change}");
    }
}

#[test]
fn a_closed_account_stays_closed_and_reinstating_a_member_lifts_no_block() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let member = 3.try_into().unwrap();
    for (id, change) in
        (1..).zip([Close(account(2)), Block(account(3)), Suspend(member), Reinstate(member)])
    {
        assert_eq!(bank.change(id, change), None);
    }
    for (id, change) in (5..).zip([Unblock(account(2)), fund(2, 1), limit(2, 1)]) {
        assert_eq!(bank.change(id, change), Some(Refusal::AccountClosed));
    }
    assert_eq!(bank.submit(bank.payment(1, 2, 1)), Some(Declined(AccountClosed)));
    assert_eq!(bank.submit(bank.payment(1, 3, 2)), Some(Declined(AccountBlocked)));
}

#[test]
fn a_cutoff_waits_for_a_debit_that_committed_before_it_and_leaves_out_what_came_after() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (50, 0)]);
    bank.vote_on(bank.payment(1, 2, 30));
    bank.carry_all_but(1, 2);
    for (id, amount) in [(1, 7), (2, 9)] {
        bank.order(id, CutOff);
        bank.carry_all_but(1, 2);
        bank.vote_on(bank.payment(3, 1, amount));
        bank.carry_all_but(1, 2);
    }
    assert_eq!((bank.balance(1), bank.positions(1)), (116, None));
    bank.restore(bank.images());
    bank.order(3, CutOff);
    bank.finish();
    let positions = [1, 2, 3].map(|cutoff| bank.positions(cutoff).unwrap());
    assert_eq!(positions, [[70, 30, 50], [77, 30, 43], [86, 30, 34]]);
}
