//! Payments in checkpoints and backups, and the sizes of their records.

use meridian_ledger::DeclineReason::{InsufficientFunds, TooManyHolds};
use meridian_ledger::StepOutcome::{Declined, Expired, Held, Settled};
use meridian_ledger::{
    Amount, ArchiveBatch, ArchiveOffset, BackupCut, Balance, Command, CutTag, CutoffNumber,
    Deadline, Decline, HoldEvent, HoldNews, HoldSeconds, Notice, Payment, PaymentStep, Posting,
    PostingCause, PostingDetail, Rebuild, Record, ReturnId, ReturnLabel, StepAction, StepDecision,
    StepKey, Timestamp,
};

use super::{POST, give_back, hold, pay, payment};
use crate::bank::{ADMIN, Bank, transfer};
use crate::proofs::encode;

/// Holds 1 and 2 are open, and payment 3 has settled.
fn busy() -> Bank {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    bank.begin(hold(1, 1, &[(2, 30)]));
    bank.begin(hold(2, 1, &[(2, 40)]));
    bank.begin(pay(3, 1, &[(2, 10)]));
    bank
}

fn check_that_it_carries_on(bank: &mut Bank) {
    assert_eq!(bank.follow(3, give_back(1, 10)), Ok(Settled));
    assert_eq!(bank.funds(1), (100, 70));
    assert_eq!(bank.race([bank.first(pay(3, 1, &[(2, 10)]))]), [None]);
    assert_eq!(bank.begin(transfer(4, 1, 2, 31).into()), Declined(InsufficientFunds));
    assert_eq!(bank.follow(1, POST), Ok(Settled));
    bank.set_time(1_000);
    bank.expire(1, 9);
    assert_eq!((bank.history(2), bank.funds(1)), (vec![Held, Expired], (70, 0)));
    assert_eq!(bank.feed(2).len(), 6);
    bank.finish();
}

#[test]
fn holds_and_recent_steps_outlast_a_restart_from_a_checkpoint() {
    let mut bank = busy();
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.exchange();
    check_that_it_carries_on(&mut bank);
}

#[test]
fn a_restored_ledger_has_the_open_holds_and_can_return_what_its_backup_holds() {
    let mut bank = busy();
    bank.queue(ADMIN, Command::Cut(CutTag(1)));
    bank.run_epoch();
    for partition in bank.placement.all() {
        let cut = bank.replica_mut(partition).executor.partition_mut().take_backup_cut().unwrap();
        let mut rebuild = Rebuild::new(BackupCut::from_bytes(&cut.to_bytes()).unwrap());
        rebuild.read(&encode(&bank.archive(partition))).unwrap();
        let restored = crate::replica::reload(rebuild.finish().unwrap().image());
        bank.replica_mut(partition).restart(restored);
    }
    check_that_it_carries_on(&mut bank);
}

#[test]
fn a_plain_transfers_command_has_not_grown() {
    assert_eq!(size_of::<Command>(), 80);
}

/// A longer record would stop every replica, and stop it again at each restart.
#[test]
fn the_longest_record_of_each_kind_fits_its_frame() {
    let (most, time, code) = (u64::MAX, Timestamp(u64::MAX), "AC04".parse().unwrap());
    let reference = "x".repeat(35).parse().unwrap();
    let [one_leg, linked] = [1, 4].map(|legs| {
        let legs = vec![(most - 1, Amount::MAX.get() / 4); legs];
        Payment { reference, ..payment(u128::MAX, most, &legs) }
    });
    let decision = |payment, action| StepDecision {
        step: PaymentStep { payment, action },
        outcome: Declined(TooManyHolds),
        time,
    };
    let label = ReturnLabel { number: 65, return_id: ReturnId([255; 16]), code };
    let previous = decision(linked, StepAction::Post).digest(&Bank::with(&[]).placement);
    let decisions = [
        decision(linked, StepAction::Pay(Deadline::LATEST)),
        decision(linked, StepAction::Hold(Deadline::LATEST, HoldSeconds::MAX)),
        decision(linked, StepAction::Post),
        decision(linked, StepAction::Void(code)),
        decision(linked, StepAction::Expire),
        decision(one_leg, StepAction::Return { label, left: Amount::MAX, previous }),
    ];
    let (Payment { id: transfer, debit: account, legs, .. }, mark) = (linked, Default::default());
    let (member, cutoff) = (65_535.try_into().unwrap(), CutoffNumber(most));
    // No archive reaches 2^63 bytes.
    let (previous, skip_link) = (ArchiveOffset(most / 2), most / 2);
    let (change, balance, counterparty) = (-i64::MAX, Balance(-i64::MAX), Some(account));
    let posting = Posting {
        transfer,
        account,
        member,
        change,
        balance,
        cutoff,
        time,
        counterparty,
        previous,
        skip_link,
        mark,
    };
    let (first, total, event) = (legs.first(), legs.total(), HoldEvent::Held { expires: time });
    let hold = HoldNews { transfer, debit: account, first, total, reference, event, time };
    let key = StepKey { id: transfer, number: 65 };
    let decline =
        Decline { key, debit: account, first, total, reference, reason: TooManyHolds, time };
    let others = [
        Record::StepPosted(
            posting,
            PostingDetail { cause: PostingCause::Return(label), reference },
        ),
        Record::Notified(member, Notice { account, hold, cutoff, by_operator: false }, mark),
        Record::Declined(member, decline),
    ];
    let len = |record: Record| {
        let mut batch = ArchiveBatch::default();
        let at = batch.push(&record);
        assert_eq!(Record::decode(&batch.bytes, at), Ok((record, batch.bytes.len())));
        batch.bytes.len()
    };
    let records = decisions.map(Record::StepDecided).into_iter().chain(others);
    assert_eq!(Vec::from_iter(records.map(len)), [165, 168, 158, 163, 158, 140, 168, 145, 112]);
    assert_eq!(Record::LEN_MAX, 168);
}
