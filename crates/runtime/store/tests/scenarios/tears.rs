//! One fsync covers a write, and a start still tells a torn write from a damaged one. The marks are put
//! back in every case, as a power loss may do, so the segments alone must show the difference.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use meridian_store::offline;
use replication::disk::{GroupWrite, StoredLog};

use crate::log_files::{SECTOR, Snapshot, end_of, newest_file, segments};
use crate::machine::{Machine, cut, entries, files_in, flip, overwrite, wait_until};

#[derive(Clone, Copy, Debug)]
enum Place {
    AfterAnother,
    InAReusedFile,
    FirstInItsFile,
}

const PLACES: [Place; 3] = [Place::AfterAnother, Place::InAReusedFile, Place::FirstInItsFile];

/// A stopped machine whose last write has brought group 0 from entry 2 to entry 4, in a later term.
struct LastWrite {
    machine: Machine,
    file: PathBuf,
    bytes: Range<u64>,
    before: Vec<u8>,
    log: Snapshot,
}

impl LastWrite {
    fn new(place: Place) -> Self {
        let mut machine = Machine::founder_in_memory();
        if let Place::InAReusedFile = place {
            for first in (1..100_000).step_by(10) {
                let write = entries(1, first..first + 10, 1);
                machine.log([GroupWrite { compact_below: Some(first), ..write }]);
                let file = newest_file(&machine);
                let (end, bytes) = (end_of(&file) as usize, fs::read(&file).unwrap());
                if end < 20_000 && bytes[100_000..][..32] != [0; 32] {
                    break;
                }
            }
        }
        machine.log([entries(0, 1..3, 1)]);
        let mut file = newest_file(&machine);
        if let Place::FirstInItsFile = place {
            let next = || segments(&machine).into_iter().find(|it| *it > file);
            wait_until("the next segment is ready", || next().is_some());
            file = next().unwrap();
            machine.restart();
        }
        let (start, before) = (end_of(&file), fs::read(&file).unwrap());
        let marks = Snapshot::of_marks(&machine);
        machine.log([entries(0, 3..5, 2)]);
        machine.crash();
        marks.put_back();
        let (bytes, log) = (start..end_of(&file), Snapshot::of(files_in(&machine.path("log"))));
        assert_eq!(bytes.end - bytes.start, 5 * SECTOR);
        Self { machine, file, bytes, before, log }
    }

    fn sectors(&self) -> impl Iterator<Item = u64> + use<> {
        self.bytes.clone().step_by(SECTOR as usize)
    }

    fn start(&mut self) -> StoredLog {
        let log = self.machine.start().log;
        self.machine.crash();
        log
    }
}

/// The last index, the term and the index of the lost end.
fn summary(log: &StoredLog) -> (Option<u64>, u8, Option<u64>) {
    let group = &log.groups[0];
    let lost_end = log.lost_ends.get(&group.group).map(|end| end.index);
    (group.entries.last().map(|entry| entry.index), group.state[0], lost_end)
}

#[test]
fn a_write_that_lacks_any_of_its_sectors_is_dropped_whole_and_is_no_loss() {
    for place in PLACES {
        let mut last = LastWrite::new(place);
        for missing in 0..1 << 5 {
            last.log.replace_log(&last.machine);
            for (at, _) in last.sectors().zip(0..).filter(|(_, bit)| missing >> bit & 1 == 1) {
                overwrite(&last.file, at, &last.before[at as usize..][..SECTOR as usize]);
            }
            let expected = if missing == 0 { (Some(4), 2, None) } else { (Some(2), 1, None) };
            for log in [offline::read(&last.machine.path("")).unwrap().log, last.start()] {
                assert_eq!(
                    (summary(&log), log.bootstrap),
                    (expected, true),
                    "{place:?} {missing:b}"
                );
            }

            last.machine.start();
            last.machine.log([entries(0, 3..4, 3)]);
            last.machine.crash();
            let log = last.start();
            assert_eq!((summary(&log), log.bootstrap), ((Some(3), 3, None), true));
        }
    }
}

#[test]
fn no_damage_to_the_last_write_passes_for_a_tear() {
    for place in PLACES {
        let mut last = LastWrite::new(place);
        for (at, kind) in last.sectors().flat_map(|at| (0..7).map(move |kind| (at, kind))) {
            last.log.replace_log(&last.machine);
            let elsewhere = &last.before[(last.bytes.end + SECTOR) as usize..][..SECTOR as usize];
            match kind {
                0 => flip(&last.file, at + 20),
                1 => flip(&last.file, at + SECTOR - 16),
                2 => overwrite(&last.file, at, &[0; SECTOR as usize]),
                3 => overwrite(&last.file, at, &[0xff; SECTOR as usize]),
                4 => overwrite(&last.file, at, &[0; 65_536]),
                5 => overwrite(&last.file, at, elsewhere),
                _ => cut(&last.file, at),
            }
            for log in [last.start(), last.start()] {
                let (end, term, lost_end) = summary(&log);
                let case = format!("{place:?}, kind {kind} at {at}: {:?}", summary(&log));
                assert!(end.max(lost_end) >= Some(4), "an acknowledged entry is forgotten; {case}");
                assert!(term == 2 || lost_end == Some(u64::MAX), "a vote is forgotten; {case}");
            }
        }
    }
}

/// The disk has acknowledged the last write but one, and has dropped it.
#[test]
fn a_torn_write_shows_that_the_one_before_it_was_complete() {
    let mut machine = Machine::founder_in_memory();
    machine.log([entries(0, 1..3, 1)]);
    let (file, marks) = (newest_file(&machine), Snapshot::of_marks(&machine));
    let (start, before) = (end_of(&file) as usize, fs::read(&file).unwrap());
    machine.log([entries(0, 3..5, 1)]);
    let end = end_of(&file) as usize + SECTOR as usize;
    machine.log([entries(0, 5..7, 1)]);
    machine.crash();
    marks.put_back();
    overwrite(&file, start as u64, &before[start..end]);
    assert_eq!(summary(&machine.start().log), (Some(2), 1, Some(u64::MAX)));
}

/// Its intact records stay in the file, and have the term and the indexes of entries that are listed.
#[test]
fn no_entry_of_a_torn_write_comes_back_after_later_writes() {
    let mut machine = Machine::founder_in_memory();
    machine.log([entries(0, 1..3, 1)]);
    let (file, marks) = (newest_file(&machine), Snapshot::of_marks(&machine));
    let before = fs::read(&file).unwrap();
    let mut other = GroupWrite { clear: true, ..entries(0, 1..6, 1) };
    other.entries.iter_mut().for_each(|entry| entry.data = vec![9; 1_000].into());
    machine.log([other]);
    machine.crash();
    marks.put_back();
    let last = end_of(&file) - SECTOR;
    overwrite(&file, last, &before[last as usize..][..SECTOR as usize]);

    machine.start();
    machine.log([entries(0, 3..5, 1)]);
    assert!(machine.restart().log.groups[0].entries == entries(0, 1..5, 1).entries);
    machine.crash();
    flip(&newest_file(&machine), 100);
    assert!(machine.start().log.groups[0].entries == entries(0, 4..5, 1).entries);
}
