//! A store uses only its own folder, and only `format` makes a founder.

use std::fs;

use meridian_store::offline::{self, Claim};
use meridian_store::{Error, Store, format};

use crate::machine::{Machine, PARTITION, flip, identity, len_of};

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
fn a_folder_with_only_the_policy_is_an_empty_disk() {
    let mut machine = Machine::blank();
    fs::write(machine.path("policy"), "copied").unwrap();
    assert!(!machine.start().log.bootstrap);
    assert_eq!(fs::read_to_string(machine.path("policy")).unwrap(), "copied");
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
        Default::default(),
        drop,
        drop,
    );
    assert!(matches!(second, Err(Error::InUse(_))));
}

#[test]
fn a_flipped_bit_in_the_identity_is_mended() {
    let mut machine = Machine::founder_in_memory();
    let file = machine.path("identity");
    let whole = fs::read(&file).unwrap();
    for offset in 0..len_of(&file) {
        machine.crash();
        flip(&file, offset);
        assert!(machine.start().log.bootstrap && fs::read(&file).unwrap() == whole, "at {offset}");
    }
}

#[test]
fn no_flipped_bit_removes_a_seal_or_gives_a_folder_to_another_node() {
    for (owner, sealed) in [("a1", true), ("a0", false)] {
        let mut machine = Machine::founder(&[]);
        machine.crash();
        let (claim, owner) = (Claim::new(&machine.path("")).unwrap(), identity("ours", owner));
        if sealed { claim.seal(&owner) } else { claim.unseal_as(&owner) }.unwrap();
        drop(claim);
        let file = machine.path("identity");
        let whole = fs::read(&file).unwrap();
        for offset in 0..whole.len() {
            flip(&file, offset as u64);
            let started = machine.try_start(&identity("ours", "a1"));
            assert!(started.is_err(), "at {offset}");
            assert!(offline::read(&machine.path("")).is_err(), "at {offset}");
            fs::write(&file, &whole).unwrap();
        }
    }
}

#[test]
fn a_damaged_plan_keeps_a_folder_from_being_read_only_while_it_is_sealed() {
    let mut machine = Machine::founder(&[]);
    machine.crash();
    let claim = Claim::new(&machine.path("")).unwrap();
    claim.store_plan(b"7").unwrap();
    flip(&machine.path("recovery"), 0);
    let contents = claim.read().unwrap();
    assert!(contents.has_damaged_plan && contents.plan.is_none() && contents.log.bootstrap);

    claim.seal(&identity("ours", "a1")).unwrap();
    assert!(matches!(claim.read(), Err(Error::Damaged { .. })));
    claim.remove_plan().unwrap();
    assert!(!claim.read().unwrap().has_damaged_plan);
}

/// No node starts on a sealed directory.
#[test]
fn the_error_for_a_sealed_folders_damaged_plan_advises_no_restart() {
    let mut machine = Machine::founder(&[]);
    machine.crash();
    let claim = Claim::new(&machine.path("")).unwrap();
    claim.seal(&identity("ours", "a1")).unwrap();
    claim.store_plan(b"7").unwrap();
    flip(&machine.path("recovery"), 0);
    let error = offline::read(&machine.path("")).unwrap_err().to_string();
    assert!(!error.contains("restart its node") && error.contains("copy"), "{error}");
}

#[test]
fn no_flipped_bit_changes_the_news_of_a_successor_or_the_plan_of_a_recovery() {
    let mut machine = Machine::founder(&[]);
    machine.crash();
    let dir = machine.path("");
    offline::set_superseded(&dir, Some(b"7")).unwrap();
    Claim::new(&dir).unwrap().store_plan(b"7").unwrap();
    let read = || Some((offline::superseded(&dir).ok()??, offline::read(&dir).ok()?.plan?));
    assert_eq!(read(), Some((b"7".into(), b"7".into())));
    for file in ["superseded", "recovery"].map(|name| machine.path(name)) {
        for offset in 0..len_of(&file) {
            flip(&file, offset);
            assert_eq!(read(), None, "{} at {offset}", file.display());
            flip(&file, offset);
        }
    }
}
