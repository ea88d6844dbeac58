//! Payments in checkpoints and backups, and the sizes of their records.

use meridian_ledger::DeclineReason::{InsufficientFunds, TooManyHolds};
use meridian_ledger::StepOutcome::{Declined, Expired, Held, Settled, Voided};
use meridian_ledger::{
    Amount, ArchiveBatch, ArchiveOffset, BackupCut, BadCut, Balance, CheckpointImage, Command,
    CutTag, CutoffNumber, Deadline, Decline, HoldEvent, HoldNews, HoldSeconds, Mirror, MirrorImage,
    Notice, Payment, PaymentStep, Posting, PostingCause, PostingDetail, Rebuild, Record, ReturnId,
    ReturnLabel, StepAction, StepDecision, StepKey, Timestamp,
};

use super::{POST, give_back, hold, pay, payment, void};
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

/// Takes a standby's cut, and has each mirror read on to it.
fn follow(bank: &mut Bank, mirrors: &mut [Mirror], forge: fn(&mut Record)) -> Result<(), BadCut> {
    bank.queue(ADMIN, Command::StandbyCut(CutTag(2)));
    bank.run_epoch();
    for (id, mirror) in bank.placement.all().zip(&mut *mirrors) {
        let cut = bank.replica_mut(id).executor.partition_mut().take_standby_cut().unwrap();
        let mut records = bank.archive(id);
        records.iter_mut().for_each(forge);
        mirror.read(&encode(&records)[mirror.end().0 as usize..])?;
        mirror.reach(BackupCut::from_bytes(&cut.state.to_bytes()).unwrap())?;
    }
    Mirror::check_together(mirrors)
}

fn empty_mirrors(bank: &Bank) -> Vec<Mirror> {
    bank.placement.all().map(|id| Mirror::new(id, bank.placement)).collect()
}

fn images_of(mirrors: &mut [Mirror]) -> Vec<CheckpointImage> {
    Mirror::images(mirrors).unwrap().into_iter().map(MirrorImage::complete).collect()
}

#[test]
fn a_standby_derives_the_open_holds_also_across_its_own_restart() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let mut mirrors = empty_mirrors(&bank);
    bank.begin(hold(1, 1, &[(2, 30)]));
    bank.begin(hold(9, 1, &[(2, 5)]));
    follow(&mut bank, &mut mirrors, |_| {}).unwrap();
    let images = images_of(&mut mirrors);
    let holds = Mirror::holds_of(&images);
    mirrors = images.into_iter().map(|image| Mirror::resume(image, &holds)).collect();

    assert_eq!(bank.follow(9, void()), Ok(Voided));
    bank.begin(hold(2, 1, &[(2, 40)]));
    bank.begin(pay(3, 1, &[(2, 10)]));
    follow(&mut bank, &mut mirrors, |_| {}).unwrap();
    for image in images_of(&mut mirrors) {
        bank.replica_mut(image.partition()).restart(crate::replica::reload(image));
    }
    assert_eq!(bank.follow(1, POST), Ok(Settled));
    bank.set_time(1_000);
    bank.expire(1, 9);
    assert_eq!((bank.history(2), bank.funds(1)), (vec![Held, Expired], (60, 0)));
    assert_eq!(bank.funds(2), (40, 0));
    bank.finish();
}

#[test]
fn a_standby_takes_no_record_that_its_cut_does_not_vouch_for() {
    let mut bank = busy();
    let mut mirrors = empty_mirrors(&bank);
    let enlarge = |record: &mut Record| {
        if let Record::Opened(opening) = record {
            opening.balance.0 += 1;
        }
    };
    assert!(follow(&mut bank, &mut mirrors, enlarge).is_err());
}

#[test]
fn a_standbys_cut_does_not_grow_with_the_holds_and_leaves_a_backups_alone() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let home = bank.partition_of(1);
    let mut lens_after = |holds| {
        for id in holds {
            assert_eq!(bank.begin(hold(id, 1, &[(2, 1)])), Held);
        }
        let audited = bank.audit_log().len();
        let tags = [CutTag(bank.epoch().0), CutTag(u64::MAX)];
        bank.queue(ADMIN, Command::Cut(tags[0]));
        bank.queue(ADMIN, Command::StandbyCut(tags[1]));
        bank.run_epoch();
        assert_eq!(bank.audit_log().len(), audited);
        let partition = bank.replica_mut(home).executor.partition_mut();
        let (backups, standbys) = (partition.take_backup_cut(), partition.take_standby_cut());
        let (backups, standbys) = (backups.unwrap(), standbys.unwrap());
        assert_eq!([backups.tag(), standbys.tags[0]], tags);
        [backups.to_bytes().len(), standbys.state.to_bytes().len()]
    };
    let (few, many) = (lens_after(1..2), lens_after(2..4));
    assert!(many[0] > few[0] + 20 && many[1] < few[1] + 10, "{few:?} {many:?}");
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
