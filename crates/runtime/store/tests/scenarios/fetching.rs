//! A replica that is far behind copies what it lacks, once, and never takes in damage.

use std::fs;
use std::io::ErrorKind;
use std::sync::mpsc;
use std::time::Duration;

use node::disk::{Done, Job};
use replication::NodeId;

use crate::machine::{
    FIRST_PACKED, FIRST_PLAIN, Machine, PARTITION, cut, flip, len_of, open_books, overwrite,
    wait_until,
};

/// The most that is in flight when a fetch is cut off, with room for the protocol's own bytes.
const STEP_LEN: u64 = 257 << 10;

pub fn newcomer_at(source: &Machine) -> Machine {
    let mut machine = Machine::blank();
    machine.start();
    machine.connect_to(source);
    machine
}

/// About what a fetch is sent of the archive, from this segment on.
pub fn packed_len(machine: &Machine, first: u64) -> u64 {
    const TABLE_LEN: u64 = 16 << 10;
    let len = |number| len_of(&machine.path(&format!("archive/0/{number:012}.packed")));
    (first..9).map(|number| len(number).saturating_sub(TABLE_LEN)).sum()
}

fn checkpoint_len(machine: &Machine) -> u64 {
    len_of(&machine.path("checkpoints/0"))
}

#[test]
fn an_empty_disk_becomes_a_copy_of_its_peer() {
    let (source, books, decisions) = Machine::with_history(400_000);
    let mut machine = newcomer_at(&source);
    machine.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    let Ok(Done::Fetching { bytes_done: 0, bytes_total, .. }) = machine.next_or_progress() else {
        panic!()
    };
    assert_eq!(bytes_total, books.ledger.archive_end().0 + checkpoint_len(&source));
    let Ok(Done::Fetched(checkpoint)) = machine.next() else { panic!("the fetch failed") };
    assert_eq!((checkpoint.applied.index, checkpoint.ledger.account_count()), (10, 100));

    assert!(machine.path("archive/0/000000000001.packed").exists());
    assert!(machine.archive_bytes() == source.archive_bytes());
    machine.expect_to_recall(&decisions);
    assert_eq!(machine.restart().checkpoints[0].applied.index, 10);
}

#[test]
fn a_crash_at_any_step_of_a_fetch_loses_no_more_than_that_step() {
    let (source, _, decisions) = Machine::with_history(50_000);
    let archive_len = packed_len(&source, 0);
    let whole = archive_len + checkpoint_len(&source);
    for crash_at in (0..whole).step_by(whole as usize / 12).chain([5, whole]) {
        let mut machine = newcomer_at(&source);
        machine.wire.after(crash_at, |_| Err(ErrorKind::ConnectionReset.into()));
        assert!(machine.fetch().is_none());
        machine.crash();
        let kept = len_of(&machine.path(FIRST_PACKED));
        if kept > 0 {
            cut(&machine.path(FIRST_PACKED), kept - 3);
        }

        assert!(machine.start().checkpoints.is_empty());
        machine.wire.take_count();
        assert!(machine.fetch().is_some());
        assert!(machine.wire.take_count() < whole - crash_at.min(archive_len) + STEP_LEN);
        assert!(machine.archive_bytes() == source.archive_bytes());
        machine.expect_to_recall(&decisions);
    }
}

#[test]
fn a_byte_flipped_on_the_way_fails_the_fetch() {
    let (source, ..) = Machine::with_history(1_000);
    let archive_len = packed_len(&source, 0);
    for flip_at in [14, archive_len / 2, archive_len + checkpoint_len(&source) / 2] {
        let machine = newcomer_at(&source);
        machine.wire.after(flip_at, |byte| {
            *byte ^= 1;
            Ok(())
        });
        assert!(machine.fetch().is_none());
        assert!(machine.fetch().is_some());
        assert!(machine.archive_bytes() == source.archive_bytes());
    }
}

#[test]
fn a_source_does_not_pass_on_its_damage_but_has_it_repaired() {
    let ((source, ..), (third, ..)) = (Machine::with_history(5_000), Machine::with_history(5_000));
    source.flip_in_archive(400_000);
    let machine = newcomer_at(&source);
    assert!(machine.fetch().is_none());

    source.connect_to(&third);
    wait_until("the fetch succeeds", || machine.fetch().is_some());
    assert!(machine.archive_bytes() == third.archive_bytes());
}

/// The two nodes compare the end of what both have. The scrub may be days away from there, and here
/// it stays at earlier damage that nobody can repair.
#[test]
fn a_corrupt_record_where_a_fetch_would_begin_is_repaired_on_either_side() {
    for is_at_the_source in [false, true] {
        let [(machine, ..), (source, mut books, _), (third, ..)] =
            [(); 3].map(|()| Machine::with_history(5_000));
        let end = books.ledger.archive_end().0;
        // The damage takes a whole block, which may include these.
        let (batch, _) = books.settle(10);
        for it in [&source, &third] {
            it.submit(Job::Archive(PARTITION, batch.clone().into()));
            it.checkpoint(&books, 20);
        }
        for it in [&machine, &source, &third] {
            it.flip_in_archive(100);
        }
        machine.connect_to(&source);
        source.connect_to(&third);
        let damaged = if is_at_the_source { &source } else { &machine };
        wait_until("the scrub has met the earlier damage", || damaged.wire.connections() > 0);

        damaged.flip_in_archive(end - 1);
        wait_until("the fetch succeeds", || machine.fetch().is_some());
        assert!(machine.archive_bytes() == source.archive_bytes());
    }
}

#[test]
fn a_fetch_fails_from_a_peer_that_is_down_or_has_nothing_newer() {
    let (machine, books, _) = Machine::with_history(10);
    machine.checkpoint(&books, 20);
    assert!(machine.fetch().is_none());
    for source in
        [Machine::founder(&[]), Machine::founder(&[PARTITION]), Machine::with_history(10).0]
    {
        machine.connect_to(&source);
        assert!(machine.fetch().is_none());
    }
}

#[test]
fn a_checkpoint_that_is_replaced_during_a_fetch_stays_whole_for_it() {
    let (source, (mut books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    books.random_limits = true;
    source.submit(Job::Archive(PARTITION, opened.into()));
    source.submit(Job::Archive(PARTITION, books.open(500_000).into()));
    source.checkpoint(&books, 10);
    assert!(
        checkpoint_len(&source) > 4 << 20,
        "it must not fit in the wire, nor in one step of shrinking"
    );
    let machine = newcomer_at(&source);
    let ((stall, stalled), (resume, resumed)) = (mpsc::channel(), mpsc::channel());
    machine.wire.after(packed_len(&source, 0) + STEP_LEN, move |_| {
        stall.send(()).unwrap();
        resumed.recv().map_err(std::io::Error::other)
    });

    machine.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    stalled.recv().unwrap();
    source.checkpoint(&books, 20);
    // Time for the old file to be shrunk, if it wrongly were.
    std::thread::sleep(Duration::from_millis(200));
    resume.send(()).unwrap();
    assert!(
        matches!(machine.next(), Ok(Done::Fetched(checkpoint)) if checkpoint.applied.index == 10)
    );
}

#[test]
fn a_node_that_lost_a_segment_keeps_those_before_it_and_fetches_the_rest() {
    let ((source, _, decisions), (mut machine, ..)) =
        (Machine::with_history(750_000), Machine::with_history(750_000));
    machine.crash();
    fs::remove_file(machine.path("archive/0/000000000001.packed")).unwrap();
    assert!(machine.start().checkpoints.is_empty());
    assert!(machine.path("damaged/1/archive/0/000000000002.packed").exists());

    machine.connect_to(&source);
    assert!(machine.fetch().is_some());
    let lacking = packed_len(&source, 1);
    assert!(machine.wire.take_count() < lacking + checkpoint_len(&source) + STEP_LEN);
    assert!(machine.archive_bytes() == source.archive_bytes());
    machine.expect_to_recall(&decisions);
}

#[test]
fn long_damage_at_the_end_of_an_archive_does_not_hold_a_fetch_up_until_the_scrub_comes() {
    let [(machine, ..), (source, mut books, _)] = [(); 2].map(|()| Machine::with_history(10_000));
    let end = books.ledger.archive_end().0;
    source.settle(&mut books, 10);
    source.checkpoint(&books, 20);
    [&machine, &source].into_iter().for_each(|it| it.flip_in_archive(100));
    machine.connect_to(&source);
    wait_until("the scrub has met the earlier damage", || machine.wire.connections() > 0);

    (end - 400_000..end).step_by(16 << 10).for_each(|at| machine.flip_in_archive(at));
    overwrite(&machine.path(FIRST_PLAIN), end - 100, &[0; 100]);
    wait_until("the fetch succeeds", || machine.fetch().is_some());
}

#[test]
fn no_increment_is_stacked_on_a_checkpoint_that_a_fetch_has_found_damaged() {
    // The scrub needs seconds to get through this archive, and only then reads the checkpoint.
    let (mut source, mut books, _) = Machine::with_history(400_000);
    source.restart();
    let machine = newcomer_at(&source);
    flip(&source.path("checkpoints/0"), 1_000);
    assert!(machine.fetch().is_none());
    source.settle(&mut books, 1);
    source.checkpoint(&books, 20);
    assert!(machine.fetch().is_some());
}
