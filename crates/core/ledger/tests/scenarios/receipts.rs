//! Replay from receipts, stable epochs, and the detection of wrong results.

use meridian_ledger::Outcome::Settled;
use meridian_ledger::{
    ArchiveBatch, Command, CutTag, Divergence, Entry, Epoch, Partition, PartitionId, PassMessage,
    Rebuild, Transfer, TransferId,
};

use crate::bank::Phase::{self, Requests, Verdicts, Votes};
use crate::bank::{ADMIN, Bank, DEDUP_WINDOW, Hop, transfer};
use crate::payments::hold;
use crate::replica::Replica;

const DEBIT: PartitionId = PartitionId(1);
const CREDIT: PartitionId = PartitionId(2);

/// A replica that has nothing but this log.
pub fn replay(bank: &Bank, partition: PartitionId, log: &[Entry]) -> Result<Replica, Divergence> {
    let empty = Partition::with_dedup_window(partition, bank.placement, DEDUP_WINDOW);
    let mut replica = Replica::new(empty);
    log.iter().try_for_each(|entry| replica.executor.commit(entry.clone()))?;
    replica.run().map(|_| replica)
}

/// A bank in which account 1 pays account 2 in the last epoch, which has not been executed. The
/// transfer's ID belongs to neither account's partition.
fn bank_paying(balance: i64, amount: u64) -> (Bank, Transfer) {
    let mut bank = Bank::with(&[(balance, 0), (0, 0)]);
    let id = (1..).find(|&id| bank.placement.of_id(TransferId(id)) == PartitionId(3)).unwrap();
    let payment = transfer(id, 1, 2, amount);
    bank.send(&[payment]);
    bank.commit_epoch();
    (bank, payment)
}

/// Executes the last epoch, with one message taken from another bank's history.
fn exchange_with_message_of(
    bank: &mut Bank,
    mut other: Bank,
    (from, to, phase): (PartitionId, PartitionId, Phase),
) -> Result<(), (PartitionId, Divergence)> {
    other.exchange();
    let wrong = Hop { from, to, step: phase.of(bank.epoch()) };
    let message: &PassMessage = other.replica(from).executor.message(to, wrong.step).unwrap();
    bank.try_exchange(|hop, right| Some(if hop == wrong { message.clone() } else { right }))
}

#[test]
fn a_partitions_state_answers_and_archive_follow_from_its_own_log() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (5, 5)]);
    for id in 0..20 {
        bank.submit_all([transfer(id, 1, 2, 9), transfer(id + 1, 2, 3, 4), transfer(99, 3, 1, 1)]);
    }
    bank.finish();
    for partition in bank.placement.all() {
        let alone = replay(&bank, partition, &bank.logs[partition.index()]).unwrap();
        assert_eq!(alone.partition().epoch(), bank.epoch().previous());
        assert_eq!(alone.archive, bank.replica(partition).archive);
        assert_eq!(alone.events, bank.replica(partition).events);
    }
}

#[test]
fn receipts_that_another_thread_has_compressed_pass_their_check_and_replay_alone() {
    let logged_bytes = [false, true].map(|is_packed_aside| {
        let mut bank = Bank::with_payments(&[(1_000, 0), (0, 0)]);
        (1..200).for_each(|id| bank.send_step(bank.first(hold(id, 1, &[(2, 3)]))));
        let epoch = bank.run_epoch();
        let executor = &bank.replica(CREDIT).executor;
        let packing = executor.receipt_packing(epoch).filter(|_| is_packed_aside);
        std::thread::scope(|scope| _ = scope.spawn(|| packing.map(|it| it.run())));
        let receipt = executor.receipt(epoch).unwrap();
        assert_eq!(executor.check_receipt(&receipt), Ok(()));
        bank.finish();
        let alone = replay(&bank, CREDIT, &bank.logs[CREDIT.index()]).unwrap();
        assert_eq!(alone.archive, bank.replica(CREDIT).archive);
        receipt.len_in_bytes()
    });
    assert!(logged_bytes[1] < logged_bytes[0] / 2, "{logged_bytes:?}");
}

#[test]
fn a_replica_that_has_some_of_an_epochs_messages_takes_the_rest_from_the_receipt() {
    let (mut bank, _) = bank_paying(100, 30);
    let mut behind = replay(&bank, CREDIT, &bank.logs[CREDIT.index()]).unwrap();
    bank.exchange();
    for sender in [ADMIN, DEBIT] {
        while let Some(step) = behind.executor.awaited(sender)
            && step < Verdicts.of(bank.epoch())
        {
            let message = bank.replica(sender).executor.message(CREDIT, step).unwrap();
            behind.executor.receive(sender, step, message.clone());
        }
    }
    behind.run().unwrap();
    bank.commit_epoch();
    behind.take_entry(&bank.logs[CREDIT.index()]).unwrap();
    behind.run().unwrap();
    assert_eq!(behind.partition().digest(), bank.replica(CREDIT).partition().digest());
    assert_eq!(behind.archive, bank.replica(CREDIT).archive);
}

#[test]
fn an_epoch_is_stable_only_once_every_log_has_its_receipt() {
    for slow in (0..4).map(PartitionId) {
        let (mut bank, _) = bank_paying(100, 30);
        let epoch = bank.epoch();
        let stable =
            |bank: &Bank| [0, 1, 2, 3].map(|it| bank.replica(PartitionId(it)).executor.stable());
        bank.withholds_receipts = Some(slow);
        (0..5).for_each(|_| _ = bank.run_epoch());
        assert_eq!(stable(&bank), [epoch.previous(); 4], "{slow:?}");
        bank.withholds_receipts = None;
        let last = bank.run_epoch();
        assert_eq!(stable(&bank), [last.previous(); 4], "{slow:?}");
    }
}

#[test]
fn p7_a_replica_keeps_what_it_sent_until_the_epoch_is_stable_and_no_longer() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let checkpoint = bank.checkpoints().remove(CREDIT.index());
    bank.submit(transfer(1, 1, 2, 30));
    let verdicts = Verdicts.of(bank.epoch());
    bank.withholds_receipts = Some(CREDIT);
    (0..5).for_each(|_| _ = bank.run_epoch());
    bank.restart(vec![checkpoint]);
    bank.exchange();
    assert_eq!(bank.balance(2), 30);
    bank.withholds_receipts = None;
    bank.finish();
    assert_eq!(bank.replica(DEBIT).executor.message(CREDIT, verdicts), None);
}

#[test]
fn p7_partitions_whose_checkpoints_are_of_different_epochs_recover_from_a_power_loss() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let checkpoints = [2, 0, 3, 1].map(|partition| {
        let id = 2 * partition as u128;
        bank.submit_all([transfer(id, 1, 2, 10), transfer(id + 1, 1, 3, 1)]);
        bank.checkpoints().remove(partition)
    });
    bank.withholds_receipts = Some(CREDIT);
    assert_eq!(bank.submit(transfer(20, 2, 3, 40)), Some(Settled));
    bank.run_epoch();
    bank.restart(checkpoints.into());
    bank.withholds_receipts = None;
    bank.exchange();
    bank.finish();
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [56, 0, 44]);
}

#[test]
fn the_epochs_of_a_ledger_that_was_restored_from_a_backup_become_stable() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.queue(ADMIN, Command::Cut(CutTag(1)));
    bank.submit(transfer(1, 1, 2, 30));
    let restore = |partition| {
        let mut archive = ArchiveBatch::default();
        bank.archive(partition).iter().for_each(|record| _ = archive.push(record));
        let cut = bank.replica_mut(partition).executor.partition_mut().take_backup_cut();
        let mut rebuild = Rebuild::new(*cut.unwrap());
        rebuild.read(&archive.bytes).unwrap();
        rebuild.finish().unwrap().image()
    };
    let images = [0, 1, 2, 3].map(PartitionId).map(restore);
    bank.restart(images.into());
    assert_eq!(bank.submit(transfer(2, 2, 1, 30)), Some(Settled));
    bank.finish();
}

#[test]
fn a_replica_whose_result_differs_from_the_committed_receipt_stops() {
    let ((mut bank, _), (mut other, _)) = (bank_paying(100, 30), bank_paying(100, 31));
    let epoch = bank.epoch();
    for bank in [&mut bank, &mut other] {
        bank.exchange();
    }
    bank.commit_epoch();
    // One replica has executed the epoch when the receipt commits, and the other replays it later.
    let receipt = bank.logs[DEBIT.index()].last().unwrap().clone();
    let mut log = other.logs[DEBIT.index()].clone();
    log.push(receipt.clone());
    assert_eq!(other.replica_mut(DEBIT).executor.commit(receipt), Err(Divergence::Receipt(epoch)));
    assert_eq!(replay(&bank, DEBIT, &log).err(), Some(Divergence::Receipt(epoch)));
}

#[test]
fn the_digest_covers_the_balances_that_an_epoch_posts_although_no_message_holds_them() {
    let digests = [100, 101].map(|balance| {
        let (mut bank, _) = bank_paying(balance, 30);
        bank.exchange();
        [DEBIT, CREDIT].map(|partition| bank.replica(partition).partition().digest())
    });
    assert_ne!(digests[0][0], digests[1][0]);
    assert_eq!(digests[0][1], digests[1][1]);
}

#[test]
fn p3_an_epoch_in_which_a_credit_has_no_debit_never_becomes_stable() {
    let ((mut bank, _), (funded, _)) = (bank_paying(0, 30), bank_paying(100, 30));
    let epoch = bank.epoch();
    exchange_with_message_of(&mut bank, funded, (DEBIT, CREDIT, Verdicts)).unwrap();
    assert_eq!((bank.balance(1), bank.balance(2)), (0, 30));
    bank.commit_epoch();
    let result = bank.try_exchange(|_, message| Some(message));
    assert_eq!(result, Err((ADMIN, Divergence::Traffic(epoch))));
    assert!(bank.placement.all().all(|it| bank.replica(it).executor.stable() < epoch));
}

#[test]
fn a_replica_stops_at_votes_or_verdicts_that_do_not_answer_its_requests() {
    for (from, to, phase) in [(CREDIT, DEBIT, Votes), (DEBIT, CREDIT, Verdicts)] {
        let ((mut bank, _), mut idle) = (bank_paying(100, 30), Bank::with(&[(100, 0), (0, 0)]));
        idle.commit_epoch();
        let result = exchange_with_message_of(&mut bank, idle, (from, to, phase));
        assert_eq!(result, Err((to, Divergence::Message)), "{phase:?}");
    }
}

#[test]
fn p3_a_replica_stops_rather_than_post_a_credit_that_overflows() {
    let (funded, payment) = bank_paying(100, 30);
    let mut bank = Bank::with(&[(100, 0), (i64::MAX, 0)]);
    bank.send(&[payment]);
    bank.commit_epoch();
    let result = exchange_with_message_of(&mut bank, funded, (DEBIT, CREDIT, Verdicts));
    assert_eq!((result, bank.balance(2)), (Err((CREDIT, Divergence::Message)), i64::MAX));
}

#[test]
fn a_message_that_is_not_the_awaited_one_is_ignored() {
    let (mut bank, payment) = bank_paying(100, 30);
    let (epoch, mut other) = (bank.epoch(), bank_paying(100, 31).0);
    other.exchange();
    let sent = |phase: Phase| other.replica(DEBIT).executor.message(CREDIT, phase.of(epoch));
    for (sender, step, phase) in [
        (DEBIT, Requests.of(epoch.previous()), Requests),
        (DEBIT, Requests.of(epoch.next()), Requests),
        (DEBIT, Requests.of(epoch), Verdicts),
        (CREDIT, Requests.of(epoch), Requests),
        (PartitionId(4), Requests.of(epoch), Requests),
    ] {
        bank.replica_mut(CREDIT).executor.receive(sender, step, sent(phase).unwrap().clone());
    }
    bank.finish();
    assert_eq!((bank.outcome(payment), bank.balance(2)), (Some(Settled), 30));
}

#[test]
fn a_replica_stops_at_a_log_that_repeats_an_epoch_or_leaves_out_a_receipt() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.finish();
    let (mut repeats, mut omits) = (bank.logs[1].clone(), bank.logs[1].clone());
    repeats[2].epoch = Epoch(2);
    omits[1].receipts.clear();
    for log in [repeats, omits] {
        assert_eq!(replay(&bank, DEBIT, &log).err(), Some(Divergence::Log(Epoch(2))));
    }
}

#[test]
fn a_receipt_that_is_logged_twice_is_not_counted_twice() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let (receipts, epoch) = (bank.logs[1].last().unwrap().receipts.clone(), bank.epoch().next());
    let repeated = receipts[0].epoch;
    bank.replica_mut(DEBIT).executor.commit(Entry { epoch, receipts, ..Entry::default() }).unwrap();
    [0, 2, 3].into_iter().for_each(|log| bank.commit(PartitionId(log), epoch));
    let result = bank.try_exchange(|_, message| Some(message));
    assert_eq!(result, Err((ADMIN, Divergence::Log(repeated))));
}
