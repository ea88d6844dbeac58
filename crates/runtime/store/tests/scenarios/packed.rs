//! Packing an archive costs no record, whatever becomes of its files.

use std::fs;

use ledger::{ArchiveOffset, PartitionId, Rules};
use meridian_store::Error;
use node::disk::{Done, Job, LookupResult};

use crate::archive::sample;
use crate::books::Books;
use crate::fetching::newcomer_at;
use crate::machine::{
    FIRST_PACKED, FIRST_PLAIN, Machine, PARTITION, cut, flip, identity, len_of, overwrite,
    wait_until,
};

const BLOCK_LEN: u64 = 16 << 10;
const TABLE_LEN: u64 = 16 << 10;
const ENTRY_LEN: u64 = 8;

#[test]
fn a_finished_segment_is_one_file_of_under_half_its_length_and_a_fetch_makes_the_same() {
    let (source, mut books, _) = Machine::with_history(1_000);
    assert!(source.path(FIRST_PLAIN).exists(), "the checkpoint needs the unfinished block");
    let decisions = source.settle(&mut books, 240_000);
    source.checkpoint(&books, 20);
    let machine = newcomer_at(&source);
    assert!(machine.fetch().is_some());
    assert!(machine.wire.take_count() < books.ledger.archive_end().0 / 2);
    let [ours, theirs] = [&machine, &source].map(|it| fs::read(it.path(FIRST_PACKED)).unwrap());
    assert!(ours == theirs && ours.len() < 16 << 20, "{} bytes", ours.len());
    assert!(!source.path(FIRST_PLAIN).exists() && !machine.path(FIRST_PLAIN).exists());
    machine.expect_to_recall(&sample(&decisions, 97));
}

#[test]
fn the_archive_of_an_earlier_release_is_continued_and_not_rewritten() {
    let (mut machine, mut books, mut decisions) = Machine::with_history(5_000);
    machine.crash();
    machine.unpack_archive();
    let old = fs::read(machine.path(FIRST_PLAIN)).unwrap();
    machine.start();
    decisions.extend(sample(&machine.settle(&mut books, 240_000), 97));
    machine.checkpoint(&books, 20);
    machine.restart();
    machine.expect_to_recall(&decisions);
    assert!(fs::read(machine.path(FIRST_PLAIN)).unwrap().starts_with(&old));
    let place = |at| meridian_store::place_in_archive(&machine.path(""), PARTITION, at).0;
    assert_eq!(place(decisions[4_000].1), machine.path(FIRST_PLAIN));
    assert_eq!(place(decisions[5_010].1), machine.path(FIRST_PACKED));
}

/// So much arrives at once that several threads share it.
#[test]
fn a_burst_for_several_partitions_is_appended_in_order_and_before_their_checkpoints() {
    let partitions = [0, 1, 2, 3].map(PartitionId);
    let (machine, mut all) = (Machine::founder(&partitions), partitions.map(Books::new));
    let batches = all.each_mut().map(|books| {
        let opened = books.open(100);
        Vec::from_iter([opened].into_iter().chain((0..20).map(|_| books.settle(1_000).0)))
    });
    for round in 0..batches[0].len() {
        for (&partition, batches) in partitions.iter().zip(&batches) {
            machine.submit(Job::Archive(partition, batches[round].clone().into()));
        }
    }
    all.iter().for_each(|books| machine.submit(books.checkpoint(10)));
    all.iter().for_each(|_| assert!(matches!(machine.next(), Ok(Done::Checkpointed { .. }))));
    for (partition, batches) in partitions.into_iter().zip(batches) {
        let stored = meridian_store::read_archive(&machine.path(""), partition, 0..1 << 25);
        assert!(stored.unwrap().into_iter().eq(batches.into_iter().flat_map(|it| it.bytes)));
    }
}

#[test]
fn the_records_of_the_last_seconds_are_found_without_the_disk() {
    let (machine, _, decisions) = Machine::with_history(5_000);
    fs::remove_dir_all(machine.path("archive/0")).unwrap();
    let findings = machine.look_up(decisions.iter().map(|it| it.0.transfer.id));
    assert!(findings.iter().all(|it| matches!(it, LookupResult::Decided(..))));
}

/// The checkpoint ends in a block that is packed later. The disk may keep any part of those later writes.
#[test]
fn a_power_loss_while_blocks_are_written_costs_nothing_that_a_checkpoint_covers() {
    let tears: [fn(&Machine, u64, u64); 5] = [
        |it, synced, _| cut(&it.path(FIRST_PACKED), synced),
        |it, synced, _| overwrite(&it.path(FIRST_PACKED), synced, &[0; 512]),
        |it, synced, _| overwrite(&it.path(FIRST_PACKED), synced + 30_000, &[0; 512]),
        |it, _, entry| overwrite(&it.path(FIRST_PACKED), entry, &[0; 512]),
        |it, _, entry| overwrite(&it.path(FIRST_PACKED), entry + 3 * ENTRY_LEN, &[0; 16]),
    ];
    for tear in tears {
        let (mut machine, mut books, kept) = Machine::with_history(1_000);
        let (mut whole, synced) = (machine.archive_bytes(), len_of(&machine.path(FIRST_PACKED)));
        let (unsynced, replayed) = books.settle(2_000);
        machine.submit(Job::Archive(PARTITION, unsynced.clone().into()));
        machine.expect_archive_end(unsynced.end());
        machine.crash();
        tear(&machine, synced, unsynced.start.0 / BLOCK_LEN * ENTRY_LEN);

        assert_eq!(machine.start().checkpoints.len(), 1);
        machine.expect_to_recall(&kept);
        whole.extend(&unsynced.bytes);
        assert!(whole.starts_with(&machine.archive_bytes()), "the start has left a hole");
        machine.submit(Job::Archive(PARTITION, unsynced.into()));
        machine.checkpoint(&books, 20);
        machine.restart();
        machine.expect_to_recall(&replayed);
        assert!(machine.archive_bytes() == whole);
    }
}

#[test]
fn any_flipped_bit_is_repaired_and_costs_neither_the_checkpoint_nor_an_id() {
    let (peer, books, decisions) = Machine::with_history(1_000);
    let (blocks, len) =
        (books.ledger.archive_end().0 / BLOCK_LEN, len_of(&peer.path(FIRST_PACKED)));
    // Each byte of the first entry, the last and the one after it, and then places among the blocks.
    let entries = (0..ENTRY_LEN).chain((blocks - 1) * ENTRY_LEN..(blocks + 1) * ENTRY_LEN);
    for offset in entries.chain((TABLE_LEN..len).step_by(9_001)).chain([len - 1]) {
        let (mut machine, ..) = Machine::with_history(1_000);
        machine.crash();
        flip(&machine.path(FIRST_PACKED), offset);
        machine.connect_to(&peer);
        assert_eq!(machine.start().checkpoints.len(), 1, "at byte {offset}");
        machine.expect_to_recall(&decisions);
        wait_until("it is repaired", || machine.archive_bytes() == peer.archive_bytes());
    }
}

/// The scrub stays at earlier damage that nobody can repair, so only the lookup can lead to this repair.
#[test]
fn a_lookup_in_the_middle_of_a_damaged_block_has_all_of_it_repaired() {
    let [(mut machine, _, decisions), (peer, ..)] = [(); 2].map(|()| Machine::with_history(10_000));
    machine.restart();
    let is_in_the_middle = |at: ArchiveOffset| at.0 % BLOCK_LEN / 1_000 == 8;
    let &(decision, at) = decisions[5_000..].iter().find(|it| is_in_the_middle(it.1)).unwrap();
    [&machine, &peer].iter().for_each(|it| it.flip_in_archive(100));
    machine.flip_in_archive(at.0);
    machine.connect_to(&peer);
    assert_eq!(machine.look_up([decision.transfer.id]), [LookupResult::Unreadable]);
    wait_until("it is repaired", || machine.archive_bytes() == peer.archive_bytes());
}

/// Each block is intact on one replica, but the record that lies across the two is whole on neither.
#[test]
fn two_replicas_that_have_lost_neighbouring_blocks_repair_each_other() {
    let [(mut one, _, decisions), (mut other, ..)] = [(); 2].map(|()| Machine::with_history(2_000));
    let whole = one.archive_bytes();
    [&mut one, &mut other].into_iter().for_each(|it| drop(it.restart()));
    [&one, &other].iter().for_each(|it| it.store().raise_version(Rules::V10));
    // A record may end just where a block does, so there are several such places.
    for block in [2, 5, 8] {
        one.flip_in_archive(block * BLOCK_LEN + 100);
        other.flip_in_archive((block + 1) * BLOCK_LEN + 100);
    }
    one.connect_to(&other);
    other.connect_to(&one);
    wait_until("both are repaired", || [&one, &other].iter().all(|it| it.archive_bytes() == whole));
    [&one, &other].iter().for_each(|it| it.expect_to_recall(&decisions));
}

/// The plain file's length alone would say that the archive reaches the checkpoint.
#[test]
fn a_packed_file_that_is_short_or_missing_is_found_at_the_start() {
    let mishaps: [fn(&Machine); 2] = [
        |machine| cut(&machine.path(FIRST_PACKED), TABLE_LEN + 20_000),
        |machine| fs::remove_file(machine.path(FIRST_PACKED)).unwrap(),
    ];
    for mishap in mishaps {
        let (mut machine, ..) = Machine::with_history(2_000);
        machine.crash();
        mishap(&machine);
        let verified = meridian_store::offline::verify_checkpoints(&machine.path(""));
        assert!(matches!(verified, Err(Error::Damaged { .. })));
        assert!(machine.start().checkpoints.is_empty());
    }
}

#[test]
fn an_intact_block_of_a_later_release_stops_the_node_and_is_kept() {
    let (mut machine, ..) = Machine::with_history(500);
    machine.crash();
    let mut file = fs::read(machine.path(FIRST_PACKED)).unwrap();
    let len = u32::from_le_bytes(*file[4..].first_chunk().unwrap()) as usize;
    let (checksum, rest) = file[TABLE_LEN as usize..][..len].split_at_mut(4);
    rest[0] = 200;
    checksum.copy_from_slice(&crc32fast::hash(&[&[0; 8], &*rest].concat()).to_le_bytes());
    fs::write(machine.path(FIRST_PACKED), &file).unwrap();
    let error = machine.try_start(&identity("ours", "a1")).err();
    assert!(matches!(error, Some(Error::UnknownFormat { .. })), "{error:?}");
    assert!(fs::read(machine.path(FIRST_PACKED)).unwrap() == file);
}
