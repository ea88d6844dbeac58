//! What the store's scenarios cannot reach in a few seconds: deep merges, crowded pages, a small
//! budget.

use std::cell::Cell;
use std::os::unix::fs::FileExt;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId, StepKey, Timestamp, TransferId};
use objects::SEGMENT_LEN;
use tempfile::TempDir;

use super::Runs;
use super::run::{Draft, Header, Run};
use crate::archive::Archive;
use crate::data_dir::DataDir;
use crate::files::{Reaper, create_dir};

const RUN_IDS: u64 = 700;
const ALL_LOCAL: ArchiveOffset = ArchiveOffset(0);

fn open(dir: &TempDir) -> Runs {
    Runs::open(dir.path().into(), Reaper::start().unwrap()).unwrap()
}

/// ID `n` is decided at position `n`.
fn grow(runs: &Runs, filter_bytes_max: u64) {
    let numbers = runs.through().0..runs.through().0 + RUN_IDS;
    let through = ArchiveOffset(numbers.end);
    runs.add(
        numbers.map(|number| (key(number.into()), ArchiveOffset(number))),
        through,
        Timestamp(0),
    )
    .unwrap();
    runs.merge(RUN_IDS, ALL_LOCAL, filter_bytes_max).unwrap();
}

fn expect_exactly(runs: &Runs, ids: u64) {
    assert_eq!(runs.through().0, ids);
    for number in (0..ids + RUN_IDS).step_by(31) {
        let (id, position) = (key(number.into()), (number < ids).then_some(ArchiveOffset(number)));
        assert_eq!(runs.search(id).unwrap().0, position.as_slice());
        assert!(position.is_none() || !runs.rules_out(id));
        assert!(position.is_none() || !runs.rules_out_reading_filters(id));
    }
}

fn files(dir: &TempDir) -> Vec<std::path::PathBuf> {
    let mut files: Vec<_> =
        dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn every_id_is_found_through_merges_and_crashes_whatever_the_memory() {
    for filter_bytes_max in [0, 30_000, u64::MAX] {
        let dir = TempDir::new().unwrap();
        let mut runs = open(&dir);
        for count in 1..=300 {
            grow(&runs, filter_bytes_max);
            if count % 17 == 0 {
                expect_exactly(&runs, count * RUN_IDS);
                runs = open(&dir);
            }
        }
        expect_exactly(&runs, 300 * RUN_IDS);
        let is_run = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "run");
        assert!(
            files(&dir).into_iter().filter(is_run).count() <= 20,
            "the merges have fallen behind"
        );
        let ruled_out = (0..1_000).filter(|number| runs.rules_out(key(u128::MAX - number))).count();
        let expected = match filter_bytes_max {
            0 => 0..1,
            u64::MAX => 951..1_001,
            _ => 0..500,
        };
        assert!(expected.contains(&ruled_out), "{ruled_out}");
        assert!(runs.filter_bytes() <= filter_bytes_max);
    }
}

/// One run with a filter of several strips, as an old ledger has.
fn old_run(dir: &TempDir) -> (Runs, u64) {
    let (runs, ids) = (open(dir), 600_000);
    let decisions = (0..ids).map(|number| (key(number.into()), ArchiveOffset(number)));
    runs.add(decisions, ArchiveOffset(ids), Timestamp(0)).unwrap();
    (runs, ids)
}

/// Whole filters would need 16 bits for each ID, and with fewer every new ID would read the disk.
#[test]
fn a_few_bits_of_memory_for_each_old_id_spare_most_new_ones_a_read() {
    let dir = TempDir::new().unwrap();
    let (runs, ids) = old_run(&dir);
    // The memory shrinks, and then grows again.
    for (bits, percent_min) in [(8, 95), (4, 80), (1, 20), (0, 0), (2, 55), (7, 90), (17, 99)] {
        // A filter is rounded up to whole pages.
        let bytes_max = (ids + 4_096) * bits / 8;
        for _ in 0..3 {
            runs.merge(0, ALL_LOCAL, bytes_max).unwrap();
            assert!(runs.filter_bytes() <= bytes_max);
            expect_exactly(&runs, ids);
        }
        let spared = (0..10_000).filter(|number| runs.rules_out(key(u128::MAX - number))).count();
        assert!(spared >= 100 * percent_min, "{bits} bits spare {spared} of 10,000");
    }
}

/// Flushes wait for each step, and an old filter has gigabytes.
#[test]
fn a_start_reads_a_large_filter_in_steps_and_finds_every_id_meanwhile() {
    let dir = TempDir::new().unwrap();
    let (_, ids) = old_run(&dir);
    let (runs, mut sizes) = (open(&dir), Vec::new());
    for _ in 0..4 {
        runs.merge(0, ALL_LOCAL, u64::MAX).unwrap();
        sizes.push(runs.filter_bytes());
        expect_exactly(&runs, ids);
    }
    assert!(sizes[0] < ids && sizes[3] >= 2 * ids, "{sizes:?}");
}

#[test]
fn a_history_that_has_outgrown_memory_stays_in_few_runs() {
    let dir = TempDir::new().unwrap();
    let runs = open(&dir);
    for _ in 0..1_000 {
        grow(&runs, 0);
        let runs =
            files(&dir).into_iter().filter(|path| path.extension().is_some_and(|it| it == "run"));
        let merged = runs.filter(|path| Run::open(path.clone()).unwrap().header.level > 0);
        assert!(merged.count() <= 5, "each costs every lookup a read");
    }
    expect_exactly(&runs, 1_000 * RUN_IDS);
    assert!(
        (0..1_000).filter(|number| runs.rules_out_reading_filters(key(u128::MAX - number))).count()
            > 950
    );
}

/// On a slow disk, a step that caught up on all its IDs would take ever longer, until the memtables were full.
#[test]
fn a_merge_that_is_behind_lets_the_flushes_have_their_turns() {
    let dir = TempDir::new().unwrap();
    let (data_dir, runs) = (TempDir::new().unwrap(), open(&dir));
    let decisions = |from: u64| (from..from + 25_000).map(|it| (key(it.into()), ArchiveOffset(it)));
    for from in (0..100_000).step_by(25_000) {
        runs.add(decisions(from), ArchiveOffset(from + 25_000), Timestamp(0)).unwrap();
    }
    let (data_dir, start) = (DataDir::unlocked(data_dir.path()), runs.through());
    create_dir(&data_dir.archive(PartitionId(0))).unwrap();
    let segment = data_dir.archive(PartitionId(0)).join("000000000000.segment");
    std::fs::write(segment, [0; 100_000]).unwrap();
    let archive = Archive::open(&data_dir, PartitionId(0), start, runs).unwrap();
    let decisions = decisions(100_000).chain(decisions(125_000)).collect();
    archive.append(&ArchiveBatch { start, bytes: vec![0; 50_000], decisions }).unwrap();

    let steps = (0..100).take_while(|_| archive.maintain_index(u64::MAX).unwrap()).count();
    assert!((5..100).contains(&steps), "it took {steps} steps");
    assert_eq!(files(&dir).len(), 1);
}

#[test]
fn a_damaged_filter_on_disk_rules_nothing_out() {
    let dir = TempDir::new().unwrap();
    let runs = open(&dir);
    grow(&runs, 0);
    let file = std::fs::File::options().write(true).open(&files(&dir)[0]).unwrap();
    file.write_all_at(&[0; 4096], 4096).unwrap();
    assert!(!runs.rules_out_reading_filters(key(7)) && runs.search(key(7)).is_err());
}

#[test]
fn a_lost_run_ends_the_chain() {
    let dir = TempDir::new().unwrap();
    (0..3).for_each(|_| grow(&open(&dir), 0));
    std::fs::remove_file(&files(&dir)[1]).unwrap();
    expect_exactly(&open(&dir), RUN_IDS);
    assert_eq!(files(&dir).len(), 1);
}

#[test]
fn a_cut_keeps_the_runs_before_it_and_no_other() {
    let dir = TempDir::new().unwrap();
    let mut runs = open(&dir);
    (0..4).for_each(|_| grow(&runs, 0));
    runs.truncate(ArchiveOffset(3 * RUN_IDS - 1)).unwrap();
    assert_eq!(files(&dir).len(), 2);
    (0..9).for_each(|_| grow(&runs, 0));
    expect_exactly(&open(&dir), 11 * RUN_IDS);
}

#[test]
fn hashes_that_are_equal_or_crowd_one_page_are_all_found() {
    // A page has room for about 2,000 of these.
    const EQUAL: u64 = 1_700;
    for first in [0, u64::MAX / 2, u64::MAX - (9 << 8)] {
        let dir = TempDir::new().unwrap();
        let header = Header {
            key: [0; 2],
            span: ArchiveOffset(0)..ArchiveOffset(6 * EQUAL),
            ids: 6 * EQUAL,
            ..Header::default()
        };
        let mut draft = Draft::begin(dir.path(), header).unwrap();
        (0..6 * EQUAL).for_each(|it| draft.push([first + ((it / EQUAL) << 8), it]).unwrap());
        let run = draft.finish(dir.path()).unwrap();
        for step in 0..8 {
            let (mut found, positions) = (Vec::new(), step * EQUAL..6 * EQUAL);
            run.search(first + (step << 8), &mut found).unwrap();
            assert_eq!(found, Vec::from_iter(positions.take(EQUAL as usize).map(ArchiveOffset)));
        }
    }
}

#[test]
fn an_id_takes_under_twelve_bytes_in_a_small_run_and_in_a_large_one() {
    for ids in [80_000, 2_000_000] {
        let (dir, at) = (TempDir::new().unwrap(), |number: u64| ArchiveOffset(186 * number));
        let (runs, decisions) = (open(&dir), (0..ids).map(|it| (key(it.into()), at(it))));
        runs.add(decisions.clone(), at(ids), Timestamp(0)).unwrap();
        let len = files(&dir)[0].metadata().unwrap().len();
        assert!(len < 12 * ids, "{len} bytes");
        decisions.step_by(101).for_each(|(id, at)| assert_eq!(runs.search(id).unwrap().0, [at]));
    }
}

/// The run was written by the last release before entries were packed, with the first IDs of `grow`.
#[test]
fn a_run_of_an_earlier_release_is_searched_as_it_is_and_merged_with_packed_ones() {
    let dir = TempDir::new().unwrap();
    let old = dir.path().join(format!("{:016}-{RUN_IDS:016}.run", 0));
    std::fs::write(&old, include_bytes!("unpacked.run")).unwrap();
    let runs = open(&dir);
    while old.exists() {
        expect_exactly(&runs, runs.through().0.max(RUN_IDS));
        grow(&runs, u64::MAX);
    }
    assert!(runs.through().0 > RUN_IDS);
    expect_exactly(&runs, runs.through().0);
}

thread_local! {
    static CLOCK: Cell<u64> = const { Cell::new(1 << 40) };
}

fn stamped(stamp: u64, number: u64) -> StepKey {
    key(u128::from(stamp) << 80 | 7 << 76 | 2 << 62 | u128::from(number))
}

/// Adds 200 runs, whose IDs have any stamps that `stamp` makes of the time. No filter is in memory.
fn stamped_history(
    dir: &TempDir,
    step: fn() -> i64,
    stamp: fn(u64) -> u64,
) -> (Runs, Vec<StepKey>) {
    let (mut runs, mut ids) = (open(dir), Vec::new());
    for count in 0..200 {
        if count % 37 == 0 {
            runs = open(dir);
            runs.clock = || CLOCK.get();
        }
        CLOCK.set(CLOCK.get().saturating_add_signed(step()));
        let numbers = runs.through().0..runs.through().0 + RUN_IDS;
        ids.extend(numbers.clone().map(|number| stamped(stamp(CLOCK.get()), number)));
        let decisions = numbers.clone().map(|it| (ids[it as usize], ArchiveOffset(it)));
        runs.add(decisions, ArchiveOffset(numbers.end), Timestamp(CLOCK.get())).unwrap();
        runs.merge(RUN_IDS, ALL_LOCAL, 0).unwrap();
    }
    (runs, ids)
}

#[test]
fn a_stamped_id_is_found_whatever_the_stamps_and_the_clock() {
    let dir = TempDir::new().unwrap();
    // Whole pages share a stamp, and stamps meet bounds.
    let step = || rand::random_range(-20..25) * 1_000;
    let (runs, ids) = stamped_history(&dir, step, |now| now + rand::random_range(0..40) * 5_000);
    let start = CLOCK.get();
    for now in (0..12).map(|it| start - 90_000 + it * 30_000) {
        CLOCK.set(now);
        runs.merge(0, ALL_LOCAL, 0).unwrap();
        for (position, &id) in (0..).zip(&ids).step_by(7) {
            assert!(!runs.rules_out(id) && !runs.rules_out_reading_filters(id));
            assert_eq!(runs.search(id).unwrap().0, [ArchiveOffset(position)]);
        }
    }
}

#[test]
fn a_new_time_ordered_id_needs_no_read_although_others_have_sent_stamps_of_its_time() {
    let dir = TempDir::new().unwrap();
    let half_are_early = |now| now + rand::random_range(0..2) * rand::random_range(0..1_000_000);
    let (runs, _) = stamped_history(&dir, || 1_000, half_are_early);
    for _ in 0..100 {
        CLOCK.set(CLOCK.get() + 10_000);
        runs.merge(0, ALL_LOCAL, 0).unwrap();
        assert!((0..2_000).all(|age| runs.rules_out(stamped(CLOCK.get() - age, 1 << 50))));
    }
}

/// Adds runs of a third of a segment and ten seconds each, while the watermark follows 20 runs behind.
/// Returns each ID with its position, and the most bytes and files that the index had in each 100 runs.
fn offloaded_history(
    runs: &mut Runs,
    dir: &TempDir,
    filter_bytes_max: u64,
    id: fn(u64, u64) -> StepKey,
) -> (Vec<(StepKey, ArchiveOffset)>, [[u64; 2]; 4]) {
    const RUN_LEN: u64 = SEGMENT_LEN / 3;
    let (mut ids, mut peaks) = (Vec::new(), [[0; 2]; 4]);
    runs.clock = || CLOCK.get();
    for count in 0..400 {
        CLOCK.set(CLOCK.get() + 10_000);
        let positions = (0..RUN_IDS).map(|it| count * RUN_LEN + it * (RUN_LEN / RUN_IDS));
        let new: Vec<_> = positions.map(|at| (id(CLOCK.get(), at), ArchiveOffset(at))).collect();
        let through = ArchiveOffset((count + 1) * RUN_LEN);
        runs.add(new.iter().copied(), through, Timestamp(CLOCK.get())).unwrap();
        runs.merge(RUN_IDS, ArchiveOffset(count.saturating_sub(20) * RUN_LEN), filter_bytes_max)
            .unwrap();
        ids.extend(new);
        let lens: Vec<_> = files(dir).iter().map(|it| it.metadata().unwrap().len()).collect();
        let [bytes, count] = &mut peaks[count as usize / 100];
        (*bytes, *count) = (lens.iter().sum::<u64>().max(*bytes), (lens.len() as u64).max(*count));
    }
    (ids, peaks)
}

#[test]
fn an_id_is_listed_here_or_sought_in_its_segments_table_whatever_its_stamp() {
    let dir = TempDir::new().unwrap();
    let any = |now: u64, number| match rand::random_range(0..10) {
        0 => key(rand::random()),
        1 => stamped(now + rand::random_range(0..400_000), number),
        2..5 => stamped(now - rand::random_range(0..400_000), number),
        _ => stamped(now - rand::random_range(0..10) * 1_000, number),
    };
    let (ids, _) = offloaded_history(&mut open(&dir), &dir, 30_000, any);
    let (runs, mut dropped) = (open(&dir), 0);
    runs.merge(0, ALL_LOCAL, u64::MAX).unwrap();
    let local_from = ids[ids.len() - 21 * RUN_IDS as usize].1;
    for &(id, at) in ids.iter().step_by(7) {
        assert!(!runs.rules_out(id) && !runs.rules_out_reading_filters(id));
        let (positions, tables) = runs.search(id).unwrap();
        if !positions.contains(&at) {
            assert!(at < local_from && tables.contains(&(at.0 / SEGMENT_LEN)), "{at:?} is lost");
            dropped += 7;
        }
    }
    assert!(dropped > ids.len() / 3, "only {dropped} IDs have left");
}

#[test]
fn the_index_of_time_ordered_ids_levels_off_and_new_ones_need_no_table() {
    for filter_bytes_max in [0, u64::MAX] {
        let dir = TempDir::new().unwrap();
        let on_time = |now: u64, number| stamped(now - rand::random_range(0..60_000), number);
        let mut runs = open(&dir);
        let (ids, peaks) = offloaded_history(&mut runs, &dir, filter_bytes_max, on_time);
        let [_, [earlier_bytes, _], _, [bytes, files]] = peaks;
        assert!(bytes < earlier_bytes * 5 / 4 && bytes < 5 * ids.len() as u64, "{peaks:?}");
        assert!(files <= 20, "{peaks:?}");
        for id in [stamped(CLOCK.get() - 100_000, 1), stamped(5, 1), key(1 << 100)] {
            assert!(runs.search(id).unwrap().1.is_empty());
        }
        assert!(runs.rules_out(stamped(CLOCK.get() + 1, 1)));
    }
}

#[test]
fn a_run_that_is_rewritten_alone_is_there_after_a_start() {
    let dir = TempDir::new().unwrap();
    let (runs, end) = (open(&dir), ArchiveOffset(2 * RUN_IDS));
    for numbers in [0..RUN_IDS, RUN_IDS..end.0] {
        let decisions = numbers.clone().map(|it| (stamped(it, it), ArchiveOffset(it)));
        runs.add(decisions, ArchiveOffset(numbers.end), Timestamp(numbers.end)).unwrap();
    }
    runs.merge(RUN_IDS, end, 0).unwrap();
    let runs = open(&dir);
    assert_eq!(runs.through(), end);
    assert_eq!(runs.search(stamped(RUN_IDS, RUN_IDS)).unwrap(), (Vec::new(), 0..1));
}

fn key(id: u128) -> StepKey {
    StepKey::first(TransferId(id))
}

/// A flush reads the marks of the runs before it, and a deletion asks for a flush.
#[test]
fn a_flush_that_meets_a_damaged_run_stops_nothing_and_loses_no_id() {
    let (dir, data_dir) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let data_dir = DataDir::unlocked(data_dir.path());
    let archive = Archive::open(&data_dir, PartitionId(0), ALL_LOCAL, open(&dir)).unwrap();
    let decide = |stamp: u128| {
        let (id, mut batch) = (TransferId(stamp << 80 | 7 << 76), ArchiveBatch::at(archive.end()));
        let [debit, credit] = [1, 2].map(|it: u64| it.try_into().unwrap());
        let transfer = ledger::Transfer::new(id, debit, credit, 1.try_into().unwrap()).unwrap();
        let (outcome, time) = (ledger::Outcome::Settled, Timestamp(stamp as u64));
        let at = batch.push(&ledger::Record::Decided(ledger::Decision { transfer, outcome, time }));
        archive.append(&batch).map(|()| (StepKey::first(id), at)).unwrap()
    };
    let first = decide(1_000);
    assert!(archive.store_index_through(archive.end()).unwrap());
    let file = std::fs::File::options().write(true).open(&files(&dir)[0]).unwrap();
    file.write_all_at(&[1], file.metadata().unwrap().len() - 100).unwrap();

    let second = decide(2_000);
    assert!(!archive.store_index_through(archive.end()).unwrap());
    assert_eq!(archive.index.stored_through(), second.1);
    assert_eq!(archive.index.find(second.0).unwrap().positions, [second.1]);
    archive.maintain_index(u64::MAX).unwrap();
    assert!(archive.store_index_through(archive.end()).unwrap());
    for (id, at) in [first, second] {
        assert_eq!(archive.index.find(id).unwrap().positions, [at]);
    }
}
