//! A history that a recovery has given up gives way, unless this node has vouched for it.

use std::fs;
use std::io::ErrorKind;
use std::sync::mpsc;

use ledger::{ArchiveBatch, Record};
use node::disk::{Done, Job, LookupResult, Replayed};
use replication::NodeId;

use crate::books::{Books, Settled};
use crate::fetching::{newcomer_at, packed_len};
use crate::machine::{Machine, PARTITION, open_books, wait_until};

/// The survivors' history. It shares only its openings with that of `Machine::with_history`.
fn go_on_differently(machine: &Machine, transfers: usize) -> (Books, Vec<Settled>) {
    let (mut books, opened) = open_books();
    books.counting_ids = true;
    machine.submit(Job::Archive(PARTITION, opened.into()));
    let decisions = machine.settle(&mut books, transfers);
    (books, decisions)
}

/// It has copied enough of the holder's archive to have stored some of the index.
fn survivor_of_a_broken_copy() -> (Machine, Vec<Settled>) {
    let (holder, _, lost) = Machine::with_history(150_000);
    let survivor = newcomer_at(&holder);
    survivor
        .wire
        .after(packed_len(&holder, 0) * 9 / 10, |_| Err(ErrorKind::ConnectionReset.into()));
    assert!(survivor.fetch().is_none());
    (survivor, lost)
}

fn expect_only(machine: &mut Machine, books: &Books, decisions: &[Settled], lost: &[Settled]) {
    for _ in 0..2 {
        machine.expect_to_recall(decisions);
        machine.expect_archive_end(books.ledger.archive_end());
        let findings = machine.look_up(lost.iter().map(|(decision, _)| decision.transfer.id));
        assert!(findings.iter().all(|finding| matches!(finding, LookupResult::AbsentBelow(_))));
        assert_eq!(machine.archive_bytes().len() as u64, books.ledger.archive_end().0);
        machine.restart();
    }
}

#[test]
fn a_survivor_that_had_copied_part_of_it_goes_on_with_its_own() {
    let (mut survivor, lost) = survivor_of_a_broken_copy();
    let (books, decisions) = go_on_differently(&survivor, 5_000);
    survivor.checkpoint(&books, 5);
    expect_only(&mut survivor, &books, &decisions, &lost);
}

#[test]
fn a_survivor_that_had_copied_part_of_it_fetches_anothers() {
    let ((mut survivor, lost), source) =
        (survivor_of_a_broken_copy(), Machine::founder(&[PARTITION]));
    let (books, decisions) = go_on_differently(&source, 5_000);
    source.checkpoint(&books, 5);
    survivor.connect_to(&source);
    assert!(survivor.fetch().is_some());
    assert!(survivor.archive_bytes() == source.archive_bytes());
    expect_only(&mut survivor, &books, &decisions, &lost);
}

#[test]
fn a_copy_that_is_still_under_way_fails() {
    let (holder, _, lost) = Machine::with_history(20_000);
    let mut survivor = newcomer_at(&holder);
    let ((stall, stalled), (resume, resumed)) = (mpsc::channel(), mpsc::channel());
    survivor.wire.after(packed_len(&holder, 0) / 2, move |_| {
        stall.send(()).unwrap();
        resumed.recv().map_err(std::io::Error::other)
    });
    survivor.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    stalled.recv().unwrap();
    let (books, decisions) = go_on_differently(&survivor, 50);
    survivor.checkpoint(&books, 5);

    resume.send(()).unwrap();
    assert!(matches!(survivor.next(), Ok(Done::FetchFailed(PARTITION))));
    expect_only(&mut survivor, &books, &decisions, &lost);
}

#[test]
fn it_is_found_out_though_it_ends_as_the_true_history_does() {
    let (source, _, decisions) = Machine::with_history(100);
    let true_bytes = source.archive_bytes();
    let (mut decision, at) = decisions[50];
    decision.transfer.id.0 ^= 1;
    let mut other = ArchiveBatch::at(at);
    other.push(&Record::Decided(decision));
    let [before, after] = [at, other.end()].map(|position| position.0 as usize);
    let mut machine = newcomer_at(&source);
    machine.crash();
    let bytes = [&true_bytes[..before], &other.bytes, &true_bytes[after..]].concat();
    fs::write(machine.path("archive/0/000000000000.segment"), bytes).unwrap();
    machine.start();

    assert!(machine.fetch().is_some());
    assert!(machine.archive_bytes() == true_bytes);
    machine.expect_to_recall(&decisions);
}

#[test]
fn it_is_not_quoted_while_nothing_confirms_it() {
    let (mut machine, _, lost) = Machine::with_history(100);
    machine.crash();
    fs::remove_file(machine.path("checkpoints/0")).unwrap();
    machine.start();
    assert!(matches!(machine.look_up([lost[0].0.transfer.id])[..], [LookupResult::AbsentBelow(_)]));
}

#[test]
fn a_node_that_has_vouched_for_it_neither_fetches_nor_continues_another() {
    let ((machine, ..), source) = (Machine::with_history(100), Machine::founder(&[PARTITION]));
    let (books, _) = go_on_differently(&source, 50);
    source.checkpoint(&books, 10);
    machine.connect_to(&source);
    assert!(matches!(machine.fetch_after(Replayed::default()), Done::FetchContradicted(..)));

    go_on_differently(&machine, 50);
    assert!(machine.next().unwrap_err().to_string().contains("is not of the cluster's history"));
}

#[test]
fn records_that_a_replay_may_yet_confirm_are_not_replaced() {
    let ((source, ..), mut machine) = (Machine::with_history(100), Machine::founder(&[PARTITION]));
    let (books, decisions) = go_on_differently(&machine, 1);
    machine.expect_to_recall(&decisions);
    machine.restart();
    machine.connect_to(&source);
    let (held, archive_end) = (machine.archive_bytes(), books.ledger.archive_end());
    let replayed = Replayed { archive_end, ..Replayed::default() };
    assert!(matches!(machine.fetch_after(replayed), Done::FetchFailed(_)));
    assert!(machine.archive_bytes() == held);
    go_on_differently(&machine, 1);
    machine.expect_to_recall(&decisions);
    assert!(matches!(machine.fetch_after(Replayed::default()), Done::FetchContradicted(..)));
}

/// No byte differs here, so no comparison would stop the fetch.
#[test]
fn a_fetch_does_not_overtake_the_records_of_the_replay() {
    let [machine, source] = [(); 2].map(|()| Machine::founder(&[PARTITION]));
    let (books, _) = go_on_differently(&source, 50);
    source.checkpoint(&books, 10);
    machine.connect_to(&source);
    let (mut own, opened) = open_books();
    let (lost, decisions) = own.settle(1);
    let replayed = Replayed { epoch: own.ledger.epoch(), archive_end: lost.end() };
    assert!(matches!(machine.fetch_after(replayed), Done::FetchFailed(_)));
    [opened, lost]
        .into_iter()
        .for_each(|batch| machine.submit(Job::Archive(PARTITION, batch.into())));
    machine.expect_to_recall(&decisions);
    assert!(matches!(machine.fetch_after(replayed), Done::FetchContradicted(..)));
}

#[test]
fn a_later_checkpoint_with_fewer_records_is_of_another_history() {
    let [machine, source] = [(); 2].map(|()| Machine::founder(&[PARTITION]));
    let ((own, _), (books, _)) = (go_on_differently(&machine, 1), go_on_differently(&source, 0));
    source.checkpoint(&books, 10);
    machine.connect_to(&source);
    let (epoch, archive_end) = (books.ledger.epoch(), own.ledger.archive_end());
    let fetch_in = |epoch| machine.fetch_after(Replayed { epoch, archive_end });
    assert!(matches!(fetch_in(epoch), Done::FetchContradicted(..)));
    assert!(matches!(fetch_in(epoch.next()), Done::Fetched(_)), "the source is only behind");
}

#[test]
fn a_repair_does_not_bring_it_back() {
    let [mut survivor, sound] = [(); 2].map(|()| Machine::founder(&[PARTITION]));
    let (books, decisions) = go_on_differently(&survivor, 5_000);
    survivor.checkpoint(&books, 5);
    go_on_differently(&sound, 5_000);
    sound.checkpoint(&books, 5);
    let ((lost, ..), true_bytes) = (Machine::with_history(5_000), survivor.archive_bytes());

    // The last record that the two histories share.
    survivor.crash();
    survivor.unpack_archive();
    survivor.flip_in_archive(open_books().1.end().0 - 1);
    let damaged_bytes = survivor.archive_bytes();
    survivor.connect_to(&lost);
    survivor.start();
    wait_until("it has asked twice", || {
        survivor.wire.connections() >= 2 || survivor.archive_bytes() != damaged_bytes
    });
    survivor.connect_to(&sound);
    survivor.expect_to_recall(&decisions);
    wait_until("it is repaired", || survivor.archive_bytes() == true_bytes);
}
