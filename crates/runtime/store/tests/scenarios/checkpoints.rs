//! A start finds the newest whole checkpoint, and sets aside only what is damaged.

use std::fs;

use ledger::{CheckpointImage, Partition, PartitionId};
use meridian_store::{Error, offline};
use node::disk::{Job, Stored};
use replication::Applied;
use replication::disk::GroupWrite;

use crate::books::Books;
use crate::fetching::newcomer_at;
use crate::fuzzing::framed;
use crate::machine::{Machine, PARTITION, cut, entries, files_in, flip, len_of, open_books};
use crate::unknown_formats::first_payload;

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
fn a_node_that_has_lost_a_checkpoint_keeps_its_log_and_its_other_partitions() {
    let mishaps: [fn(&Machine); 6] = [
        |machine| flip(&machine.path("checkpoints/0"), 13),
        |machine| flip(&machine.path("checkpoints/0"), 1_000),
        |machine| cut(&machine.path("checkpoints/0"), len_of(&machine.path("checkpoints/0")) - 8),
        |machine| fs::remove_file(machine.path("checkpoints/0")).unwrap(),
        |machine| cut(&machine.path("archive/0/000000000000.segment"), 500),
        |machine| fs::remove_dir_all(machine.path("archive/0")).unwrap(),
    ];
    for (number, mishap) in mishaps.into_iter().enumerate() {
        let (mut machine, ..) = Machine::with_history(50);
        let (other, mut books) = (PartitionId(1), Books::new(PartitionId(1)));
        machine.run(Job::Hold(other));
        machine.submit(Job::Archive(other, books.open(10).into()));
        machine.checkpoint(&books, 7);
        machine.log([GroupWrite { compact_below: Some(10), ..entries(0, 1..12, 1) }]);
        machine.log([GroupWrite { compact_below: Some(8), ..entries(1, 1..9, 1) }]);
        machine.crash();
        fs::write(machine.path("up-to-date"), "a note").unwrap();
        mishap(&machine);

        for stored in [machine.start(), machine.restart()] {
            let logs: Vec<_> = stored.log.groups.iter().map(|it| it.entries.clone()).collect();
            let intact = [entries(0, 10..12, 1).entries, entries(1, 8..9, 1).entries];
            assert!(logs == intact, "mishap {number} has cost a log");
            let kept: Vec<_> = stored.checkpoints.iter().map(|it| it.ledger.id()).collect();
            assert_eq!(kept, [other], "after mishap {number}");
            assert!(!stored.log.bootstrap && !machine.path("up-to-date").exists());
        }
        assert_eq!(machine.path("damaged/1/checkpoints/0").exists(), number != 3);
        assert!(matches!(offline::read(&machine.path("")), Err(Error::Damaged { .. })));
    }
}

#[test]
fn a_node_that_has_lost_every_archive_keeps_its_log_and_no_checkpoint() {
    let (mut machine, ..) = Machine::with_history(50);
    machine.log([GroupWrite { compact_below: Some(10), ..entries(0, 1..12, 1) }]);
    machine.crash();
    fs::remove_dir_all(machine.path("archive")).unwrap();
    for stored in [machine.start(), machine.restart()] {
        assert!(stored.checkpoints.is_empty() && !stored.log.bootstrap);
        assert!(stored.log.groups[0].entries == entries(0, 10..12, 1).entries);
    }
    assert!(machine.path("damaged/1/checkpoints/0").exists());
}

/// Its log was cleared for a fetched checkpoint, so nothing else shows that it ever had data.
#[test]
fn a_founder_that_has_lost_a_checkpoint_never_founds_the_partition_again() {
    let (mut machine, ..) = Machine::with_history(50);
    machine.crash();
    flip(&machine.path("checkpoints/0"), 1_000);
    assert!(!machine.start().log.bootstrap && !machine.restart().log.bootstrap);
}

#[test]
fn a_checkpoint_that_is_older_than_the_log_reaches_is_not_taken_to_continue_it() {
    let (mut machine, books, _) = Machine::with_history(50);
    let old = fs::read(machine.path("checkpoints/0")).unwrap();
    machine.checkpoint(&books, 20);
    machine.log([GroupWrite { compact_below: Some(20), ..entries(0, 1..22, 1) }]);
    machine.crash();
    files_in(&machine.path("checkpoints")).iter().for_each(|file| fs::remove_file(file).unwrap());
    fs::write(machine.path("checkpoints/0"), old).unwrap();
    assert!(matches!(offline::read(&machine.path("")), Err(Error::Damaged { .. })));
    let stored = machine.start();
    assert_eq!((checkpoint_index(&stored), stored.log.groups[0].entries[0].index), (Some(10), 20));
    assert!(!stored.log.bootstrap);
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

/// A founder whose checkpoint 20 is far larger than what a few transfers change.
fn with_many_accounts() -> (Machine, Books) {
    let (machine, mut books) = (Machine::founder(&[PARTITION]), Books::new(PARTITION));
    books.random_limits = true;
    machine.submit(Job::Archive(PARTITION, books.open(50_000).into()));
    machine.checkpoint(&books, 20);
    (machine, books)
}

fn go_on(machine: &Machine, books: &mut Books, index: u64) {
    machine.submit(Job::Archive(PARTITION, books.open(300).into()));
    machine.settle(books, 20);
    machine.checkpoint(books, index);
}

fn is_same(one: &Partition, other: &Partition) -> bool {
    let [mut ones, mut others] = [Vec::new(), Vec::new()];
    one.image().write_to(&mut ones).and(other.image().write_to(&mut others)).unwrap();
    ones == others
}

#[test]
fn most_checkpoints_hold_only_changes_and_any_can_be_started_from_or_fetched() {
    let (mut machine, mut books) = with_many_accounts();
    let (mut peer, mut most_files) = (newcomer_at(&machine), 0);
    for index in 21..60 {
        go_on(&machine, &mut books, index);
        let files = files_in(&machine.path("checkpoints"));
        assert!(files[1..].iter().all(|changes| len_of(changes) < len_of(&files[0]) / 10));
        most_files = most_files.max(files.len());
        assert!(is_same(&machine.restart().checkpoints[0].ledger, &books.ledger));
        peer.connect_to(&machine);
        assert!(is_same(&peer.fetch().unwrap().ledger, &books.ledger));
        assert!(is_same(&peer.restart().checkpoints[0].ledger, &books.ledger));
    }
    assert_eq!(most_files, 33);
}

#[test]
fn the_whole_image_is_put_off_but_not_for_ever() {
    let (mut machine, mut books) = with_many_accounts();
    let count = |machine: &Machine| files_in(&machine.path("checkpoints")).len();
    (21..53).for_each(|index| go_on(&machine, &mut books, index));
    assert_eq!(count(&machine), 33);
    (53..60).for_each(|index| go_on(&machine, &mut books, index));
    assert_eq!(count(&machine), 7);
    assert!(is_same(&newcomer_at(&machine).fetch().unwrap().ledger, &books.ledger));
    assert!(is_same(&machine.restart().checkpoints[0].ledger, &books.ledger));
}

#[test]
fn a_replica_that_is_behind_is_sent_one_increment_over_its_own_checkpoint() {
    let (source, mut books) = with_many_accounts();
    let mut peer = newcomer_at(&source);
    peer.fetch().unwrap();
    // The source writes a whole image meanwhile, so it has no file that would continue the peer's.
    for index in 21..60 {
        source.settle(&mut books, 5);
        source.checkpoint(&books, index);
    }
    peer.wire.take_count();
    assert!(is_same(&peer.fetch().unwrap().ledger, &books.ledger));
    assert!(peer.wire.take_count() < len_of(&peer.path("checkpoints/0")) / 5);
    assert!(is_same(&peer.restart().checkpoints[0].ledger, &books.ledger));
}

#[test]
fn a_replica_whose_own_checkpoint_has_rotted_fetches_a_whole_image() {
    let (source, mut books) = with_many_accounts();
    let mut peer = newcomer_at(&source);
    peer.fetch().unwrap();
    go_on(&source, &mut books, 21);
    flip(&peer.path("checkpoints/0"), 1_000);
    // The first fetch finds the damage, unless the scrub has.
    let fetched = peer.fetch().or_else(|| peer.fetch()).unwrap();
    assert!(is_same(&fetched.ledger, &books.ledger));
    assert!(is_same(&peer.restart().checkpoints[0].ledger, &books.ledger));
}

#[test]
fn opening_accounts_does_not_make_the_old_ones_be_written_again() {
    let (mut machine, mut books) = with_many_accounts();
    for index in 21..24 {
        machine.submit(Job::Archive(PARTITION, books.open(50_000).into()));
        machine.checkpoint(&books, index);
    }
    assert_eq!(files_in(&machine.path("checkpoints")).len(), 4);
    assert!(is_same(&machine.restart().checkpoints[0].ledger, &books.ledger));
}

#[test]
fn changes_that_a_crash_leaves_beside_a_later_whole_image_are_passed_over() {
    let (mut machine, mut books) = with_many_accounts();
    go_on(&machine, &mut books, 21);
    let (changes, mut index) = (fs::read(machine.path("checkpoints/0.1")).unwrap(), 21);
    while machine.path("checkpoints/0.1").exists() {
        index += 1;
        go_on(&machine, &mut books, index);
    }
    machine.crash();
    fs::write(machine.path("checkpoints/0.1"), changes).unwrap();
    assert_eq!(checkpoint_index(&machine.start()), Some(index));
}

#[test]
fn changes_that_are_damaged_or_lost_cost_only_themselves_and_those_above() {
    let mishaps: [fn(&std::path::Path); 2] =
        [|path| flip(path, 1_000), |path| fs::remove_file(path).unwrap()];
    for mishap in mishaps {
        let (mut machine, mut books) = with_many_accounts();
        (21..23).for_each(|index| go_on(&machine, &mut books, index));
        machine.log([GroupWrite { compact_below: Some(23), ..entries(0, 1..25, 1) }]);
        machine.crash();
        mishap(&machine.path("checkpoints/0.1"));
        let stored = machine.start();
        assert_eq!(checkpoint_index(&stored), Some(20));
        assert!(stored.log.groups[0].entries == entries(0, 23..25, 1).entries);
        assert!(!stored.log.bootstrap);
        // Above a missing file it is only passed over. It is never deleted.
        let places = ["damaged/1/checkpoints/0.2", "checkpoints/0.2"];
        assert!(places.iter().any(|place| machine.path(place).exists()));
    }
}

/// Changes the last balance in these bytes that is still the opening balance of 2^40.
fn corrupt_a_balance(bytes: &mut [u8]) {
    let balance = postcard::to_stdvec(&(1_i64 << 40)).unwrap();
    bytes[bytes.windows(balance.len()).rposition(|it| it == balance).unwrap()] ^= 2;
}

/// A founder whose checkpoint 10 holds accounts that have never been used.
fn with_dormant_accounts() -> (Machine, Books) {
    let (machine, (books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    machine.submit(Job::Archive(PARTITION, opened.into()));
    machine.checkpoint(&books, 10);
    (machine, books)
}

#[test]
fn a_node_with_a_corrupt_balance_in_memory_stops_and_keeps_the_checkpoint_before() {
    let ((mut machine, books), mut bytes) = (with_dormant_accounts(), Vec::new());
    books.ledger.image().write_to(&mut bytes).unwrap();
    corrupt_a_balance(&mut bytes);
    let image = CheckpointImage::read_over(None, &mut &bytes[..]).unwrap();
    machine.submit(Job::Checkpoint {
        partition: PARTITION,
        applied: Applied::placeholder(20).into(),
        image,
    });
    assert!(machine.next().unwrap_err().to_string().contains("memory"));
    assert_eq!(checkpoint_index(&machine.restart()), Some(10));
}

#[test]
fn a_corrupt_balance_in_a_file_whose_checksums_are_valid_is_neither_fetched_nor_started_from() {
    let (mut machine, books) = with_dormant_accounts();
    let (path, peer) = (machine.path("checkpoints/0"), newcomer_at(&machine));
    let (mut bytes, mut image) = (fs::read(&path).unwrap(), Vec::new());
    books.ledger.image().write_to(&mut image).unwrap();
    corrupt_a_balance(&mut image);
    bytes.truncate(framed(&first_payload(&bytes)).len());
    fs::write(&path, [bytes, framed(&image)].concat()).unwrap();
    offline::read(&machine.path("")).expect("the checksums are valid");

    assert!(peer.fetch().is_none() && !peer.path("checkpoints/0").exists());
    assert_eq!(checkpoint_index(&machine.restart()), None);
}
