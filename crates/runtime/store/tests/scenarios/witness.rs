//! The witness's log holds a lone site's entries. It gives back what it was given or nothing, starts without
//! reading them, frees their space, and outlasts a full disk.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;

use meridian_store::offline;
use node::disk::{Done, Job};
use replication::GroupId;
use replication::disk::{Entry, GroupWrite, LogRead, LogWrite};

use crate::log_files::{MARKS, SECTOR, Snapshot, end_of, log_len, newest_file, written};
use crate::machine::{Machine, cut, entries, flip, overwrite, wait_until};

/// Logs these indexes in two groups, 200 kB at a time.
fn store(machine: &Machine, indexes: Range<u64>) {
    for first in indexes.step_by(100) {
        machine.log([0, 1].map(|group| entries(group, first..first + 100, 1)));
    }
}

/// Reads as a site that catches up does, until an answer is empty.
fn pull(machine: &Machine, group: u16, from: u64) -> Vec<Entry> {
    let mut pulled = Vec::new();
    loop {
        let from = from + pulled.len() as u64;
        let read = LogRead { group: GroupId(group), from, to: u64::MAX, bytes_max: 1 << 20 };
        match machine.run(Job::ReadLog(read)) {
            Done::LogRead(_, more) if more.is_empty() => return pulled,
            Done::LogRead(_, more) => pulled.extend(more),
            other => panic!("{other:?}"),
        }
    }
}

/// The index at which a pull ends. Every entry before it must be the one that was stored.
#[track_caller]
fn reach(machine: &Machine, group: u16, from: u64) -> u64 {
    let pulled = pull(machine, group, from);
    let end = from + pulled.len() as u64;
    assert!(pulled == entries(group, from..end, 1).entries, "a wrong entry was read");
    end
}

fn position(state: u8) -> GroupWrite {
    GroupWrite { state: vec![state; 20_000], ..entries(0, 0..0, 1) }
}

const DRAFTS: [&str; 3] = ["log/next.draft", "log/urgent.draft", "log/spare.draft"];

/// From now on the log can make no new file, until its next start.
fn fill_disk(machine: &Machine) {
    for draft in DRAFTS {
        wait_until("no draft is being made", || symlink("/dev/full", machine.path(draft)).is_ok());
    }
}

/// Logs entries of one group from this index on, until a write is refused. Returns the index of its first entry.
fn store_until_refused(machine: &Machine, from: u64) -> u64 {
    let is_refused = |&first: &u64| {
        let groups = vec![GroupWrite { state: vec![9], ..entries(0, first..first + 100, 1) }];
        matches!(machine.run(Job::WriteLog(LogWrite { node_state: None, groups })), Done::LogFull)
    };
    (from..from + 100_000)
        .step_by(100)
        .find(is_refused)
        .expect("the disk takes any number of entries")
}

#[test]
fn entries_are_read_back_after_any_number_of_starts_and_no_start_loads_them() {
    let mut machine = Machine::witness();
    for first in [0, 4_000, 8_000] {
        store(&machine, first..first + 4_000);
        let stored = machine.restart().log;
        assert!(stored.groups.iter().all(|group| group.entries.is_empty() && group.state == [1]));
        assert!(stored.lost_ends.is_empty());
    }
    assert_eq!([reach(&machine, 1, 5_000), reach(&machine, 0, 0)], [12_000; 2]);

    assert!(offline::read(&machine.path("")).unwrap().log.groups[0].entries.is_empty());
    let read = LogRead { group: GroupId(1), from: 10, to: 11_000, bytes_max: usize::MAX };
    assert!(
        offline::read_entries(&machine.path(""), &[read]).unwrap()
            == [entries(1, 10..11_000, 1).entries]
    );
}

#[test]
fn entries_that_were_replaced_do_not_come_back_from_an_old_segment() {
    let mut machine = Machine::witness();
    store(&machine, 0..4_000);
    machine.log([entries(0, 50..4_000, 2)]);
    machine.log([entries(1, 4_000..12_000, 1)]);
    (0..2).for_each(|_| drop((machine.restart(), machine.log([position(1)]))));
    machine.restart();
    let expected = [entries(0, 0..50, 1).entries, entries(0, 50..4_000, 2).entries].concat();
    assert!(pull(&machine, 0, 0) == expected);
}

#[test]
fn damage_to_old_entries_ends_a_pull_there_and_costs_nothing_else() {
    for damage in ["a bit", "a page", "the end", "the file"] {
        let mut machine = Machine::witness();
        store(&machine, 0..8_000);
        machine.crash();
        let file = &written(&machine)[2];
        match damage {
            "a bit" => flip(file, 50_000),
            "a page" => overwrite(file, 49_152, &[0; 4_096]),
            "the end" => cut(file, 50_000),
            _ => fs::remove_file(file).unwrap(),
        }
        let stored = machine.start().log;
        assert!(stored.lost_ends.is_empty() && stored.groups.len() == 2, "{damage}");
        assert!((1..6_000).contains(&reach(&machine, 0, 0)), "{damage}");
        assert_eq!(reach(&machine, 0, 6_000), 8_000, "{damage}");
        assert!(!machine.path("damaged").exists());
    }
}

#[test]
fn a_power_loss_drops_the_entries_and_the_position_of_a_torn_write_together() {
    let mut machine = Machine::witness();
    let grant = Some(vec![1, 0, 0, 0, 1]);
    machine.run(Job::WriteLog(LogWrite { node_state: grant, groups: vec![entries(0, 0..5, 1)] }));
    let (file, marks) = (newest_file(&machine), Snapshot::of_marks(&machine));
    let (start, before) = (end_of(&file), fs::read(&file).unwrap());
    machine.log([GroupWrite { state: vec![2], ..entries(0, 5..10, 1) }]);
    machine.crash();
    marks.put_back();
    let torn = start + 3 * SECTOR;
    overwrite(&file, torn, &before[torn as usize..][..SECTOR as usize]);

    let stored = machine.start().log;
    assert!(stored.groups[0].state == [1] && stored.lost_ends.is_empty());
    assert_eq!(reach(&machine, 0, 0), 5);
    machine.log([entries(0, 5..20, 1)]);
    assert_eq!(reach(&machine, 0, 0), 20);
}

/// The lost writes may have had a later grant, which the witness must not deny.
#[test]
fn a_witness_with_entries_that_loses_its_last_write_and_its_second_copy_starts_empty() {
    let mut machine = Machine::witness();
    machine.run(Job::WriteLog(LogWrite { node_state: Some(vec![1]), groups: Vec::new() }));
    (0..2).for_each(|first| machine.log([entries(0, first..first + 1, 1)]));
    machine.crash();
    let file = newest_file(&machine);
    overwrite(&file, end_of(&file) - SECTOR, &[0; 256]);
    fs::remove_file(machine.path(MARKS[0])).unwrap();
    assert_eq!(machine.start().log.node_state, None);
}

#[test]
fn the_space_of_dropped_entries_is_freed_even_if_no_start_has_read_them() {
    for restarts in [false, true] {
        let mut machine = Machine::witness();
        store(&machine, 0..12_000);
        assert!(log_len(&machine) > 24_000_000);
        if restarts {
            machine.restart();
        }
        let compacted = GroupWrite { compact_below: Some(12_000), ..entries(1, 0..0, 1) };
        machine.log([GroupWrite { clear: true, ..position(2) }, compacted]);
        wait_until("the log is small", || log_len(&machine) < 9 << 20);
    }
}

#[test]
fn a_full_disk_refuses_entries_whole_and_positions_overwrite_none() {
    let mut machine = Machine::witness();
    store(&machine, 0..4_000);
    fill_disk(&machine);
    let end = store_until_refused(&machine, 4_000);
    for round in 0..3 {
        // These are 15 MB, which is more than all the files together.
        (0..768).for_each(|_| machine.log([position(round)]));
        assert_eq!([reach(&machine, 0, 0), reach(&machine, 1, 0)], [end, 4_000]);
        let stored = machine.restart().log;
        assert!(stored.groups[0].state[0] == round && stored.lost_ends.is_empty());
        fill_disk(&machine);
    }

    machine.restart();
    store(&machine, end..end + 1_000);
    assert_eq!(reach(&machine, 0, 0), end + 1_000);
}

#[test]
fn a_new_witness_whose_disk_stays_full_goes_on_storing_positions() {
    let machine = Machine::witness();
    fill_disk(&machine);
    (0..1_000).for_each(|_| machine.log([position(1)]));
}

#[test]
fn a_file_that_is_deleted_under_the_running_witness_counts_as_lost() {
    let machine = Machine::witness();
    store(&machine, 0..8_000);
    fs::remove_file(&written(&machine)[2]).unwrap();
    assert!((1..6_000).contains(&reach(&machine, 0, 0)));
}
