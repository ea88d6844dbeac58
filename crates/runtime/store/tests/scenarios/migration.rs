//! A log of data format 17 keeps through a migration all that a start of that release would have kept,
//! and admits the same losses. testing/frozen has whole directories, and these logs are torn or damaged.

use std::fs;

use meridian_store::{FORMAT, migrate};
use replication::disk::StoredLog;
use serde::Serialize;

use crate::machine::{Machine, cut, flip, identity, len_of};

const FILE: &str = "log/0000000000000001.raftlog";

/// A record whose mask is zero.
fn record(head: impl Serialize, payload: &[u8]) -> Vec<u8> {
    let body = [&[0; 8], &postcard::to_stdvec(&head).unwrap()[..], payload].concat();
    let fields = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    [b"\xf3MRDlog\x01", fields.as_flattened(), &body].concat()
}

/// Write number N stores entry N + 1 of term 1, and the state N. The first also stores the grant.
fn write(serial: u64) -> Vec<u8> {
    let entry = record((serial, 0_u8, 0_u16, (1_u64, serial + 1), 0_u8, 0_u8), &[7; 100]);
    let grant = if serial == 1 { record((serial, 1_u8), b"grant") } else { Vec::new() };
    let group = (vec![serial as u8], 2..serial + 2, 0_u64, vec![(1_u64, 2_u64)], None::<u8>);
    let manifest = postcard::to_stdvec(&(true, Some(1_u64), vec![(0_u16, group)])).unwrap();
    [vec![0xee; 16], entry, grant, record((serial, 2_u8), &manifest), vec![0xee; 4]].concat()
}

/// Three writes have reached the log, and so many of them were acknowledged.
fn earlier_machine(acknowledged: u64) -> Machine {
    let (mut machine, ..) = Machine::with_history(10);
    machine.crash();
    let text = fs::read_to_string(machine.path("identity")).unwrap();
    let text = text.split_once("\nchecksum").unwrap().0.replacen(&FORMAT.to_string(), "17", 1);
    let checksum = crc32fast::hash(text.as_bytes());
    fs::write(machine.path("identity"), format!("{text}\nchecksum {checksum:08x}\n")).unwrap();
    fs::remove_dir_all(machine.path("log")).unwrap();
    fs::create_dir(machine.path("log")).unwrap();
    fs::write(machine.path(FILE), [1, 2, 3].map(write).concat()).unwrap();
    fs::write(machine.path("log/node-state"), record((acknowledged, 1_u8), b"grant")).unwrap();
    fs::write(machine.path("up-to-date"), "a note").unwrap();
    machine
}

fn damage_the_last_entry(machine: &Machine) {
    flip(&machine.path(FILE), (write(1).len() + write(2).len() + 80) as u64);
}

/// The last index, the state, the index of the lost end, and whether the directory passes for whole.
fn migrated(machine: &Machine) -> (u64, u8, Option<u64>, bool) {
    assert_eq!(migrate(&machine.path(""), &identity("ours", "a1")).unwrap(), Some(17));
    fs::remove_dir_all(machine.path("checkpoints")).unwrap();
    let StoredLog { bootstrap, node_state, groups, lost_ends, .. } =
        meridian_store::offline::read(&machine.path("")).unwrap().log;
    assert_eq!(node_state.as_deref(), Some(&b"grant"[..]));
    assert_eq!(machine.path("up-to-date").exists(), bootstrap);
    assert_eq!(machine.path("damaged/1").join(FILE).exists(), !bootstrap);
    assert!(!machine.path(FILE).exists() && !machine.path("log.earlier").exists());
    let (last, lost_end) = (groups[0].entries.last().unwrap(), lost_ends.values().next());
    (last.index, groups[0].state[0], lost_end.map(|it| it.index), bootstrap)
}

#[test]
fn a_complete_last_write_is_kept_even_if_it_was_never_acknowledged() {
    for acknowledged in [2, 3] {
        assert_eq!(migrated(&earlier_machine(acknowledged)), (4, 3, None, true));
    }
}

#[test]
fn a_torn_last_write_is_dropped_and_is_no_loss() {
    let machine = earlier_machine(2);
    damage_the_last_entry(&machine);
    assert_eq!(migrated(&machine), (3, 2, None, true));

    let machine = earlier_machine(2);
    cut(&machine.path(FILE), len_of(&machine.path(FILE)) - 10);
    assert_eq!(migrated(&machine), (3, 2, None, true));
}

#[test]
fn the_same_bytes_are_a_loss_if_that_write_was_acknowledged() {
    let machine = earlier_machine(3);
    damage_the_last_entry(&machine);
    assert_eq!(migrated(&machine), (3, 3, Some(4), false));

    let machine = earlier_machine(3);
    cut(&machine.path(FILE), len_of(&machine.path(FILE)) - 10);
    assert_eq!(migrated(&machine), (3, 2, Some(u64::MAX), false));
}

#[test]
fn a_directory_whose_log_is_lost_starts_as_an_empty_disk() {
    for lost in [FILE, "log"] {
        let mut machine = earlier_machine(3);
        fs::rename(machine.path(lost), machine.path("elsewhere")).unwrap();
        migrate(&machine.path(""), &identity("ours", "a1")).unwrap();
        assert!(machine.start().checkpoints.is_empty(), "the checkpoint passes for the whole log");
        assert!(machine.path("damaged/1/checkpoints/0").exists());
    }
}

#[test]
fn a_salvage_that_the_earlier_release_had_not_finished_is_finished() {
    let machine = earlier_machine(3);
    fs::rename(machine.path("log"), machine.path("log.salvaged")).unwrap();
    assert_eq!(migrated(&machine), (4, 3, None, true));
}
