//! A store uses only its own folder, and only `format` makes a founder.

use std::fs;

use meridian_store::{Error, Store, format};

use crate::machine::{Machine, PARTITION, identity};

#[test]
fn an_empty_disk_never_founds_a_cluster() {
    let mut machine = Machine::blank();
    fs::remove_dir(machine.path("")).unwrap();
    assert!(!machine.start().log.bootstrap);
    assert!(!machine.restart().log.bootstrap);
}

#[test]
fn a_founder_stays_one_until_its_log_is_lost() {
    let mut machine = Machine::founder(&[PARTITION]);
    assert!(machine.restart().log.bootstrap);
    machine.crash();
    fs::remove_dir_all(machine.path("log")).unwrap();
    assert!(!machine.start().log.bootstrap);
}

#[test]
fn a_folder_that_has_been_used_cannot_be_made_a_founder() {
    let mut machine = Machine::blank();
    machine.start();
    machine.crash();
    assert!(matches!(format(&machine.path(""), &identity("ours", "a1")), Err(Error::Occupied(_))));
    assert!(!machine.start().log.bootstrap);
}

#[test]
fn another_nodes_or_clusters_folder_is_refused() {
    let mut machine = Machine::founder(&[PARTITION]);
    machine.crash();
    for stranger in [identity("ours", "a2"), identity("theirs", "a1")] {
        let message = machine.try_start(&stranger).unwrap_err().to_string();
        assert!(
            message
                .contains(&format!("belongs to node a1 of cluster ours, but this is {stranger}"))
        );
    }
    assert!(machine.start().log.bootstrap);
}

#[test]
fn a_folder_of_foreign_files_is_refused_and_left_alone() {
    let mut machine = Machine::blank();
    fs::write(machine.path("notes.txt"), "mine").unwrap();
    assert!(matches!(machine.try_start(&identity("ours", "a1")), Err(Error::Foreign(_))));
    assert_eq!(fs::read_dir(machine.path("")).unwrap().count(), 1);
}

#[test]
fn a_folder_of_a_later_format_is_refused() {
    let mut machine = Machine::blank();
    fs::write(machine.path("identity"), "meridian-format 999\n").unwrap();
    assert!(matches!(machine.try_start(&identity("ours", "a1")), Err(Error::Format { .. })));
}

#[test]
fn a_folder_in_use_is_refused() {
    let machine = Machine::founder(&[]);
    let second = Store::open(
        &machine.path(""),
        &identity("ours", "a1"),
        &[],
        machine.wire.clone(),
        drop,
        drop,
    );
    assert!(matches!(second, Err(Error::InUse(_))));
}
