//! An ID that was decided is never said to be absent, whatever happens to the files.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledger::{
    ArchiveBatch, ArchiveOffset, CallRef, FeedRequest, Record, Scan, ScanResult, StepAction,
    StepDecision, StepKey,
};
use node::disk::{ArchiveRead, Done, Job, Lookup, LookupResult};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use service::Caller;

use crate::books::Settled;
use crate::machine::{
    FIRST_PACKED, FIRST_PLAIN, Machine, PARTITION, cut, files_in, flip, len_of, open_books,
    overwrite, wait_until,
};

/// Enough that some of the index is on disk.
pub const MANY: usize = 100_000;

pub fn sample(decisions: &[Settled], gap: usize) -> Vec<Settled> {
    decisions.iter().step_by(gap).copied().collect()
}

pub fn runs(machine: &Machine) -> Vec<PathBuf> {
    let files = fs::read_dir(machine.path("index/0")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "run")).collect()
}

pub fn wait_for_a_run(machine: &Machine) -> PathBuf {
    wait_until("the index has a run", || !runs(machine).is_empty());
    runs(machine).into_iter().min().unwrap()
}

#[test]
fn every_id_is_found_while_the_index_is_flushed_and_merged_and_after_a_crash() {
    for counting_ids in [false, true] {
        let (mut machine, mut books, mut decisions) = Machine::with_history(1);
        books.counting_ids = counting_ids;
        decisions.extend(sample(&machine.settle(&mut books, MANY), 97));
        let first_run = wait_for_a_run(&machine);
        while first_run.exists() {
            assert!(decisions.len() < 50_000, "the first run is never merged");
            decisions.extend(sample(&machine.settle(&mut books, 20_000), 97));
            machine.expect_to_recall(&decisions);
        }
        machine.checkpoint(&books, 20);
        machine.restart();
        machine.expect_to_recall(&decisions);
        machine.expect_archive_end(books.ledger.archive_end());
    }
}

#[test]
fn the_node_hears_how_far_the_archive_has_come() {
    let (machine, mut books, _) = Machine::with_history(1);
    let (batch, _) = books.settle(20_000);
    machine.submit(Job::Archive(PARTITION, batch.clone().into()));
    assert!(
        matches!(machine.next_or_progress(), Ok(Done::Archived(PARTITION, end)) if end == batch.end())
    );
    assert_eq!(machine.look_up([books.fresh_id()]), [LookupResult::AbsentBelow(batch.end())]);
}

#[test]
fn a_torn_tail_is_cut_off_and_the_replay_makes_the_same_bytes_again() {
    let tears: [fn(&Path, u64); 2] = [cut, flip];
    for tear in tears {
        let (mut machine, mut books, kept) = Machine::with_history(50);
        let (unsynced, replayed) = books.settle(50);
        machine.submit(Job::Archive(PARTITION, unsynced.clone().into()));
        machine.expect_archive_end(unsynced.end());
        machine.crash();
        // The unfinished block was only in memory. A sync, or an earlier release, would have written it.
        let whole =
            [&machine.archive_bytes()[..unsynced.start.0 as usize], &unsynced.bytes].concat();
        fs::write(machine.path(FIRST_PLAIN), &whole).unwrap();
        let (torn, torn_at) = replayed[20];
        tear(&machine.path(FIRST_PLAIN), torn_at.0 + 7);

        machine.start();
        assert_eq!(
            machine.look_up([torn.transfer.id]),
            [LookupResult::AbsentBelow(unsynced.start)]
        );
        assert_eq!(len_of(&machine.path(FIRST_PLAIN)), torn_at.0);
        machine.submit(Job::Archive(PARTITION, unsynced.into()));
        machine.expect_to_recall(&[kept, replayed].concat());
        machine.checkpoint(&books, 20);
        assert!(machine.archive_bytes() == whole);
    }
}

#[test]
fn a_missing_index_is_rebuilt() {
    let (mut machine, books, decisions) = Machine::with_history(3 * MANY);
    machine.crash();
    fs::remove_dir_all(machine.path("index")).unwrap();
    machine.start();
    machine.expect_to_recall(&decisions);
    machine.expect_archive_end(books.ledger.archive_end());
}

#[test]
fn an_index_that_is_deleted_under_a_running_node_is_rebuilt() {
    let (machine, mut books, mut decisions) = Machine::with_history(MANY);
    wait_for_a_run(&machine);
    fs::rename(machine.path("index"), machine.path("deleted")).unwrap();
    decisions.extend(machine.settle(&mut books, MANY));
    wait_until("the index has a run again", || {
        machine.expect_no_failure();
        machine.path("index/0").exists() && !runs(&machine).is_empty()
    });
    machine.expect_to_recall(&sample(&decisions, 101));
}

#[test]
fn no_flipped_bit_in_the_index_makes_an_id_absent() {
    let (mut machine, mut books, mut decisions) = Machine::with_history(MANY);
    wait_for_a_run(&machine);
    decisions.extend(machine.settle(&mut books, MANY));
    machine.checkpoint(&books, 20);
    wait_until("it has a second", || runs(&machine).len() > 1);
    machine.crash();
    let index = machine.path("index");
    let sound: Vec<_> =
        files_in(&index).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    for (bytes, path) in &sound {
        // Each field of the header, then places in the filter and in the entries, from both ends.
        let (fields, gaps) = ((0..72).step_by(8), (0..21).step_by(2).map(|power| 1 << power));
        let places = gaps.flat_map(|gap| [gap, bytes.len().saturating_sub(gap)]);
        let offsets = fields.chain(places).filter(|&offset| offset < bytes.len());
        for offset in offsets.map(|offset| offset as u64).collect::<BTreeSet<_>>() {
            flip(path, offset);
            machine.start();
            machine.expect_to_recall(&sample(&decisions, 101));
            machine.crash();
            files_in(&index).iter().for_each(|path| fs::remove_file(path).unwrap());
            sound.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        }
    }
}

#[test]
fn an_index_that_leads_to_the_decisions_of_other_ids_is_rebuilt() {
    // The two archives have their first decisions at the same position, under different IDs.
    let [(mut machine, ours), (stranger, theirs)] = [false, true].map(|counting_ids| {
        let (mut machine, mut books, _) = Machine::with_history(1);
        books.counting_ids = counting_ids;
        // Ours is the longer, because a start discards an index that reaches beyond the archive.
        let count = if counting_ids { MANY } else { MANY + 100 };
        let decisions = [1, count - 1].map(|count| machine.settle(&mut books, count)).concat();
        wait_for_a_run(&machine);
        machine.checkpoint(&books, 20);
        machine.crash();
        (machine, decisions)
    });
    assert_eq!(ours[0].1, theirs[0].1);
    fs::remove_dir_all(machine.path("index")).unwrap();
    fs::rename(stranger.path("index"), machine.path("index")).unwrap();

    machine.start();
    assert_eq!(machine.look_up([theirs[0].0.transfer.id]), [LookupResult::Unreadable]);
    let (first, at) = ours[0];
    wait_until("the index is rebuilt", || {
        machine.look_up([first.transfer.id]) == [LookupResult::Decided(Box::new(first.into()), at)]
    });
    machine.expect_to_recall(&sample(&ours, 101));
}

#[test]
fn a_damaged_decision_is_unreadable_until_a_peer_repairs_it() {
    let ((mut machine, _, decisions), (peer, ..)) =
        (Machine::with_history(5_000), Machine::with_history(5_000));
    // Until then it has the records in memory.
    machine.restart();
    let (damaged, at) = decisions[4_000];
    machine.flip_in_archive(at.0 + 20);
    assert_eq!(machine.look_up([damaged.transfer.id]), [LookupResult::Unreadable]);

    machine.connect_to(&peer);
    machine.expect_to_recall(&decisions);
    assert!(machine.archive_bytes() == peer.archive_bytes());
}

#[test]
fn a_lookup_or_a_scan_that_has_waited_too_long_is_reported_and_not_made() {
    let (machine, books, decisions) = Machine::with_history(10);
    let at_once = |job| {
        machine.store().submit_within(job, Duration::ZERO);
        machine.next().unwrap()
    };
    let (member, key) = (1.try_into().unwrap(), StepKey::first(decisions[0].0.transfer.id));
    let lookup = Lookup { partition: PARTITION, key, caller: Caller::Member(member), token: 0 };
    let done = at_once(Job::LookUp(vec![lookup]));
    assert!(matches!(&done, Done::LookedUp(it) if it[0].1 == LookupResult::Expired), "{done:?}");
    for live in [true, false] {
        let request = FeedRequest {
            member,
            after: Default::default(),
            completed: Default::default(),
            room: 1,
            share: 1,
        };
        let scan = Scan::Feed(books.ledger.plan_feed(request).unwrap());
        let read = ArchiveRead { partition: PARTITION, origin: CallRef(0), member, live };
        let done = at_once(Job::ReadArchive(vec![(read, scan).into()]));
        assert!(matches!(&done, Done::ArchiveRead(it) if it[0].result().is_none()), "{done:?}");
    }
}

#[test]
fn a_feed_stops_at_a_damaged_posting_until_a_peer_repairs_it() {
    let ((mut machine, books, _), (peer, ..)) =
        (Machine::with_history(400), Machine::with_history(400));
    machine.restart();
    let postings_read = || {
        let request = FeedRequest {
            member: 1.try_into().unwrap(),
            after: Default::default(),
            completed: Default::default(),
            room: 1_000,
            share: 1,
        };
        let read = ArchiveRead {
            partition: PARTITION,
            origin: CallRef(0),
            member: request.member,
            live: true,
        };
        let job = Job::ReadArchive(vec![
            (read, Scan::Feed(books.ledger.plan_feed(request).unwrap())).into(),
        ]);
        let Done::ArchiveRead(done) = machine.run(job) else { panic!("another job was done") };
        let ScanResult::Feed(excerpt) = done[0].result()? else { panic!("it is no feed") };
        Some(excerpt.items.len())
    };
    assert_eq!(postings_read(), Some(800));
    let (bytes, mut end, mut postings) = (machine.archive_bytes(), 0, 0);
    while postings < 600 {
        let (record, len) = Record::decode(&bytes[end..], ArchiveOffset(end as u64)).unwrap();
        postings += usize::from(matches!(record, Record::Posted(_)));
        end += len;
    }
    machine.flip_in_archive(end as u64 - 10);
    assert_eq!(postings_read(), None);

    machine.connect_to(&peer);
    wait_until("it is repaired", || postings_read() == Some(800));
}

#[test]
fn the_scrub_repairs_damage_that_nobody_has_read() {
    let ((mut machine, ..), (peer, ..)) =
        (Machine::with_history(10_000), Machine::with_history(10_000));
    machine.crash();
    overwrite(&machine.path(FIRST_PACKED), 100_000, &[0; 200_000]);
    machine.flip_in_archive(peer.archive_bytes().len() as u64 - 1);

    machine.connect_to(&peer);
    assert_eq!(machine.start().checkpoints.len(), 1);
    wait_until("it is repaired", || machine.archive_bytes() == peer.archive_bytes());
}

#[test]
fn an_index_is_not_rebuilt_past_a_damaged_block() {
    let ((mut machine, _, decisions), (peer, ..)) =
        (Machine::with_history(500), Machine::with_history(500));
    machine.crash();
    let (hidden, at) = decisions[300];
    machine.flip_in_archive(at.0 + 5);
    fs::remove_dir_all(machine.path("index")).unwrap();

    machine.start();
    let found = machine.look_up([hidden.transfer.id]);
    assert!(matches!(found[..], [LookupResult::AbsentBelow(below)] if below <= at), "{found:?}");
    machine.connect_to(&peer);
    machine.expect_to_recall(&decisions);
}

#[test]
fn an_index_is_not_rebuilt_past_damage_that_may_hide_an_id() {
    let ((mut machine, _, decisions), (peer, ..)) =
        (Machine::with_history(500), Machine::with_history(500));
    machine.crash();
    let (hidden, at) = decisions[100];
    machine.unpack_archive();
    machine.flip_in_archive(at.0 + 5);
    fs::remove_dir_all(machine.path("index")).unwrap();

    machine.start();
    assert_eq!(machine.look_up([hidden.transfer.id]), [LookupResult::AbsentBelow(at)]);
    machine.connect_to(&peer);
    machine.expect_to_recall(&decisions);
}

#[test]
fn an_index_that_knows_more_than_its_archive_is_thrown_away() {
    let (mut machine, (mut books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    machine.submit(Job::Archive(PARTITION, opened.into()));
    let decisions = machine.settle(&mut books, MANY);
    wait_for_a_run(&machine);
    machine.crash();
    fs::remove_dir_all(machine.path("archive")).unwrap();

    machine.start();
    let (mut books, opened) = open_books();
    books.counting_ids = true;
    machine.submit(Job::Archive(PARTITION, opened.into()));
    machine.expect_to_recall(&machine.settle(&mut books, 10));
    machine.expect_archive_end(books.ledger.archive_end());
    assert_eq!(
        machine.look_up([decisions[0].0.transfer.id]),
        [LookupResult::AbsentBelow(books.ledger.archive_end())]
    );
}

#[test]
fn no_repair_is_taken_from_an_archive_that_nothing_has_confirmed() {
    let ((machine, ..), (mut peer, ..)) = (Machine::with_history(100), Machine::with_history(100));
    peer.crash();
    fs::remove_file(peer.path("checkpoints/0")).unwrap();
    peer.start();
    machine.flip_in_archive(0);
    machine.connect_to(&peer);
    // It asks a second time only if the first answer has not repaired it.
    wait_until("it has asked twice", || machine.wire.connections() > 1);
    assert!(machine.archive_bytes() != peer.archive_bytes());
}

/// A folder in a segment's place can be opened and not read, like a file with a bad sector.
#[test]
fn a_read_error_in_the_scrub_does_not_stop_the_node() {
    let (machine, _, decisions) = Machine::with_history(500);
    machine.expect_to_recall(&decisions);
    // The peer answers, but has no records, so that nothing is written over the folder.
    let peer = Machine::founder(&[PARTITION]);
    machine.connect_to(&peer);
    let (segment, folder) = (machine.path(FIRST_PACKED), machine.path("folder"));
    fs::create_dir(&folder).unwrap();
    let swap = || renameat_with(CWD, &segment, CWD, &folder, RenameFlags::EXCHANGE).unwrap();
    swap();
    wait_until("it asks for a repair", || {
        machine.expect_no_failure();
        machine.wire.connections() > 0
    });
    swap();
    machine.expect_to_recall(&decisions);
}

/// The scrub reads the checkpoint between two passes. It has begun a new one if it repairs a record
/// that comes before the last one that it repaired.
#[test]
fn the_scrub_finds_a_damaged_checkpoint() {
    let ((machine, mut books, _), (peer, ..)) =
        (Machine::with_history(10), Machine::with_history(10));
    machine.connect_to(&peer);
    flip(&machine.path("checkpoints/0"), 1_000);
    for place in [books.ledger.archive_end().0 - 1, 100] {
        machine.flip_in_archive(place);
        wait_until("it is repaired", || machine.archive_bytes() == peer.archive_bytes());
    }
    machine.settle(&mut books, 1);
    machine.checkpoint(&books, 20);
    let verified = meridian_store::offline::verify_checkpoints(&machine.path(""));
    assert!(verified.is_ok(), "the next checkpoint builds on the damaged one");
}

/// The scrub stays at damage that it cannot repair, so that shows how far it has come.
#[test]
fn the_scrub_goes_on_where_it_was_before_a_restart() {
    // This many leave their IDs in a file, so that a start reads none of the archive's beginning.
    let ((mut machine, ..), (peer, ..)) =
        (Machine::with_history(MANY), Machine::with_history(MANY));
    wait_until("the index has a file", || {
        files_in(&machine.path("index")).iter().any(|it| it.extension() == Some("run".as_ref()))
    });
    let (dir, empty) = (machine.path(""), Machine::founder(&[PARTITION]));
    machine.expect_archive_end(ArchiveOffset(machine.archive_bytes().len() as u64));
    machine.connect_to(&empty);
    machine.flip_in_archive(600_000);
    wait_until("it has come that far", || machine.wire.connections() > 0);
    machine.crash();
    machine.flip_in_archive(100);

    // A repair takes 256 KiB, which are packed into about 110 kB, so this byte belongs to the second.
    let (sender, after_one_repair) = std::sync::mpsc::channel();
    let read = move || meridian_store::read_archive(&dir, PARTITION, 0..700_000);
    let look = move |_: &mut u8| read().map(|bytes| drop(sender.send(bytes)));
    machine.wire.after(130_000, look);
    machine.connect_to(&peer);
    machine.start();
    let repaired = after_one_repair.recv_timeout(Duration::from_secs(120)).unwrap();
    let place = 600_000..600_100;
    assert!(repaired[place.clone()] == peer.archive_bytes()[place], "the scrub has begun again");
}

#[test]
fn the_scrub_comes_back_to_the_beginning_of_an_archive_that_keeps_growing() {
    let ((machine, mut books, _), (peer, ..)) =
        (Machine::with_history(10), Machine::with_history(10));
    machine.connect_to(&peer);
    let intact = &peer.archive_bytes()[..200];
    for _ in 0..3 {
        machine.flip_in_archive(100);
        wait_until("it is repaired", || {
            machine.settle(&mut books, 1);
            machine.archive_bytes().starts_with(intact)
        });
    }
}

#[test]
fn each_step_of_a_payment_is_found_under_its_own_key_in_memory_and_in_a_run() {
    let (machine, books, decisions) = Machine::with_history(1);
    let mut batch = ArchiveBatch::at(books.ledger.archive_end());
    let mut expected = Vec::new();
    for number in 0..MANY as u128 {
        let mut step = StepDecision::from(decisions[0].0);
        step.step.payment.id.0 = 1 + number / 2;
        step.step.action =
            [StepAction::Hold(Default::default(), 9.try_into().unwrap()), StepAction::Post]
                [number as usize % 2];
        let at = batch.push(&Record::StepDecided(step));
        expected.extend((number % 101 == 0).then_some((step, at)));
        if number == 1_000 || number + 1 == MANY as u128 {
            let next = ArchiveBatch::at(batch.end());
            machine.submit(Job::Archive(PARTITION, std::mem::replace(&mut batch, next).into()));
            if number > 1_000 {
                wait_for_a_run(&machine);
            }
            machine.expect_archive_end(batch.end());
            for &(step, at) in &expected {
                let keys = [step.step.key(), StepKey { number: 2, ..step.step.key() }];
                let results = [
                    LookupResult::Decided(step.into(), at),
                    LookupResult::AbsentBelow(batch.end()),
                ];
                assert_eq!(machine.look_up_steps(keys.into_iter()), results);
            }
        }
    }
}
