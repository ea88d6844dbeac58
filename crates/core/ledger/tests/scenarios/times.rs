//! The settlement time.

use meridian_ledger::{
    Change, Decision, Divergence, PartitionId, Posting, Record, Timestamp, TransferId,
};

use crate::bank::Phase::Requests;
use crate::bank::{ADMIN, Bank, Hop, account, transfer};
use crate::receipts::replay;

/// The times of the decision and the postings under this ID, in all partitions.
fn times(bank: &Bank, id: u128) -> Vec<u64> {
    let records = bank.placement.all().flat_map(|it| bank.replica(it).archive.clone());
    let time = |(_, record)| match record {
        Record::Posted(Posting { transfer, time, .. }) => (transfer.0 == id).then_some(time.0),
        Record::Decided(Decision { transfer, time, .. }) => (transfer.id.0 == id).then_some(time.0),
        _ => None,
    };
    records.filter_map(time).collect()
}

#[test]
fn both_legs_and_the_decision_get_the_greatest_time_even_from_a_log_that_has_no_transfer() {
    for fastest in 0..4 {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        bank.clocks = [Timestamp(500); 4];
        bank.clocks[fastest] = Timestamp(700);
        bank.submit(transfer(1, 1, 2, 30));
        bank.finish();
        assert_eq!(times(&bank, 1), [700; 3]);
        for partition in bank.placement.all() {
            let alone = replay(&bank, partition, &bank.logs[partition.index()]).unwrap();
            assert_eq!(alone.archive, bank.replica(partition).archive);
        }
    }
}

#[test]
fn the_time_never_goes_back_even_after_a_restart() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.clocks = [Timestamp(700); 4];
    bank.run_epoch();
    bank.clocks = [Timestamp(500); 4];
    bank.run_epoch();
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.submit(transfer(1, 1, 2, 101));
    bank.change(2, Change::Fund(account(1), 5.try_into().unwrap()));
    bank.finish();
    assert_eq!([times(&bank, 1), times(&bank, 2)], [[700], [700]]);
}

#[test]
fn an_epoch_whose_time_differs_between_partitions_never_becomes_stable() {
    let [mut bank, mut other] = [500, 700].map(|time| {
        let mut bank = Bank::with(&[(100, 0), (0, 0)]);
        bank.clocks[3] = Timestamp(time);
        let id = (1..).find(|&id| bank.placement.of_id(TransferId(id)) == ADMIN).unwrap();
        bank.send(&[transfer(id, 1, 2, 30)]);
        bank.commit_epoch();
        bank
    });
    other.exchange();
    let epoch = bank.epoch();
    let wrong = Hop { from: PartitionId(3), to: PartitionId(2), step: Requests.of(epoch) };
    let message = other.replica(wrong.from).executor.message(wrong.to, wrong.step).unwrap();
    bank.try_exchange(|hop, right| Some(if hop == wrong { message.clone() } else { right }))
        .unwrap();
    bank.commit_epoch();
    let result = bank.try_exchange(|_, message| Some(message));
    assert_eq!(result, Err((ADMIN, Divergence::Traffic(epoch))));
}
