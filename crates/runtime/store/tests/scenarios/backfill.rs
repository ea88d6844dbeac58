//! An empty disk gets its checkpoint first, and the old history afterwards. Nothing takes it for a whole
//! copy meanwhile.

use std::fs;
use std::io::ErrorKind;

use ledger::{ArchiveOffset, Proof};
use meridian_store::offline::{self, Claim, Unfilled};
use meridian_store::sound_records;
use node::disk::{Done, Job, LookupResult};
use replication::{GroupId, NodeId};

use crate::books::{Books, Settled};
use crate::fetching::newcomer_at;
use crate::machine::{Machine, PARTITION, files_in, flip, open_books, wait_until};

const GAP: &str = "archive/0/gap";
/// Enough for two runs of the index. One may cover too little to be worth deferring.
const TRANSFERS: usize = 200_000;

fn source() -> (Machine, Books, Vec<Settled>) {
    let (mut source, mut books, mut decisions) = Machine::with_history(TRANSFERS / 2);
    // A flush that is late would otherwise take both halves.
    wait_until("it has a run", || !runs(&source).is_empty());
    decisions.extend(source.settle(&mut books, TRANSFERS / 2 - 1_000));
    wait_until("it has two runs", || runs(&source).len() >= 2);
    // A gap ends before the checkpoint does, so a run that reached that far could not be deferred.
    decisions.extend(source.settle(&mut books, 1_000));
    source.checkpoint(&books, 10);
    source.restart();
    (source, books, decisions.into_iter().step_by(97).collect())
}

fn runs(machine: &Machine) -> Vec<Vec<u8>> {
    let files = files_in(&machine.path("index/0")).into_iter();
    files.filter(|it| it.extension().unwrap() == "run").map(|it| fs::read(it).unwrap()).collect()
}

/// It finds no peer for its backfill until `let_it_backfill`.
fn newcomer_with_a_gap(source: &Machine) -> (Machine, u64) {
    let machine = newcomer_at(source);
    machine.wire.hide_sources(true);
    let fetch = Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: true,
        replayed: Default::default(),
    };
    let Done::MissingHistory(PARTITION, missing) = machine.run(fetch) else { panic!("no gap") };
    assert!(matches!(machine.next(), Ok(Done::Fetched(_))));
    (machine, missing)
}

pub fn let_it_backfill(machine: &Machine) {
    machine.wire.hide_sources(false);
    while !matches!(machine.next().unwrap(), Done::MissingHistory(_, 0)) {}
}

#[test]
fn an_archive_with_a_gap_never_passes_for_a_whole_one() {
    let (source, mut books, decisions) = source();
    let (mut machine, missing) = newcomer_with_a_gap(&source);
    let end = books.ledger.archive_end();
    let received = machine.wire.take_count();
    assert!(
        missing > end.0 / 2 && received < end.0,
        "{missing} missing, {received} received of {end:?}"
    );
    assert_eq!(machine.restart().missing_history, [(PARTITION, missing)]);
    let batch = books.settle(100).0;
    for it in [&source, &machine] {
        it.submit(Job::Archive(PARTITION, batch.clone().into()));
        it.checkpoint(&books, 11);
    }

    let findings = machine.look_up(decisions.iter().map(|(it, _)| it.transfer.id));
    assert!(findings.iter().all(|it| *it == LookupResult::Unreadable));
    assert_eq!(machine.store().records(PARTITION, ArchiveOffset(0)..end), None);
    let verify = |machine: &Machine| {
        machine
            .store()
            .check(Proof::begin(books.ledger.image(), || {}), u64::MAX, &mut |_, _| Ok(()))
    };
    let check = verify(&machine);
    assert!(check.evidence.is_none() && check.damage.is_empty() && check.error.is_some());
    assert_eq!(offline::read(&machine.path("")).unwrap().archive_gaps, [(GroupId(0), 10)].into());
    assert!(newcomer_at(&machine).fetch().is_none());

    let_it_backfill(&machine);
    assert!(machine.archive_bytes() == source.archive_bytes());
    assert!(runs(&machine)[0] == runs(&source)[0], "the index was rebuilt");
    machine.expect_to_recall(&decisions);
    assert!(verify(&machine).evidence.is_some());
    assert_eq!(machine.restart().missing_history, []);
}

#[test]
fn a_backfill_goes_on_after_each_crash_and_never_calls_an_old_id_new() {
    let (source, mut books, decisions) = source();
    let (mut machine, missing) = newcomer_with_a_gap(&source);
    let (mut received, mut was_indexed_early) = (0, false);
    while machine.path(GAP).exists() {
        let batch = books.settle(100).0;
        [&source, &machine]
            .iter()
            .for_each(|it| it.submit(Job::Archive(PARTITION, batch.clone().into())));
        let wire = machine.wire.clone();
        machine.wire.after(800_000, move |_| {
            wire.hide_sources(true);
            Err(ErrorKind::ConnectionReset.into())
        });
        machine.checkpoint(&books, 11 + received);
        machine.wire.hide_sources(false);
        wait_until("it is cut off", || machine.wire.hides_sources() || !machine.path(GAP).exists());
        machine.restart();
        received += machine.wire.take_count();
        let findings = machine.look_up(decisions.iter().map(|(it, _)| it.transfer.id));
        for (finding, (_, at)) in findings.iter().zip(&decisions) {
            assert!(!matches!(finding, LookupResult::AbsentBelow(below) if below > at));
        }
        let is_new =
            machine.look_up([books.fresh_id()]) == [LookupResult::AbsentBelow(batch.end())];
        was_indexed_early |= is_new && machine.path(GAP).exists();
    }
    source.checkpoint(&books, 1 << 40);
    assert!(was_indexed_early && received < 4 * missing);
    assert!(machine.archive_bytes() == source.archive_bytes());
    machine.expect_to_recall(&decisions);
}

#[test]
fn a_gap_is_not_filled_from_another_history() {
    let (source, ..) = source();
    let (mut machine, missing) = newcomer_with_a_gap(&source);
    let (stranger, (mut books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    books.counting_ids = true;
    stranger.submit(Job::Archive(PARTITION, opened.into()));
    stranger.settle(&mut books, TRANSFERS);
    stranger.checkpoint(&books, 10);
    machine.connect_to(&stranger);
    let before = machine.wire.connections();
    machine.wire.hide_sources(false);
    wait_until("it has tried twice", || machine.wire.connections() >= before + 2);
    assert_eq!(machine.restart().missing_history, [(PARTITION, missing)]);
    assert!(runs(&machine).is_empty());
}

#[test]
fn a_backup_fills_a_gap_that_no_peer_can_unless_it_is_too_old_or_of_another_history() {
    let (source, books, decisions) = source();
    let (mut machine, missing) = newcomer_with_a_gap(&source);
    let (stranger, (mut other_books, opened)) = (Machine::founder(&[PARTITION]), open_books());
    other_books.counting_ids = true;
    stranger.submit(Job::Archive(PARTITION, opened.into()));
    stranger.settle(&mut other_books, TRANSFERS);
    stranger.checkpoint(&other_books, 10);
    let fill = |machine: &mut Machine, backup: &[u8]| {
        machine.crash();
        let claim = Claim::new(&machine.path("")).unwrap();
        let batch = sound_records(ArchiveOffset(0), backup.to_vec());
        claim.gaps().unwrap()[0].fill([Ok::<_, meridian_store::Error>(batch)].into_iter()).unwrap()
    };
    let backup = source.archive_bytes();
    for (unfit, why) in [
        (&backup[..missing as usize], Unfilled::EndsTooEarly),
        (&stranger.archive_bytes(), Unfilled::OtherHistory),
    ] {
        assert_eq!(fill(&mut machine, unfit), Err(why));
        assert_eq!(machine.start().missing_history, [(PARTITION, missing)]);
    }
    assert_eq!(fill(&mut machine, &backup), Ok(()));
    assert_eq!(machine.start().missing_history, []);
    assert!(machine.archive_bytes() == backup);
    machine.expect_to_recall(&decisions);
    let proof = Proof::begin(books.ledger.image(), || {});
    assert!(machine.store().check(proof, u64::MAX, &mut |_, _| Ok(())).evidence.is_some());
}

#[test]
fn a_disk_that_loses_its_gap_or_its_checkpoint_fetches_everything() {
    let (source, _, decisions) = source();
    for file in [GAP, "checkpoints/0"] {
        let (mut machine, _) = newcomer_with_a_gap(&source);
        machine.crash();
        flip(&machine.path(file), 12);
        let stored = machine.start();
        assert!(stored.checkpoints.is_empty() && stored.missing_history.is_empty());
        assert!(machine.fetch().is_some());
        assert!(machine.archive_bytes() == source.archive_bytes());
        machine.expect_to_recall(&decisions);
    }
}

/// A leader with a longer log has been elected during the fetch.
#[test]
fn a_gap_that_a_failed_fetch_has_left_gives_way_to_the_nodes_own_records() {
    let (source, _, decisions) = source();
    let machine = newcomer_at(&source);
    machine.wire.after(300_000, |_| Err(ErrorKind::ConnectionReset.into()));
    let fetch = Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: true,
        replayed: Default::default(),
    };
    assert!(matches!(machine.run(fetch), Done::FetchFailed(_)) && machine.path(GAP).exists());
    let (mut books, opened) = open_books();
    machine.submit(Job::Archive(PARTITION, opened.into()));
    machine.settle(&mut books, TRANSFERS);
    machine.checkpoint(&books, 10);
    assert!(machine.archive_bytes() == source.archive_bytes());
    machine.expect_to_recall(&decisions);
}

/// The source has read that page at its start, and no lookup or merge reads it again.
#[test]
fn a_source_rebuilds_a_run_whose_header_is_damaged_and_does_not_send_it_for_ever() {
    let (source, _, decisions) = source();
    let (machine, _) = newcomer_with_a_gap(&source);
    let run = crate::archive::wait_for_a_run(&source);
    flip(&run, 1_000);
    machine.wire.hide_sources(false);
    wait_until("the gap is closed", || !machine.path(GAP).exists());
    let_it_backfill(&machine);
    machine.expect_to_recall(&decisions);
    wait_until("the source drops the run", || !fs::read(&run).is_ok_and(|it| it[1_000] != 0));
}

#[test]
fn the_only_whole_copy_ends_just_where_a_peers_gap_does_and_each_gets_the_rest_from_the_other() {
    let (source, mut books, decisions) = Machine::with_history(TRANSFERS);
    let end = books.ledger.archive_end();
    let is_indexed_beyond = |run: &std::path::PathBuf| {
        let through = run.file_stem().unwrap().to_str().unwrap().split('-').nth(1);
        run.extension().unwrap() == "run" && through.unwrap().parse::<u64>().unwrap() > end.0
    };
    source.settle(&mut books, TRANSFERS / 2);
    wait_until("a run reaches beyond the checkpoint", || {
        source.settle(&mut books, 10);
        files_in(&source.path("index/0")).iter().any(is_indexed_beyond)
    });
    // The run joins the index just after it has got its name.
    source.settle(&mut books, 1_000);
    let mut partial = None;
    wait_until("the gap ends with the checkpoint", || {
        let (machine, missing) = newcomer_with_a_gap(&source);
        partial = Some(machine);
        missing == end.0
    });
    let (partial, (whole, mut books, _)) = (partial.unwrap(), Machine::with_history(TRANSFERS));
    partial.settle(&mut books, 100);
    partial.checkpoint(&books, 11);

    whole.connect_to(&partial);
    assert!(whole.fetch().is_some());
    partial.connect_to(&whole);
    let_it_backfill(&partial);
    assert!(partial.archive_bytes() == whole.archive_bytes());
    partial.expect_to_recall(&decisions[..100]);
}
