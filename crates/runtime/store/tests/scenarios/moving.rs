//! Partitions leave a running store and come back, whatever else is at work on them.

use std::fs;
use std::time::Duration;

use ledger::{ArchiveOffset, PartitionId, Proof};
use node::disk::{Done, Job};

use crate::fetching::newcomer_at;
use crate::machine::{Machine, PARTITION, files_in, wait_until};

fn leave_and_return(machine: &Machine) {
    assert!(matches!(machine.run(Job::Release(PARTITION)), Done::Released(PARTITION)));
    assert!(matches!(machine.run(Job::Hold(PARTITION)), Done::Held(PARTITION)));
}

#[test]
fn a_partition_that_returns_has_nothing_of_its_earlier_stay() {
    let (source, mut books, mut decisions) = Machine::with_history(150_000);
    let mut machine = newcomer_at(&source);
    assert!(machine.fetch().is_some());
    let (last, more) = books.settle(1_000);
    decisions.extend(more);
    [&source, &machine]
        .iter()
        .for_each(|it| it.submit(Job::Archive(PARTITION, last.clone().into())));
    source.checkpoint(&books, 20);

    leave_and_return(&machine);
    machine.expect_archive_end(ArchiveOffset(0));
    wait_until("its space is freed", || {
        fs::read_dir(machine.path("discarded")).unwrap().count() == 0
    });
    assert!(machine.restart().checkpoints.is_empty() && machine.archive_bytes().is_empty());
    assert!(machine.fetch().is_some());
    machine.expect_to_recall(&decisions);
}

#[test]
fn a_crash_at_any_step_of_leaving_leaves_a_folder_that_can_take_the_partition_again() {
    let steps = ["checkpoints/0", "checkpoints/0.1", "index/0", "archive/0"];
    for steps_done in 1..=steps.len() {
        let (mut machine, mut books, mut decisions) = Machine::with_history(100_000);
        let (source, mut same_books, _) = Machine::with_history(100_000);
        decisions.extend(machine.settle(&mut books, 10));
        machine.checkpoint(&books, 20);
        source.settle(&mut same_books, 10);
        decisions.extend(source.settle(&mut same_books, 10));
        source.checkpoint(&same_books, 30);
        machine.crash();
        for (number, step) in steps[..steps_done].iter().enumerate() {
            fs::rename(machine.path(step), machine.path(&format!("gone-{number}"))).unwrap();
        }

        assert!(machine.start().checkpoints.is_empty());
        machine.connect_to(&source);
        assert!(machine.fetch().is_some());
        assert_eq!(machine.restart().checkpoints[0].applied.index, 30);
        assert_eq!(files_in(&machine.path("checkpoints")).len(), 1);
        machine.expect_to_recall(&decisions);
    }
}

#[test]
fn a_partition_that_leaves_ends_its_verification_which_reports_no_damage() {
    let (machine, books, _) = Machine::with_history(20_000);
    let (store, mut leaves) = (machine.store(), true);
    let check = store.check(Proof::begin(books.ledger.image(), || {}), u64::MAX, &mut |_, _| {
        if std::mem::take(&mut leaves) {
            store.submit(Job::Release(PARTITION));
            store.submit(Job::Hold(PartitionId(1)));
            wait_until("it has begun to leave", || !store.partitions().contains(&PARTITION));
            // Time for its files to go, if they wrongly did.
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    });
    assert!(check.damage.is_empty(), "{:?}", check.damage);
    assert_eq!(check.error.as_deref(), Some("it is no longer here"), "the move has waited");
    assert!(matches!([machine.next(), machine.next()], [Ok(Done::Released(_)), Ok(Done::Held(_))]));
}
