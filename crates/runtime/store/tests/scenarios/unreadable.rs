//! A read that the disk refuses costs a running node what damage would, and never stops it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;

use ledger::StepKey;
use node::disk::{Done, Job, Lookup, LookupResult};
use replication::GroupId;
use replication::disk::LogRead;
use rustix::fs::{CWD, Mode, RenameFlags, mkfifoat, renameat_with};
use service::Caller;

use crate::archive::{MANY, runs, sample, wait_for_a_run};
use crate::log_files::file_with_entries;
use crate::machine::{Machine, PARTITION, entries, flip, wait_until};

/// Makes every read fail of a file that the store keeps open. Its writes still work.
fn refuse_reads(path: &Path) {
    let (path, mut count) = (path.canonicalize().unwrap(), 0);
    let write_only = File::options().write(true).open(&path).unwrap();
    for link in fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path()) {
        let descriptor = link.file_name().unwrap().to_str().unwrap().parse().unwrap();
        if descriptor != write_only.as_raw_fd() && fs::read_link(link).is_ok_and(|it| it == path) {
            nix::unistd::dup2(write_only.as_raw_fd(), descriptor).unwrap();
            count += 1;
        }
    }
    assert!(count > 0, "the store does not have {} open", path.display());
}

#[test]
fn a_run_that_a_merge_cannot_read_is_rebuilt() {
    let (machine, mut books, mut decisions) = Machine::with_history(MANY);
    let first_run = wait_for_a_run(&machine);
    // The store opens a run just after it has named it.
    decisions.extend(machine.settle(&mut books, MANY));
    wait_until("it has a second", || runs(&machine).len() > 1);
    refuse_reads(&first_run);
    let unreadable = File::open(&first_run).unwrap();
    wait_until("the run is gone", || {
        decisions.extend(machine.settle(&mut books, 5_000));
        machine.checkpoint(&books, 20);
        std::os::unix::fs::MetadataExt::nlink(&unreadable.metadata().unwrap()) == 0
    });
    machine.expect_to_recall(&sample(&decisions, 101));
}

#[test]
fn only_the_runs_from_a_damaged_one_on_are_rebuilt() {
    let (machine, mut books, mut decisions) = Machine::with_history(MANY);
    let first_run = wait_for_a_run(&machine);
    decisions.extend(machine.settle(&mut books, MANY));
    wait_until("it has a second", || runs(&machine).len() > 1);
    let (second_run, before) = (runs(&machine).into_iter().max().unwrap(), fs::read(&first_run));
    let pages = fs::metadata(&second_run).unwrap().len() / 4096;
    (pages / 2..pages * 3 / 4).for_each(|page| flip(&second_run, page * 4096));
    machine.expect_to_recall(&sample(&decisions, 101));
    assert!(fs::read(first_run).ok() == before.ok(), "the first run was made again");
}

#[test]
fn an_old_entry_that_cannot_be_read_counts_as_no_longer_stored() {
    let machine = Machine::founder(&[]);
    machine.log([entries(0, 1..30, 1)]);
    refuse_reads(&file_with_entries(&machine));
    let read = LogRead { group: GroupId(0), from: 1, to: 30, bytes_max: usize::MAX };
    assert!(matches!(machine.run(Job::ReadLog(read)), Done::LogRead(_, it) if it.is_empty()));
    machine.log([entries(0, 30..31, 1)]);
}

/// A folder in a segment's place can be opened and not read, like a file with a bad sector.
#[test]
fn a_read_error_in_the_archive_does_not_stop_a_node_that_rebuilds_its_index() {
    let (mut machine, _, decisions) = Machine::with_history(MANY);
    let run = wait_for_a_run(&machine);
    // The store opens a run only after it has named it.
    machine.restart();
    machine.expect_to_recall(&sample(&decisions, 101));
    // The peer answers, but has no records, so that nothing is written over the folder.
    let peer = Machine::founder(&[PARTITION]);
    machine.connect_to(&peer);
    let (segment, folder) = (machine.path("archive/0/000000000000.packed"), machine.path("folder"));
    fs::create_dir(&folder).unwrap();
    let swap = || renameat_with(CWD, &segment, CWD, &folder, RenameFlags::EXCHANGE).unwrap();
    swap();
    refuse_reads(&run);
    wait_until("it drops the run", || {
        machine.look_up([decisions[0].0.transfer.id]);
        !run.exists()
    });
    let asked = machine.wire.connections();
    wait_until("it goes on asking for a repair", || {
        machine.expect_no_failure();
        machine.wire.connections() > asked + 3
    });
    swap();
    machine.expect_to_recall(&sample(&decisions, 101));
}

/// Opening a pipe that has no writer blocks in the kernel, as a read of a hung disk does.
#[test]
fn lookups_expire_while_a_read_hangs_and_each_is_answered_once() {
    let (mut machine, _, decisions) = Machine::with_history(500);
    // Until then it has the records in memory.
    machine.restart();
    machine.expect_to_recall(&decisions);
    let (segment, pipe) = (machine.path("archive/0/000000000000.packed"), machine.path("pipe"));
    mkfifoat(CWD, &pipe, Mode::RUSR | Mode::WUSR).unwrap();
    let swap = || renameat_with(CWD, &segment, CWD, &pipe, RenameFlags::EXCHANGE).unwrap();
    swap();
    let (key, caller) = (StepKey::first(decisions[0].0.transfer.id), Caller::Operator);
    let expires = |token| {
        let lookup = Lookup { partition: PARTITION, key, caller, token };
        machine.store().submit_within(Job::LookUp(vec![lookup]), Duration::from_millis(250));
        let done = catch_unwind(AssertUnwindSafe(|| machine.next()));
        matches!(done, Ok(Ok(Done::LookedUp(it))) if *it == [(lookup, LookupResult::Expired)])
    };
    let all_expire = (1_000..1_003).all(expires);
    swap();
    let _writer = File::options().read(true).write(true).open(&pipe).unwrap();
    assert!(all_expire);
    // The read that hung now fails, so a second answer would be `Unreadable`.
    wait_until("the disk answers again", || match &machine.look_up([key.id])[..] {
        [LookupResult::Expired] => false,
        [LookupResult::Decided(..)] => true,
        other => panic!("{other:?}"),
    });
}
