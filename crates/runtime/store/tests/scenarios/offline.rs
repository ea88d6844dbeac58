//! A recovery can read a folder that a node is using. It changes nothing there, and it checks the
//! checkpoints.

use std::mem::MaybeUninit;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use meridian_store::offline::Claim;
use meridian_store::{Error, offline};
use node::disk::LookupResult;
use replication::disk::{GroupWrite, LogWrite};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::machine::{Machine, PARTITION, entries, files_in, flip, identity, len_of};

#[test]
fn damage_to_the_body_of_any_file_of_a_checkpoint_is_found() {
    let (mut machine, mut books, _) = Machine::with_history(10);
    machine.settle(&mut books, 1);
    machine.checkpoint(&books, 20);
    machine.crash();
    let files = files_in(&machine.path("checkpoints"));
    assert_eq!(files.len(), 2);
    for file in files {
        offline::verify_checkpoints(&machine.path("")).unwrap();
        flip(&file, len_of(&file) - 12);
        assert!(matches!(
            offline::verify_checkpoints(&machine.path("")),
            Err(Error::Damaged { .. })
        ));
        flip(&file, len_of(&file) - 12);
    }
}

/// A link to itself stands for a file whose metadata cannot be read at the moment.
#[test]
fn a_log_that_cannot_be_examined_is_not_read_as_an_empty_one() {
    for name in ["log", "log/0000000001.wal"] {
        let mut machine = Machine::founder(&[]);
        machine.crash();
        std::fs::rename(machine.path(name), machine.path("elsewhere")).unwrap();
        std::os::unix::fs::symlink(machine.path(name), machine.path(name)).unwrap();
        assert!(matches!(offline::read(&machine.path("")), Err(Error::Disk { .. })), "{name}");
    }
}

/// A recovery runs as root, and would write to such a file and give it to the node's user.
#[test]
fn a_recovery_follows_no_link_that_the_nodes_user_has_made() {
    const NOBODY: u32 = 65_534;
    let other = tempfile::NamedTempFile::new().unwrap();
    for name in ["identity.draft", "log/node-state", "checkpoints/0.1"] {
        let mut machine = Machine::founder(&[PARTITION]);
        machine.crash();
        let _ = std::fs::remove_file(machine.path(name));
        std::os::unix::fs::symlink(other.path(), machine.path(name)).unwrap();
        // This fails unless the test runs as root, and is needed only then.
        let _ = std::os::unix::fs::lchown(machine.path(name), Some(NOBODY), None);
        let refusal = Claim::new(&machine.path("")).err().expect("the link would be followed");
        assert!(refusal.to_string().contains(name), "{refusal}");
    }
}

#[test]
fn a_missing_segment_of_the_archive_is_found() {
    let (mut machine, ..) = Machine::with_history(10);
    machine.crash();
    offline::verify_checkpoints(&machine.path("")).unwrap();
    files_in(&machine.path("archive/0"))
        .into_iter()
        .for_each(|file| std::fs::remove_file(file).unwrap());
    assert!(matches!(offline::verify_checkpoints(&machine.path("")), Err(Error::Damaged { .. })));
}

#[test]
fn a_copy_that_a_recovery_gives_up_starts_empty_and_recalls_no_decision() {
    let (mut machine, mut books, decisions) = Machine::with_history(10);
    machine.settle(&mut books, 1);
    machine.log([entries(0, 2..30, 1)]);
    machine.checkpoint(&books, 20);
    machine.log([GroupWrite { compact_below: Some(21), ..entries(0, 30..31, 1) }]);
    machine.crash();

    let claim = Claim::new(&machine.path("")).unwrap();
    assert_eq!(claim.read().unwrap().checkpoints[0].2, books.ledger.epoch());
    let groups = vec![GroupWrite { clear: true, ..entries(0, 0..0, 0) }];
    claim.write_log(LogWrite { node_state: None, groups }).unwrap();
    claim.remove_checkpoint(PARTITION).unwrap();
    drop(claim);

    assert!(files_in(&machine.path("checkpoints")).is_empty());
    let stored = machine.start();
    assert!(stored.log.bootstrap, "the start has found the directory damaged");
    assert!(stored.checkpoints.is_empty() && stored.log.groups[0].entries.is_empty());
    let found = machine.look_up([decisions[0].0.transfer.id]);
    assert_eq!(found, [LookupResult::AbsentBelow(Default::default())]);
}

/// Whoever has a checkpoint open for writing truncates it once it is replaced, though the node may
/// still be sending it.
#[test]
fn a_reading_opens_no_checkpoint_for_writing() {
    let (machine, ..) = Machine::with_history(10);
    let watcher = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, machine.path("checkpoints"), WatchFlags::CLOSE_WRITE).unwrap();

    assert_eq!(offline::read(&machine.path("")).unwrap().checkpoints.len(), 1);
    offline::verify_checkpoints(&machine.path("")).unwrap();

    let mut buffer = [MaybeUninit::uninit(); 1024];
    let event = inotify::Reader::new(&watcher, &mut buffer).next().map(|event| event.events());
    assert_eq!(event, Err(rustix::io::Errno::AGAIN));
}

/// The service has been stopped, so this takes a process of its user that runs outside it.
#[test]
fn a_recovery_follows_no_link_that_is_made_after_its_check() {
    let other = tempfile::NamedTempFile::new().unwrap();
    let mut machine = Machine::founder(&[PARTITION]);
    machine.crash();
    let claim = Claim::new(&machine.path("")).unwrap();
    std::os::unix::fs::symlink(other.path(), machine.path("recovery.draft")).unwrap();
    let _ = claim.store_plan(b"the plan");
    assert!(len_of(other.path()) == 0, "the link was followed");
}

/// Only root has more rights than the directory's owner, so for any other user there is nothing to test.
#[test]
fn a_recovery_changes_a_directory_with_no_more_rights_than_its_owner_has() {
    const NOBODY: u32 = 65_534;
    if !rustix::process::geteuid().is_root() {
        // The test harness would hide what `eprintln!` says.
        let skipped =
            b"SKIPPED: the test of a recovery's rights checks nothing unless it runs as root\n";
        return std::io::Write::write_all(&mut std::io::stderr(), skipped).unwrap();
    }
    let (mut machine, (mut roots, ..)) = (Machine::founder_in_memory(), Machine::with_history(10));
    machine.crash();
    roots.crash();
    let dir = machine.path("");
    for path in files_in(&dir).into_iter().chain([dir.clone(), dir.join("log")]) {
        std::os::unix::fs::chown(path, Some(NOBODY), Some(NOBODY)).unwrap();
    }
    let claim = Claim::new(&dir).unwrap();
    let write = || LogWrite { node_state: None, groups: vec![entries(0, 2..30, 1)] };
    claim.seal(&identity("ours", "a1")).unwrap();
    claim.store_plan(b"the plan").unwrap();
    claim.write_log(write()).unwrap();
    claim.unseal_as(&identity("next", "a1")).unwrap();
    assert!(files_in(&dir).iter().all(|file| file.metadata().unwrap().uid() == NOBODY));

    let state = || {
        let state = |file: PathBuf| (file.metadata().unwrap().uid(), std::fs::read(&file).unwrap());
        files_in(&roots.path("")).into_iter().map(state).collect::<Vec<_>>()
    };
    let before = state();
    for name in ["log", "checkpoints"] {
        let _ = std::fs::remove_dir_all(dir.join(name));
        std::os::unix::fs::symlink(roots.path(name), dir.join(name)).unwrap();
    }
    let refusal = claim.write_log(write());
    let _ = (claim.remove_checkpoint(PARTITION), claim.unseal_as(&identity("next", "a1")));
    assert!(state() == before, "root's files have been changed through a link");
    assert!(refusal.unwrap_err().to_string().contains("chown"));
    assert!(rustix::process::geteuid().is_root(), "the caller has lost its own rights");
}
