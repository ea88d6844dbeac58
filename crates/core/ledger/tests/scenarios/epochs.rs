//! When an epoch may be executed, and what a member sees while one is half done.

use meridian_ledger::DeclineReason::{InsufficientFunds, Overflow};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{Epoch, PartitionId};

use crate::bank::Phase::{Requests, Verdicts, Votes};
use crate::bank::{Bank, Hop, transfer};

/// Carries every message except this epoch's verdicts from one partition to another.
pub fn exchange_but_verdicts(bank: &mut Bank, epoch: Epoch, from: u16, to: u16) {
    let held = Hop { from: PartitionId(from), to: PartitionId(to), step: Verdicts.of(epoch) };
    bank.exchange_only(|hop| hop != held);
}

#[test]
fn p4_no_transfer_is_answered_until_every_log_has_committed_its_epoch() {
    for silent in (0..4).filter(|&partition| partition != 1).map(PartitionId) {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        let (payment, epoch) = (transfer(1, 1, 2, 30), bank.epoch().next());
        bank.send(&[payment]);
        bank.placement.all().filter(|&it| it != silent).for_each(|it| bank.commit(it, epoch));
        bank.exchange();
        assert_eq!((bank.outcome(payment), bank.balance(1)), (None, 100), "{silent:?}");
        bank.commit(silent, epoch);
        bank.exchange();
        assert_eq!(bank.outcome(payment), Some(Settled));
    }
}

#[test]
fn an_epoch_that_a_log_skips_is_empty_but_only_once_a_later_entry_has_committed() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let (early, late) = (transfer(1, 1, 2, 30), transfer(2, 2, 3, 30));
    let (first, second) = (Epoch(bank.epoch().0 + 3), Epoch(bank.epoch().0 + 7));
    bank.send(&[early, late]);
    [0, 1, 3].into_iter().for_each(|log| bank.commit(PartitionId(log), first));
    bank.exchange();
    assert_eq!(bank.outcome(early), None);
    bank.commit(PartitionId(2), second);
    bank.exchange();
    assert_eq!([early, late].map(|it| bank.outcome(it)), [Some(Settled), None]);
    bank.finish();
    assert_eq!((bank.outcome(late), bank.balance(3)), (Some(Settled), 30));
}

#[test]
fn p3_a_transfer_is_finished_whichever_of_its_messages_is_delayed() {
    for phase in [Requests, Votes, Verdicts] {
        for (from, to) in (0..16).map(|pair| (PartitionId(pair / 4), PartitionId(pair % 4))) {
            let mut bank = Bank::with(&[(100, 0), (0, 0)]);
            bank.send(&[transfer(1, 1, 2, 10), transfer(2, 1, 2, 20)]);
            let held = Hop { from, to, step: phase.of(bank.commit_epoch()) };
            bank.commit_epoch();
            bank.exchange_only(|hop| hop != held);
            bank.exchange();
            assert_eq!((bank.balance(1), bank.balance(2)), (70, 30), "{held:?}");
            bank.finish();
        }
    }
}

#[test]
fn p4_a_transfer_is_answered_before_its_credit_is_posted_and_a_later_read_waits_for_the_credit() {
    let mut bank = Bank::with(&[(100, 0), (5, 0)]);
    let (fits, too_much) = (transfer(1, 1, 2, 30), transfer(2, 1, 2, 500));
    bank.send(&[fits, too_much]);
    let epoch = bank.commit_epoch();
    exchange_but_verdicts(&mut bank, epoch, 1, 2);
    assert_eq!(
        [fits, too_much].map(|it| bank.outcome(it)),
        [Some(Settled), Some(Declined(InsufficientFunds))]
    );
    assert_eq!(bank.balance(2), 5);

    let barrier = bank.barrier();
    exchange_but_verdicts(&mut bank, epoch, 1, 2);
    assert_eq!([1, 2].map(|account| bank.read(account, barrier)), [Some(70), None]);
    bank.exchange_only(|hop| hop.step.epoch() < barrier);
    assert_eq!(bank.read(2, barrier), Some(35));
}

#[test]
fn p4_a_read_in_the_middle_of_an_epoch_sees_a_balance_that_the_statement_shows() {
    let mut bank = Bank::with(&[(100, 0), (500, 0)]);
    bank.send(&[transfer(1, 1, 2, 30), transfer(2, 1, 99, 20), transfer(3, 2, 1, 500)]);
    bank.send(&[transfer(4, 1, 2, 7)]);
    let barrier = bank.barrier();
    let reads = [Requests, Votes, Verdicts].map(|phase| {
        bank.exchange_only(|hop| hop.step <= phase.of(barrier));
        bank.read(1, barrier).unwrap()
    });
    assert_eq!(reads, [100, 63, 563]);
    assert_eq!(bank.statement(1), [(-30, 70), (-7, 63), (500, 563)]);
}

#[test]
fn p4_reads_that_overlap_each_wait_for_just_the_epochs_before_their_barriers() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let barriers = [(1, 100), (2, 20), (3, 3), (4, 400)].map(|(id, amount)| {
        bank.send(&[transfer(id, 1, 2, amount)]);
        bank.commit_epoch();
        bank.barrier()
    });
    let reads = barriers.map(|barrier| {
        assert_eq!(bank.read(1, barrier), None);
        bank.exchange_only(|hop| hop.step.epoch() < barrier);
        bank.read(1, barrier).unwrap()
    });
    assert_eq!(reads, [900, 880, 877, 477]);
}

#[test]
fn p6_a_debit_waits_for_a_credit_that_was_answered_before_it_was_sent() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let (credit, debit) = (transfer(1, 1, 2, 30), transfer(2, 2, 3, 30));
    bank.send(&[credit]);
    let epoch = bank.commit_epoch();
    exchange_but_verdicts(&mut bank, epoch, 1, 2);
    assert_eq!(bank.outcome(credit), Some(Settled));
    bank.send(&[debit]);
    bank.commit_epoch();
    exchange_but_verdicts(&mut bank, epoch, 1, 2);
    assert_eq!(bank.outcome(debit), None);
    bank.finish();
    assert_eq!(bank.outcome(debit), Some(Settled));
}

#[test]
fn p1_a_credit_cannot_take_the_room_of_one_that_was_answered_before_a_power_loss() {
    let (small, huge) = (transfer(1, 1, 2, 1), transfer(2, 3, 2, i64::MAX as u64));
    for (first, second) in [(small, huge), (huge, small)] {
        let mut bank = Bank::with(&[(1, 0), (0, 0), (i64::MAX, 0)]);
        let checkpoints = bank.checkpoints();
        bank.send(&[first]);
        let epoch = bank.commit_epoch();
        exchange_but_verdicts(&mut bank, epoch, first.debit.get() as u16, 2);
        assert_eq!((bank.outcome(first), bank.balance(2)), (Some(Settled), 0));
        bank.restart(checkpoints);
        bank.send(&[second]);
        bank.finish();
        assert_eq!(
            [first, second].map(|it| bank.outcome(it)),
            [Some(Settled), Some(Declined(Overflow))]
        );
    }
}

#[test]
fn p7_transfers_in_flight_finish_after_a_restart_from_checkpoints() {
    for phase in [Requests, Votes, Verdicts] {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        let (first, second) = (transfer(1, 1, 2, 70), transfer(2, 1, 2, 70));
        let checkpoints = bank.checkpoints();
        bank.send(&[first, second]);
        let epoch = bank.commit_epoch();
        bank.exchange_only(|hop| hop.step < phase.of(epoch));
        bank.restart(checkpoints);
        bank.finish();
        assert_eq!(
            (bank.outcome(first), bank.outcome(second)),
            (Some(Settled), Some(Declined(InsufficientFunds)))
        );
        assert_eq!((bank.statement(1), bank.statement(2)), (vec![(-70, 30)], vec![(70, 70)]));
    }
}
