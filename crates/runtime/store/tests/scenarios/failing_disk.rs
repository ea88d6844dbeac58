//! A disk that is full or cannot sync stops the node, and nothing is acknowledged that is not
//! durable.
//!
//! The next file that the store will make is a link to `/dev/full`, where every write finds no
//! space, or to `/dev/null`, where every write succeeds and every sync fails.

use std::fs;
use std::os::unix::fs::symlink;

use meridian_store::Error;
use node::disk::{Done, Job};
use replication::NodeId;
use replication::disk::LogWrite;

use crate::machine::{FIRST_PACKED, FIRST_PLAIN, Machine, PARTITION, entries, open_books};

#[test]
fn a_log_that_cannot_be_written_or_synced_acknowledges_nothing_more() {
    for device in ["/dev/full", "/dev/null"] {
        let mut machine = Machine::founder(&[]);
        let next_file = machine.path("log/urgent.draft");
        machine.log([entries(0, 1..301, 1)]);
        // No segment that is made in advance is long enough for this write.
        symlink(device, &next_file).unwrap();
        machine.submit(Job::WriteLog(LogWrite {
            node_state: None,
            groups: vec![entries(0, 301..601, 1)],
        }));
        let error = machine.next().unwrap_err();
        assert_eq!(matches!(error, Error::Full { .. }), device == "/dev/full", "{error}");
        assert!(!error.to_string().contains("panicked") && !machine.had_more_to_say());

        fs::remove_file(next_file).unwrap();
        assert_eq!(machine.start().log.groups[0].entries.len(), 300);
    }
}

#[test]
fn a_full_disk_under_a_checkpoint_leaves_the_one_before() {
    let (mut machine, books, _) = Machine::with_history(10);
    symlink("/dev/full", machine.path("checkpoints/0.draft")).unwrap();
    machine.submit(books.checkpoint(20));
    assert!(machine.next().unwrap_err().to_string().contains("is full; free some space"));
    assert_eq!(machine.restart().checkpoints[0].applied.index, 10);
}

#[test]
fn a_checkpoint_is_not_installed_unless_its_archive_is_durable() {
    // A hundred transfers fill one block, and begin the next.
    for (file, transfers) in [(FIRST_PLAIN, 0), (FIRST_PLAIN, 100), (FIRST_PACKED, 100)] {
        let (machine, (mut books, opened)) = (Machine::founder(&[PARTITION]), open_books());
        symlink("/dev/null", machine.path(file)).unwrap();
        machine.submit(Job::Archive(PARTITION, opened.into()));
        machine.settle(&mut books, transfers);
        machine.submit(books.checkpoint(10));
        assert!(matches!(machine.next(), Err(Error::Disk { .. })), "{file}");
        assert!(!machine.path("checkpoints/0").exists());
    }
}

#[test]
fn a_full_disk_during_a_fetch_is_not_blamed_on_the_peer() {
    let ((source, ..), machine) = (Machine::with_history(10), Machine::founder(&[PARTITION]));
    symlink("/dev/full", machine.path("archive/0/000000000000.segment")).unwrap();
    machine.connect_to(&source);
    machine.submit(Job::Fetch {
        partition: PARTITION,
        from: NodeId(2),
        may_defer_history: false,
        replayed: Default::default(),
    });
    assert!(matches!(machine.next(), Err::<Done, _>(Error::Full { .. })));
}
