//! A replica whose site is catching up keeps its old checkpoint and log, and a recovery can put them
//! back.

use meridian_store::offline::{self, Claim};
use node::disk::{Job, LookupResult};
use node::fallbacks::Retention;
use replication::disk::{Fallbacks, GroupWrite, LogWrite};

use crate::books::Books;
use crate::log_files::file_with_entries;
use crate::machine::{Machine, PARTITION, entries, files_in, flip, len_of, wait_until};

fn keep(machine: &Machine, outage: u64, are_needed: bool) {
    machine.submit(Job::KeepFallbacks(Fallbacks { outage, are_needed }.into()));
}

/// The index of the oldest fallback's checkpoint, and of its last entry.
fn fallback_of(machine: &Machine) -> Option<(u64, u64)> {
    let fallback = offline::read_fallbacks(&machine.path("")).unwrap().into_iter().next()?;
    Some((fallback.checkpoint.unwrap().0.index, fallback.log.entries.last().unwrap().index))
}

/// A machine with checkpoint 20 in two files, and entries up to 2,999.
fn falling_behind() -> (Machine, Books) {
    let (machine, mut books, _) = Machine::with_history(10);
    machine.settle(&mut books, 1);
    machine.log([entries(0, 2..3000, 1)]);
    machine.checkpoint(&books, 20);
    assert!(machine.path("checkpoints/0.1").exists() && fallback_of(&machine).is_none());
    keep(&machine, 5, true);
    (machine, books)
}

#[test]
fn a_recovery_puts_back_the_checkpoint_and_the_log_that_a_state_transfer_replaced() {
    let (mut machine, books) = falling_behind();
    let (source, mut later, _) = Machine::with_history(10);
    source.settle(&mut later, 1);
    let decisions = source.settle(&mut later, 100);
    source.checkpoint(&later, 5000);
    machine.connect_to(&source);
    assert!(machine.fetch().is_some());
    machine.log([GroupWrite { clear: true, ..entries(0, 5001..5010, 2) }]);
    machine.crash();

    let claim = Claim::new(&machine.path("")).unwrap();
    for _ in ["the first run", "a run after a kill"] {
        claim.revert(PARTITION, 5, false).unwrap();
    }
    claim.remove_fallbacks(PARTITION, 5).unwrap();
    drop(claim);

    let stored = machine.start();
    assert!(stored.log.bootstrap, "the start has found the directory damaged");
    assert_eq!(stored.checkpoints[0].applied.index, 20);
    assert_eq!(stored.checkpoints[0].ledger.archive_end(), books.ledger.archive_end());
    let expected = entries(0, 20..3000, 1);
    assert_eq!(stored.log.groups[0].state, expected.state);
    assert!(stored.log.groups[0].entries == expected.entries);
    let found = machine.look_up([decisions[0].0.transfer.id]);
    assert!(matches!(found[..], [LookupResult::AbsentBelow(_)]), "{found:?}");
    assert_eq!(fallback_of(&machine), None);
}

#[test]
fn a_fallback_outlasts_checkpoints_and_restarts_until_its_outage_has_ended() {
    let (mut machine, books) = falling_behind();
    machine.checkpoint(&books, 2000);
    machine.log([GroupWrite { compact_below: Some(2001), ..entries(0, 3000..3100, 1) }]);
    machine.restart();
    keep(&machine, 5, true);
    machine.checkpoint(&books, 2500);
    assert_eq!(fallback_of(&machine), Some((20, 2999)));

    keep(&machine, 7, true);
    machine.checkpoint(&books, 2600);
    wait_until("the earlier one is deleted", || !machine.path("fallback/5").exists());
    assert_eq!(fallback_of(&machine), Some((2500, 3099)));

    keep(&machine, 8, false);
    wait_until("the later one is deleted", || !machine.path("fallback/7").exists());
}

/// Each fallback's number, and the index of its checkpoint.
fn kept(machine: &Machine) -> Vec<(u64, u64)> {
    let fallbacks = offline::read_fallbacks(&machine.path("")).unwrap().into_iter();
    fallbacks.map(|it| (it.id.number, it.checkpoint.unwrap().0.index)).collect()
}

/// The directory of the only fallback.
fn dir_of(machine: &Machine) -> std::path::PathBuf {
    std::fs::read_dir(machine.path("fallback/5")).unwrap().next().unwrap().unwrap().path()
}

#[test]
fn each_replaced_copy_is_kept_and_a_recovery_keeps_those_before_the_one_that_it_uses() {
    let (mut machine, books) = falling_behind();
    [100, 300, 400].into_iter().for_each(|index| machine.checkpoint(&books, index));
    machine.crash();
    assert_eq!(kept(&machine), [(5, 20), (6, 100), (7, 300)]);

    let claim = Claim::new(&machine.path("")).unwrap();
    for _ in ["the first run", "a run after a kill"] {
        claim.revert(PARTITION, 6, false).unwrap();
        assert_eq!(kept(&machine), [(5, 20), (6, 100)]);
    }
    claim.remove_fallbacks(PARTITION, 6).unwrap();
    drop(claim);
    assert_eq!(machine.start().checkpoints[0].applied.index, 100);
    assert_eq!(kept(&machine), [(5, 20)]);
}

#[test]
fn fallbacks_keep_no_file_open() {
    let (machine, books) = falling_behind();
    (21..=80).for_each(|index| machine.checkpoint(&books, index));
    assert_eq!(kept(&machine).len(), 60);
    // An open file keeps the name under which it was opened.
    let checkpoints = machine.path("checkpoints").canonicalize().unwrap();
    wait_until("only the newest checkpoint is open", || {
        let open =
            std::fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| it?.path().read_link());
        let newest = std::fs::read_dir(&checkpoints).unwrap().count();
        open.filter(|it| it.starts_with(&checkpoints)).count() == newest
    });
}

#[test]
fn the_fallbacks_between_the_first_and_a_recoverable_epoch_are_deleted_even_after_a_restart() {
    let (mut machine, mut books) = falling_behind();
    let mut advance = |machine: &Machine, index| {
        machine.settle(&mut books, 1);
        machine.checkpoint(&books, index);
        books.ledger.epoch()
    };
    let epochs = [100, 200, 300, 400].map(|index| advance(&machine, index));
    machine.restart();
    let mut retention = Retention::from(Fallbacks { outage: 5, are_needed: true });
    retention.recoverable = Some(epochs[2]);
    machine.submit(Job::KeepFallbacks(retention));
    advance(&machine, 500);
    assert_eq!(kept(&machine), [(5, 20), (8, 300), (9, 400)]);
    assert_eq!(std::fs::read_dir(machine.path("fallback/5")).unwrap().count(), 3);
}

#[test]
fn a_directory_that_has_lost_its_log_gets_its_state_back_with_a_fallback() {
    let (mut machine, books) = falling_behind();
    let state = Some(b"the topology".to_vec());
    machine.run(Job::WriteLog(LogWrite { node_state: state.clone(), groups: Vec::new() }));
    machine.checkpoint(&books, 2000);
    machine.crash();
    let log_files = files_in(&machine.path("log"));
    log_files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    assert_eq!(machine.start().log.node_state, None);
    machine.crash();

    Claim::new(&machine.path("")).unwrap().revert(PARTITION, 5, true).unwrap();
    let stored = machine.start();
    assert_eq!((stored.log.node_state, stored.checkpoints[0].applied.index), (state, 20));
    assert!(stored.log.groups[0].entries == entries(0, 20..3000, 1).entries);
}

#[test]
fn a_fallback_that_outlasts_a_recovery_has_that_recoverys_topology() {
    let (mut machine, books) = falling_behind();
    let write = |state: &[u8]| LogWrite { node_state: Some(state.into()), groups: Vec::new() };
    machine.run(Job::WriteLog(write(b"without the cut")));
    machine.checkpoint(&books, 2000);
    machine.crash();
    let claim = Claim::new(&machine.path("")).unwrap();
    claim.write_log(write(b"with the cut")).and_then(|()| claim.update_fallbacks()).unwrap();
    let kept = meridian_store::offline::read_fallbacks(&machine.path("")).unwrap();
    assert_eq!(kept[0].node_state, Some(b"with the cut".into()));
}

/// That format differs only in the directory's name, and in having no `node-state`.
#[test]
fn a_fallback_of_data_format_16_outlasts_later_ones_and_can_be_put_back() {
    let (mut machine, books) = falling_behind();
    machine.checkpoint(&books, 100);
    drop(std::fs::remove_file(dir_of(&machine).join("node-state")));
    std::fs::create_dir(machine.path("fallback/7")).unwrap();
    std::fs::rename(dir_of(&machine), machine.path("fallback/7/0")).unwrap();
    machine.checkpoint(&books, 200);
    machine.crash();
    assert_eq!(kept(&machine), [(7, 20), (8, 100)]);

    Claim::new(&machine.path("")).unwrap().revert(PARTITION, 7, false).unwrap();
    assert_eq!(machine.start().checkpoints[0].applied.index, 20);
    assert_eq!(kept(&machine), [(7, 20)]);
}

#[test]
fn a_fallback_of_data_format_16_gets_a_topology_at_the_next_start() {
    let (mut machine, books) = falling_behind();
    let node_state = Some(b"the topology".to_vec());
    machine.run(Job::WriteLog(LogWrite { node_state: node_state.clone(), groups: Vec::new() }));
    machine.checkpoint(&books, 2000);
    machine.crash();
    std::fs::remove_file(dir_of(&machine).join("node-state")).unwrap();
    machine.start();
    machine.crash();
    let kept = meridian_store::offline::read_fallbacks(&machine.path("")).unwrap();
    assert_eq!(kept[0].node_state, node_state);
}

#[test]
fn a_damaged_fallback_is_passed_over() {
    let (mut machine, books) = falling_behind();
    machine.checkpoint(&books, 2000);
    machine.crash();
    for file in ["log", "0", "0.1"].map(|name| dir_of(&machine).join(name)) {
        assert!(fallback_of(&machine).is_some());
        flip(&file, len_of(&file) - 12);
        assert_eq!(fallback_of(&machine), None);
        flip(&file, len_of(&file) - 12);
    }
    std::fs::remove_file(dir_of(&machine).join("0.1")).unwrap();
    assert_eq!(fallback_of(&machine), None);
}

/// The entries may be the site's only copy, and are of use once a peer's checkpoint is before them.
#[test]
fn a_log_that_follows_a_damaged_checkpoint_gets_its_fallback_once_the_gap_is_closed() {
    let (mut machine, ..) = Machine::with_history(10);
    machine.log([GroupWrite { compact_below: Some(11), ..entries(0, 2..3000, 1) }]);
    machine.crash();
    flip(&machine.path("checkpoints/0"), 1_000);
    assert!(machine.start().checkpoints.is_empty());
    keep(&machine, 5, true);

    let (source, books, _) = Machine::with_history(10);
    machine.connect_to(&source);
    assert!(machine.fetch().is_some());
    machine.checkpoint(&books, 2000);
    let fallback = offline::read_fallbacks(&machine.path("")).unwrap().pop().unwrap();
    assert!(fallback.log.entries == entries(0, 11..3000, 1).entries, "it lacks the entries");
    assert_eq!(fallback.checkpoint.unwrap().0.index, 10);
}

#[test]
fn a_checkpoint_that_a_damaged_entry_follows_is_kept_when_a_far_newer_one_is_fetched() {
    let (mut machine, ..) = Machine::with_history(10);
    (0..8).for_each(|write| machine.log([entries(0, 2 + write * 100..102 + write * 100, 1)]));
    machine.crash();
    flip(&file_with_entries(&machine), 51_500);
    let stored = machine.start();
    assert_eq!(
        (stored.checkpoints[0].applied.index, stored.log.groups[0].entries[0].index),
        (10, 51)
    );
    keep(&machine, 5, true);
    expect_checkpoint_10_to_outlast_a_fetch(&machine);
}

/// The log was compacted up to the checkpoint's second file, so a gap follows the first.
#[test]
fn a_checkpoint_that_a_gap_follows_is_kept_when_a_far_newer_one_is_fetched() {
    let (mut machine, _) = falling_behind();
    machine.log([GroupWrite { compact_below: Some(21), ..entries(0, 3000..3100, 1) }]);
    machine.crash();
    std::fs::remove_file(machine.path("checkpoints/0.1")).unwrap();
    assert_eq!(machine.start().checkpoints[0].applied.index, 10);
    keep(&machine, 5, true);
    expect_checkpoint_10_to_outlast_a_fetch(&machine);
}

/// The fetched checkpoint is beyond the end of the log, so no later fallback could stand in for this one.
fn expect_checkpoint_10_to_outlast_a_fetch(machine: &Machine) {
    let (source, books, _) = Machine::with_history(10);
    source.checkpoint(&books, 5000);
    machine.connect_to(&source);
    assert!(machine.fetch().is_some());
    let fallback = offline::read_fallbacks(&machine.path("")).unwrap().pop();
    let fallback = fallback.expect("the intact checkpoint is gone");
    assert_eq!((fallback.checkpoint.unwrap().0.index, fallback.log.entries.len()), (10, 0));
}
