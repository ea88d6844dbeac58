//! A start finds the newest whole checkpoint, or admits that it knows nothing.

use std::fs;

use node::disk::Stored;
use replication::disk::GroupWrite;

use crate::machine::{Machine, cut, entries, flip, len_of};

fn checkpoint_index(stored: &Stored) -> Option<u64> {
    stored.checkpoints.first().map(|checkpoint| checkpoint.applied.index)
}

#[test]
fn the_newest_checkpoint_is_kept_whatever_the_order() {
    let (mut machine, mut books, _) = Machine::with_history(50);
    let older = books.checkpoint(15);
    machine.settle(&mut books, 50);
    machine.checkpoint(&books, 20);
    machine.run(older);

    let stored = machine.restart();
    assert_eq!(checkpoint_index(&stored), Some(20));
    let (loaded, account) = (&stored.checkpoints[0].ledger, books.settle(1).1[0].0.transfer.debit);
    assert_eq!(loaded.account_count(), 100);
    assert_eq!(
        loaded.account(account).unwrap().balance.0 - 2_500,
        books.ledger.account(account).unwrap().balance.0
    );
}

#[test]
fn a_crash_while_writing_a_checkpoint_leaves_the_one_before() {
    let (mut machine, ..) = Machine::with_history(50);
    machine.crash();
    fs::write(machine.path("checkpoints/0.draft"), "half of a checkpoint").unwrap();
    assert_eq!(checkpoint_index(&machine.start()), Some(10));
    assert!(!machine.path("checkpoints/0.draft").exists());
}

#[test]
fn a_node_that_has_lost_part_of_its_state_starts_as_from_an_empty_disk() {
    let mishaps: [fn(&Machine); 6] = [
        |machine| flip(&machine.path("checkpoints/0"), 13),
        |machine| flip(&machine.path("checkpoints/0"), 1_000),
        |machine| cut(&machine.path("checkpoints/0"), len_of(&machine.path("checkpoints/0")) - 8),
        |machine| fs::remove_file(machine.path("checkpoints/0")).unwrap(),
        |machine| cut(&machine.path("archive/0/000000000000.segment"), 500),
        |machine| fs::remove_dir_all(machine.path("archive")).unwrap(),
    ];
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let (mut machine, ..) = Machine::with_history(50);
        machine.log([GroupWrite { compact_below: Some(10), ..entries(0, 1..12, 1) }]);
        machine.crash();
        mishap(&machine);

        for stored in [machine.start(), machine.restart()] {
            let knows_nothing =
                !stored.log.founding && stored.log.groups.is_empty() && stored.checkpoints.is_empty();
            assert!(knows_nothing, "after mishap {number}");
        }
        assert!(machine.path("damaged/1/log").exists());
    }
}

#[test]
fn a_checkpoint_that_is_older_than_the_log_reaches_is_not_trusted() {
    let (mut machine, books, _) = Machine::with_history(50);
    let old = fs::read(machine.path("checkpoints/0")).unwrap();
    machine.checkpoint(&books, 20);
    machine.log([GroupWrite { compact_below: Some(20), ..entries(0, 1..22, 1) }]);
    machine.crash();
    fs::write(machine.path("checkpoints/0"), old).unwrap();
    assert_eq!(checkpoint_index(&machine.start()), None);
}

#[test]
fn a_log_that_is_compacted_to_its_end_follows_on_from_the_checkpoint() {
    let (mut machine, ..) = Machine::with_history(1);
    machine.log([GroupWrite { compact_below: Some(11), ..entries(0, 1..11, 1) }]);
    assert!(machine.restart().log.groups[0].entries.is_empty());
    machine.log([entries(0, 11..13, 1)]);
    let stored = machine.restart();
    assert_eq!(stored.log.groups[0].entries, entries(0, 11..13, 1).entries);
    assert_eq!(stored.checkpoints.len(), 1);
}
