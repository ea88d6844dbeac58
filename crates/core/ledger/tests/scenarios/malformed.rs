//! A message, a receipt or an entry that has been corrupted may stop a replica with a `Divergence`.
//! It must not cause a panic, and a wrong result must not become stable.

use meridian_ledger::Change::{Close, Fund};
use meridian_ledger::{AdminAction, Command, CutTag, PartitionId, PassMessage, Receipt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bank::{ADMIN, Bank, account, opening, transfer};
use crate::payments::{give_back, hold, pay, post, void};
use crate::receipts::replay;

/// The bytes, with each one in turn changed, left out, or replaced by an extreme number.
fn corruptions(bytes: &[u8]) -> Vec<Vec<u8>> {
    let extremes = [i128::MAX, i128::MIN, i64::MAX.into(), i64::MIN.into(), 1 << 62, 1 << 14, 0];
    let extremes = extremes.map(|number| postcard::to_stdvec(&number).unwrap());
    let at = |(place, &byte): (usize, &u8)| {
        let changes = [vec![], vec![byte ^ 1], vec![byte ^ 2], vec![byte.wrapping_add(1)]];
        let spliced =
            move |middle: Vec<u8>| [&bytes[..place], &middle, &bytes[place + 1..]].concat();
        changes.into_iter().chain(extremes.clone()).map(spliced)
    };
    bytes.iter().enumerate().flat_map(at).collect()
}

/// The corruptions of a value that can still be decoded.
pub fn corrupted<T: DeserializeOwned + PartialEq + Serialize>(value: &T) -> Vec<T> {
    let corruptions = corruptions(&postcard::to_stdvec(value).unwrap());
    let decoded = corruptions.iter().filter_map(|bytes| postcard::from_bytes(bytes).ok());
    decoded.filter(|corrupted| corrupted != value).collect()
}

/// A bank whose last two epochs have not been executed. Their messages use every field.
fn bank_busy_with_transfers() -> Bank {
    let mut bank = Bank::with(&[(50, 0), (i64::MAX - 10, 0), (5, 5)]);
    bank.send(&[transfer(1, 1, 2, 6), transfer(2, 3, 2, 6), transfer(3, 1, 9, 1)]);
    bank.send_chain(&[transfer(4, 3, 1, 7), transfer(5, 3, 1, 7)]);
    bank.send_ordered(2, &[transfer(6, 1, 3, 20), transfer(7, 3, 1, 15), transfer(8, 9, 1, 1)]);
    bank.queue(bank.partition_of(4), opening(4, 1, 0));
    bank.send_op(1, AdminAction::Change(Close(account(1))));
    bank.send_op(2, AdminAction::Change(Fund(account(3), 9.try_into().unwrap())));
    bank.send_op(3, AdminAction::CutOff);
    bank.send_verify(1);
    bank.queue(ADMIN, Command::Cut(CutTag(1)));
    bank.commit_epoch();
    bank.commit_epoch();
    bank
}

/// Likewise, with every kind of step, and the calls of a member.
fn bank_busy_with_payments() -> Bank {
    let mut bank = Bank::with_payments(&[(50, 0), (0, 0), (5, 5)]);
    let overdue = crate::payments::before(1, hold(1, 1, &[(2, 6)]));
    bank.race(
        [overdue, hold(2, 1, &[(2, 6)]), hold(3, 3, &[(1, 1)]), pay(4, 1, &[(3, 2)])]
            .map(|it| bank.first(it)),
    );
    let member = 1.try_into().unwrap();
    bank.change(9, meridian_ledger::Change::SetQuota(member, 1));
    bank.queue(ADMIN, crate::members::own_opening(1, 7));
    bank.queue(ADMIN, Command::Position(meridian_ledger::CallRef(0), member));
    bank.send_op(10, AdminAction::CutOff);
    bank.set_time(1);
    bank.queue(bank.partition_of(1), Command::Expire(1));
    for (id, follow_up) in [(2, post(5)), (3, void()), (4, give_back(1, 1))] {
        bank.send_step(bank.prepare(id, follow_up).unwrap());
    }
    bank.send_step(bank.first(hold(5, 1, &[(2, 6), (3, 1)])));
    bank.commit_epoch();
    bank.commit_epoch();
    bank
}

/// Likewise, with an ordered batch of every kind of row.
fn bank_busy_with_ordered_payments() -> Bank {
    let mut bank = Bank::with_payments(&[(50, 0), (0, 0), (5, 5)]);
    let plain = [transfer(2, 2, 3, 4), transfer(5, 3, 1, 1)].map(Into::into);
    let (fee, unfunded) = (pay(1, 1, &[(2, 9), (3, 1)]), pay(4, 2, &[(1, 6)]));
    bank.queue_batch(2, &[fee, plain[0], hold(3, 3, &[(1, 12)]), unfunded, plain[1]]);
    bank.commit_epoch();
    bank.commit_epoch();
    bank
}

const BUSY_BANKS: [fn() -> Bank; 3] =
    [bank_busy_with_transfers, bank_busy_with_payments, bank_busy_with_ordered_payments];

#[test]
fn a_corrupt_message_causes_no_panic_and_stops_a_replica_before_its_epoch_is_stable() {
    for busy_bank in BUSY_BANKS {
        let mut messages = Vec::new();
        let record = |hop, message: PassMessage| {
            // The first byte gives the phase. A message of another phase is simply ignored.
            let phase = |message: &PassMessage| match postcard::to_stdvec(message).unwrap()[0] {
                9 => 2,
                10 => 0,
                kind => kind % 3,
            };
            let same_phase =
                corrupted(&message).into_iter().filter(|it| phase(it) == phase(&message));
            messages.extend(same_phase.map(|corrupted| (hop, corrupted)));
            Some(message)
        };
        busy_bank().try_exchange(record).unwrap();
        assert!(messages.len() > 2_000, "{}", messages.len());
        for (target, corrupted) in messages {
            let mut bank = busy_bank();
            let carry =
                |hop, message| Some(if hop == target { corrupted.clone() } else { message });
            let result = bank.try_exchange(carry).and_then(|()| {
                bank.commit_epoch();
                bank.try_exchange(|_, message| Some(message))
            });
            assert!(result.is_err(), "{target:?} {corrupted:?}");
        }
    }
}

#[test]
fn a_corrupt_receipt_causes_no_panic_and_no_wrong_result() {
    for busy_bank in BUSY_BANKS {
        let mut bank = busy_bank();
        bank.exchange();
        bank.commit_epoch();
        for partition in bank.placement.all() {
            let mut log = bank.logs[partition.index()].clone();
            let receipts = log.last().unwrap().receipts.clone();
            assert_eq!(receipts.len(), 2);
            for (place, receipt) in receipts.iter().enumerate() {
                for corrupted in [corrupted(receipt), with_corrupt_messages(receipt)].concat() {
                    log.last_mut().unwrap().receipts.clone_from(&receipts);
                    log.last_mut().unwrap().receipts[place] = corrupted;
                    if let Ok(replica) = replay(&bank, partition, &log) {
                        assert!(bank.replica(partition).archive.starts_with(&replica.archive));
                    }
                }
            }
        }
    }
}

#[test]
fn a_corrupt_receipt_is_not_logged_unless_it_still_replays_to_the_right_result() {
    for busy_bank in BUSY_BANKS {
        let mut bank = busy_bank();
        bank.exchange();
        let mut later = busy_bank();
        later.exchange();
        later.commit_epoch();
        for partition in bank.placement.all() {
            let (leader, mut log) =
                (&bank.replica(partition).executor, later.logs[partition.index()].clone());
            let receipts = log.last().unwrap().receipts.clone();
            assert_eq!(receipts.len(), 2);
            for (place, receipt) in receipts.iter().enumerate() {
                assert_eq!(leader.check_receipt(receipt), Ok(()));
                for corrupted in [corrupted(receipt), with_corrupt_messages(receipt)].concat() {
                    if leader.check_receipt(&corrupted).is_ok() {
                        log.last_mut().unwrap().receipts.clone_from(&receipts);
                        log.last_mut().unwrap().receipts[place] = corrupted;
                        let replica = replay(&bank, partition, &log).unwrap();
                        assert_eq!(replica.partition().digest(), leader.partition().digest());
                    }
                }
            }
        }
    }
}

/// A receipt holds its messages as a string of bytes, whose length must be made to fit again.
fn with_corrupt_messages(receipt: &Receipt) -> Vec<Receipt> {
    let (epoch, checksums, messages): (u64, [u8; 16], Vec<u8>) =
        postcard::from_bytes(&postcard::to_stdvec(receipt).unwrap()).unwrap();
    let encode = |messages| postcard::to_stdvec(&(epoch, checksums, messages)).unwrap();
    let receipts = corruptions(&messages).into_iter().map(encode);
    receipts.map(|bytes| postcard::from_bytes(&bytes).unwrap()).collect()
}

#[test]
fn a_corrupt_entry_causes_no_panic() {
    for busy_bank in BUSY_BANKS {
        let mut bank = busy_bank();
        bank.exchange();
        bank.commit_epoch();
        for partition in (0..4).map(PartitionId) {
            let log = &bank.logs[partition.index()];
            for (place, entry) in log.iter().enumerate() {
                for corrupted in corrupted(entry) {
                    let log = [&log[..place], &[corrupted], &log[place + 1..]].concat();
                    drop(replay(&bank, partition, &log));
                }
            }
        }
    }
}
