//! Operators' changes and cut-offs, sent while transfers are under way.

use meridian_ledger::AdminAction::{self, CutOff};
use meridian_ledger::Change::{Block, Close, Fund, Reinstate, SetLimit, Suspend, Unblock};
use meridian_ledger::DeclineReason::{
    AccountBlocked, AccountClosed, InsufficientFunds, UnknownAccount,
};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{
    AdminOp, AuditAction, CallRef, Change, Command, Epoch, Event, OpenedRange, OpenedSums,
    PartitionId, RecentOutcome, Refusal, TransferId,
};

use crate::bank::{ADMIN, Bank, account, opening, transfer};
use crate::epochs::exchange_but_verdicts;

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
        let checkpoints = bank.checkpoints();
        bank.restart(checkpoints);
    }
    assert_eq!(bank.change(2, Block(account(1))), None);
    assert_eq!(bank.submit(transfer(1, 1, 2, 30)), Some(Settled));
    bank.finish();
    assert_eq!(bank.statement(1), [(30, 30), (-30, 0)]);
}

#[test]
fn an_operation_repeated_before_it_is_in_the_audit_log_acts_once_and_each_repeat_is_answered() {
    let mut bank = Bank::with(&[(0, 0)]);
    for _ in 0..3 {
        bank.send_op(1, AdminAction::Change(fund(1, 30)));
        bank.send_op(1, AdminAction::Change(fund(1, 40)));
        bank.run_epoch();
    }
    bank.finish();
    assert_eq!(bank.statement(1), [(30, 30)]);
    let logged = AuditAction::Changed { id: TransferId(1), change: fund(1, 30), refusal: None };
    let outcome = logged.outcome().unwrap();
    assert_eq!(bank.audited_after(1), [logged]);
    let answer = Event::AdminOpFinished(
        CallRef(0),
        RecentOutcome { outcome, origin: Some(CallRef(0)) }.into(),
    );
    // The repeat in the first epoch is told to look its ID up again.
    assert_eq!(bank.replica(ADMIN).events[0], Event::AdminOpUndecided(CallRef(0), Epoch(2)));
    assert_eq!(bank.replica(ADMIN).events[1..], vec![answer; 5]);
}

#[test]
fn an_operation_that_is_half_done_at_a_checkpoint_is_finished_after_a_restart() {
    let mut bank = Bank::with(&[(5, 0)]);
    bank.send_op(1, AdminAction::Change(Close(account(1))));
    bank.send_op(2, CutOff);
    bank.run_epoch();
    assert!(bank.replica(ADMIN).partition().admin().has_unfinished_admin_work());
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    assert_eq!((bank.refusal(1), bank.positions(1)), (None, None));
    bank.exchange();
    assert_eq!(
        (bank.refusal(1), bank.positions(1)),
        (Some(Some(Refusal::NotEmpty)), Some(vec![5]))
    );
    assert!(!bank.replica(ADMIN).partition().admin().has_unfinished_admin_work());
}

#[test]
fn an_operation_in_another_partitions_log_does_nothing() {
    let mut bank = Bank::with(&[(0, 0)]);
    let op = AdminOp::new(TransferId(1), AdminAction::Change(fund(1, 30)));
    bank.queue(PartitionId(1), Command::AdminOp(CallRef(0), op.into()));
    bank.finish();
    assert_eq!((bank.balance(1), bank.refusal(1)), (0, None));
}

#[test]
fn p1_a_block_cannot_undo_a_credit_that_was_answered_before_a_power_loss() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let (payment, checkpoints) = (transfer(1, 1, 2, 30), bank.checkpoints());
    bank.send(&[payment]);
    bank.send_op(1, AdminAction::Change(Block(account(2))));
    let epoch = bank.commit_epoch();
    exchange_but_verdicts(&mut bank, epoch, 1, 2);
    assert_eq!(bank.outcome(payment), Some(Settled));
    bank.restart(checkpoints);
    bank.finish();
    assert_eq!((bank.outcome(payment), bank.balance(2)), (Some(Settled), 30));
    assert_eq!(bank.submit(transfer(2, 1, 2, 1)), Some(Declined(AccountBlocked)));
}

#[test]
fn p3_no_change_leaves_a_debit_of_its_own_epoch_uncovered() {
    let mut bank = Bank::with(&[(0, 100), (0, 0)]);
    for (id, change) in
        (1..).zip([limit(1, 59), Close(account(1)), limit(1, 60), Block(account(1))])
    {
        bank.send_op(id, AdminAction::Change(change));
    }
    assert_eq!(bank.submit(transfer(1, 1, 2, 60)), Some(Settled));
    bank.finish();
    assert_eq!(
        [1, 2, 3, 4].map(|id| bank.refusal(id).unwrap()),
        [Some(Refusal::LimitInUse), Some(Refusal::NotEmpty), None, None]
    );
    assert_eq!(bank.change(5, limit(1, 59)), Some(Refusal::LimitInUse));
    assert_eq!(bank.change(6, Close(account(1))), Some(Refusal::NotEmpty));
}

#[test]
fn a_change_is_not_refused_for_a_debit_that_is_declined_and_later_debits_follow_the_change() {
    for (change, fate) in [(Close(account(1)), AccountClosed), (limit(1, 0), InsufficientFunds)] {
        let mut bank = Bank::with(&[(0, 100), (0, 0)]);
        let (doomed, later) = (transfer(1, 1, 9, 60), transfer(2, 1, 2, 10));
        let checkpoints = bank.checkpoints();
        bank.send(&[doomed]);
        bank.send_op(1, AdminAction::Change(change));
        let epoch = bank.commit_epoch();
        bank.send(&[later]);
        bank.commit_epoch();
        exchange_but_verdicts(&mut bank, epoch, 2, 1);
        assert_eq!((bank.outcome(later), bank.refusal(1)), (None, None), "{change}");
        bank.restart(checkpoints);
        bank.finish();
        assert_eq!(
            (bank.refusal(1), bank.outcome(later)),
            (Some(None), Some(Declined(fate))),
            "{change}"
        );
    }
}

#[test]
fn a_funding_gets_the_room_that_a_debit_of_its_own_epoch_makes() {
    let mut bank = Bank::with(&[(i64::MAX, 0), (0, 0)]);
    bank.send(&[transfer(1, 1, 2, 5)]);
    bank.send_op(1, AdminAction::Change(fund(1, 6)));
    bank.send_op(2, AdminAction::Change(fund(1, 5)));
    bank.finish();
    assert_eq!(bank.refusal(1), Some(Some(Refusal::Overflow)));
    assert_eq!((bank.refusal(2), bank.balance(1)), (Some(None), i64::MAX));
}

#[test]
fn p1_a_funding_cannot_take_the_room_of_a_credit_of_its_own_epoch() {
    let mut bank = Bank::with(&[(100, 0), (i64::MAX - 5, 0)]);
    bank.send_op(1, AdminAction::Change(fund(2, 1)));
    assert_eq!(bank.submit(transfer(1, 1, 2, 5)), Some(Settled));
    bank.finish();
    assert_eq!((bank.refusal(1), bank.balance(2)), (Some(Some(Refusal::Overflow)), i64::MAX));
}

#[test]
fn p1_a_closing_cannot_undo_a_credit_of_its_own_epoch() {
    let mut bank = Bank::with(&[(30, 0), (0, 0), (100, 0)]);
    let (out, back) = (transfer(1, 1, 2, 30), transfer(2, 3, 1, 7));
    let checkpoints = bank.checkpoints();
    bank.send(&[out, back]);
    bank.send_op(1, AdminAction::Change(Close(account(1))));
    let epoch = bank.commit_epoch();
    exchange_but_verdicts(&mut bank, epoch, 3, 1);
    assert_eq!((bank.outcome(back), bank.balance(1)), (Some(Settled), 0));
    bank.restart(checkpoints);
    bank.finish();
    assert_eq!((bank.refusal(1), bank.balance(1)), (Some(Some(Refusal::NotEmpty)), 7));
}

#[test]
fn a_change_decides_the_debits_of_the_very_next_epoch() {
    let fates = [
        (fund(1, 20), Settled),
        (limit(1, 120), Settled),
        (limit(1, 50), Declined(InsufficientFunds)),
        (Block(account(1)), Declined(AccountBlocked)),
        (Suspend(1.try_into().unwrap()), Declined(AccountBlocked)),
    ];
    for (change, fate) in fates {
        let mut bank = Bank::with(&[(0, 100), (0, 0)]);
        bank.send_op(1, AdminAction::Change(change));
        assert_eq!(bank.submit(transfer(1, 1, 2, 50)), Some(Settled));
        let outcome = bank.submit(transfer(2, 1, 2, 70));
        assert_eq!((bank.refusal(1), outcome), (Some(None), Some(fate)), "{change}");
    }
}

#[test]
fn an_account_takes_credits_from_the_epoch_after_its_opening_which_the_audit_log_records() {
    let mut bank = Bank::with(&[(100, 0)]);
    bank.queue(PartitionId(2), opening(2, 0, 0));
    assert_eq!(bank.submit(transfer(1, 1, 2, 5)), Some(Declined(UnknownAccount)));
    assert_eq!(bank.submit(transfer(2, 1, 2, 5)), Some(Settled));
    bank.finish();
    let range = OpenedRange { count: 1, lowest: account(2), highest: account(2) };
    let opened = AuditAction::OpenedFor(
        range,
        [(2.try_into().unwrap(), OpenedSums { count: 1, balance: 0, limit: 0 })].into(),
    );
    assert_eq!(bank.audited_after(1), [opened]);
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
    assert_eq!(bank.submit(transfer(1, 1, 2, 1)), Some(Declined(AccountClosed)));
    assert_eq!(bank.submit(transfer(2, 1, 3, 2)), Some(Declined(AccountBlocked)));
}

#[test]
fn a_cutoff_holds_both_legs_of_the_transfers_through_its_epoch_and_leaves_out_what_came_after() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (50, 0)]);
    let (checkpoints, first) = (bank.checkpoints(), bank.epoch().next());
    for (id, payment) in
        (1..).zip([transfer(1, 1, 2, 30), transfer(2, 3, 1, 7), transfer(3, 3, 1, 9)])
    {
        bank.send(&[payment]);
        bank.send_op(id, CutOff);
        bank.commit_epoch();
    }
    exchange_but_verdicts(&mut bank, first, 1, 2);
    assert_eq!((bank.balance(1), bank.balance(2), bank.positions(1)), (70, 0, None));
    bank.restart(checkpoints);
    bank.finish();
    let positions = [1, 2, 3].map(|cutoff| bank.positions(cutoff).unwrap());
    assert_eq!(positions, [[70, 30, 50], [77, 30, 43], [86, 30, 34]]);
    let cutoffs = [1, 2, 3].map(|it| Vec::from_iter(bank.postings(it).map(|it| it.cutoff.0)));
    assert_eq!(cutoffs, [vec![1, 2, 3], vec![1], vec![2, 3]]);
}
