//! An archive of two segments whose time-ordered IDs have left the index. The second segment has nothing
//! but decisions, which overfills its table.

use ledger::{
    ArchiveBatch, Decision, Outcome, PartitionId, Timestamp, Transfer, TransferId, Uploaded,
    Watermark,
};
use node::disk::LookupResult;
use objects::{Backend, Deadlines, Key, Location, Stores};

use super::*;
use crate::archive::{IndexResult, Runs, series};
use crate::data_dir::DataDir;
use crate::files::Reaper;

const PARTITION: PartitionId = PartitionId(0);

/// Ten IDs have each stamp, and none with a `salt` is ever decided.
fn id(number: u64, salt: u64) -> TransferId {
    TransferId(u128::from(time(number).0) << 80 | 7 << 76 | u128::from(salt << 40 | number))
}

fn time(number: u64) -> Timestamp {
    Timestamp((1 << 40) + number / 10)
}

/// Returns where each ID was decided.
fn fill(archive: &Archive) -> Vec<ArchiveOffset> {
    let ([debit, credit], mut positions) = ([1, 2].map(|it: u64| it.try_into().unwrap()), vec![]);
    while archive.end().0 < 2 * SEGMENT_LEN + (1 << 20) {
        let mut batch = ArchiveBatch::at(archive.end());
        for number in (positions.len() as u64..).take(1_000) {
            let transfer =
                Transfer::new(id(number, 0), debit, credit, 1.try_into().unwrap()).unwrap();
            let decision = Decision { transfer, outcome: Outcome::Settled, time: time(number) };
            positions.push(batch.push(&Record::Decided(decision)));
            if batch.end().0 < SEGMENT_LEN - 5_000 {
                batch.push(&Record::Index([u64::MAX; _]));
            }
        }
        archive.append(&batch).unwrap();
        archive.maintain_index(u64::MAX).unwrap();
    }
    positions
}

fn upload(archive: &Archive, stores: &Stores) -> Watermark {
    let mut watermark = Watermark::default();
    for segment in 0..2 {
        let (from, read) =
            (watermark.offset(), |from| archive.read_bytes(from..end_of(segment), None).unwrap());
        let records = sound_records(from, read(from.0));
        let table = build(stores.table_key(), segment, &records.decisions);
        let content = [read(segment * SEGMENT_LEN), table].concat();
        stores.upload(series(1, PARTITION).name(segment), &content).unwrap();
        watermark.raise(Uploaded::new(1, from, records.end()));
    }
    watermark
}

#[test]
fn p2_an_id_that_has_left_the_index_is_found_and_never_looks_new() {
    let [dir, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (data_dir, reaper) = (DataDir::unlocked(dir.path()), Reaper::start().unwrap());
    let runs = Runs::open(data_dir.index(PARTITION), reaper.clone()).unwrap();
    let archive = Archive::open(&data_dir, PARTITION, ArchiveOffset(0), runs).unwrap();
    let backend = Backend::open("a", Location::Folder(folder.path().into())).unwrap();
    let deadlines = Deadlines { read: Deadlines::default().bulk, ..Deadlines::default() };
    let stores = Stores::new(vec![backend], Key::derive(&[7; 16]), deadlines).unwrap();
    let positions = fill(&archive);
    archive.offload(&upload(&archive, &stores), &reaper).unwrap();
    for _ in 0..5_000 {
        archive.maintain_index(u64::MAX).unwrap();
    }

    let [up, down] = [Some(stores.into()), None].map(Remote::new);
    let uncached = up.without_cache();
    let look_up = |id, remote| match archive.find(StepKey::first(id)) {
        IndexResult::At(it) => {
            archive.read_decision(StepKey::first(id), it, Default::default(), Some(remote))
        }
        IndexResult::NotBelow(offset) => LookupResult::AbsentBelow(offset),
        IndexResult::Unknown => LookupResult::Unreadable,
    };
    let (absent, mut in_tables) = (LookupResult::AbsentBelow(archive.end()), 0);
    let is_sampled = |(number, at): &(u64, &ArchiveOffset)| {
        number % 79_999 == 0 || (at.0 + 50) % SEGMENT_LEN < 100
    };
    for (number, &at) in (0..).zip(&positions).filter(is_sampled) {
        let (used, unused) = (id(number, 0), id(number, 1));
        assert!(matches!(look_up(used, &up), LookupResult::Decided(_, it) if it == at));
        assert_eq!(archive.rule_out(StepKey::first(used)), None);
        assert_eq!(look_up(unused, &up), absent);
        if archive.is_remote(at) {
            assert_eq!(look_up(used, &down), LookupResult::Unreachable);
            let listed = |it| archive.search_table(StepKey::first(used), it, true, &up).unwrap();
            assert_eq!(Vec::from_iter((0..2).filter_map(listed)), [at]);
        }
        in_tables += usize::from(look_up(unused, &down) == LookupResult::Unreachable);
    }
    assert!(in_tables > 5, "only {in_tables} have left the index");
    let dense = positions.iter().filter(|at| at.0 / SEGMENT_LEN == 1).count();
    assert!(dense > BUCKETS as usize * ENTRIES_MAX, "no bucket is full");
    assert_eq!(look_up(id(positions.len() as u64, 1), &down), absent);

    // No lookup reads the records that the full table leaves out, unless it has been led to one.
    let object = folder.path().join(series(1, PARTITION).name(1).to_string());
    let object = std::fs::File::options().write(true).open(object).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&object, &[0; 100], SEGMENT_LEN * 7 / 8).unwrap();
    for (number, &at) in (0..).zip(&positions).step_by(9_999) {
        if !(SEGMENT_LEN * 29 / 16..SEGMENT_LEN * 31 / 16).contains(&at.0) {
            let found = look_up(id(number, 0), &uncached);
            assert!(matches!(found, LookupResult::Decided(_, it) if it == at), "{found:?}");
        }
    }
}

/// Objects are never rewritten. With another table, the IDs in them would seem unused.
#[test]
fn the_table_of_a_segment_never_changes() {
    let folder = Backend::open("a", Location::Folder("/unused".into())).unwrap();
    let stores = Stores::new(vec![folder], Key::derive(&[7; 16]), Deadlines::default()).unwrap();
    let decision = |it| (StepKey { id: id(it, 0), number: it as u8 }, ArchiveOffset(it * 50));
    let table = build(stores.table_key(), 0, &Vec::from_iter((0..1_000).map(decision)));
    assert_eq!(crc32fast::hash(&table), 1_546_558_855);
}
