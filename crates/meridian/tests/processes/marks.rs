//! Every node stops, and only the mark can say whether the disks on which they start again are the newest.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{TestDir, until};
use crate::recovery::{ask, await_a_wait_for, balance, lab, pay, start_lab};

/// Copies these folders of a lab whose nodes are stopped.
pub fn copy_aside(dir: &TestDir, folders: &[&str]) {
    for folder in folders.iter().map(|it| dir.path().join(it)) {
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-a")
                .args([&folder, &folder.with_extension("aside")])
                .status()
                .unwrap()
                .success()
        );
    }
}

/// Exchanges each of these folders with its copy.
pub fn swap_with_copies(dir: &TestDir, folders: &[&str]) {
    for folder in folders.iter().map(|it| dir.path().join(it)) {
        let [aside, between] = ["aside", "between"].map(|it| folder.with_extension(it));
        let rename = |from: &Path, to: &Path| fs::rename(from, to).unwrap();
        rename(&folder, &between);
        rename(&aside, &folder);
        rename(&between, &aside);
    }
}

fn unmount_the_mark(dir: &TestDir) {
    fs::rename(dir.path().join("mark"), dir.path().join("unmounted")).unwrap();
}

fn mount_the_mark(dir: &TestDir) {
    fs::rename(dir.path().join("unmounted"), dir.path().join("mark")).unwrap();
}

/// Returns what the second operator is told.
fn vouch(dir: &TestDir, seconds: u32) -> Value {
    let words = |name| format!("vouch all --wait {seconds} --as {name}");
    ["alice", "bob"].map(|name| ask(dir, &words(name)))[1].clone()
}

fn start_lab_with_two_operators() -> TestDir {
    let dir = start_lab(2);
    for name in ["alice", "bob"] {
        dir.succeed(&format!("certs issue --operator {name} --role cluster --cluster lab.json"));
    }
    dir
}

/// The copies are taken during a stop, and the machines die as soon as the first payment after it is answered.
fn lose_a_payment(dir: &TestDir) {
    lab(dir, &["kill all"]);
    copy_aside(dir, &["nodes"]);
    lab(dir, &["start all"]);
    assert_eq!(pay(dir, 1, [1, 2], 1_000)["outcome"], "settled");
    lab(dir, &["kill all"]);
    swap_with_copies(dir, &["nodes"]);
}

fn verdict(dir: &TestDir) -> String {
    ask(dir, "recover --dry-run")["verdict"].as_str().unwrap().to_owned()
}

#[test]
fn disks_that_are_behind_the_mark_neither_resume_nor_pass_a_recovery_whoever_vouches() {
    let dir = start_lab_with_two_operators();
    lose_a_payment(&dir);
    assert!(verdict(&dir).contains("once had entries that no survivor has"));
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "a lost log");
    assert_eq!(vouch(&dir, 2)["serves"], false);

    lab(&dir, &["kill all"]);
    swap_with_copies(&dir, &["nodes"]);
    assert_eq!(verdict(&dir), "No acknowledged transfer can be lost.");
    unmount_the_mark(&dir);
    assert!(verdict(&dir).contains("there is no current mark"));

    // Without their notes these look like disks of release 9, which need no mark unless its store is down.
    for node in dir.cluster().data_nodes() {
        fs::remove_file(node.data.join("places-with-the-mark")).unwrap();
    }
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "is it mounted?");
    mount_the_mark(&dir);
    assert_eq!(balance(&dir, 1), 0);
}

#[test]
fn a_vouch_without_the_mark_admits_a_possible_loss_and_the_mark_stops_the_ledger_later() {
    let dir = start_lab_with_two_operators();
    lose_a_payment(&dir);
    unmount_the_mark(&dir);
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "`meridian vouch a1 a2 a3 b1 b2 b3 witness`");
    let told = vouch(&dir, 60);
    assert!(told["serves"] == true && told["caution"].to_string().contains("LOSS"), "{told}");
    until(|| ask(&dir, "audit").to_string().contains("cannot be ruled out"));
    // The new history overtakes the mark, so the first node that reaches the store again could overwrite it.
    (2..=6).for_each(|id| assert_eq!(pay(&dir, id, [3, 4], 1)["outcome"], "settled"));

    mount_the_mark(&dir);
    await_a_wait_for(&dir, "LOST");
}

#[test]
fn a_mark_that_could_not_be_raised_before_the_stop_is_no_word() {
    let dir = start_lab(1);
    unmount_the_mark(&dir);
    until(|| ask(&dir, "status")["warnings"].to_string().contains("cannot raise the mark"));
    assert_eq!(pay(&dir, 1, [1, 2], 1)["outcome"], "settled");
    for node in dir.cluster().data_nodes() {
        let note = node.data.join("places-with-the-mark");
        until(|| fs::read_to_string(&note).is_ok_and(|text| text == "the witness\n"));
    }
    // The witness has run on, so this needs no mark.
    lab(&dir, &["kill a", "kill b", "start all"]);
    assert_eq!(pay(&dir, 2, [1, 2], 1)["outcome"], "settled");

    lab(&dir, &["kill all"]);
    mount_the_mark(&dir);
    assert!(verdict(&dir).contains("there is no current mark"));
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "`meridian vouch a1 a2 a3 b1 b2 b3 witness`");
    await_a_wait_for(&dir, "a current mark");
}

#[test]
fn a_witness_that_was_cut_off_is_no_word_although_nobody_paid_meanwhile() {
    let dir = start_lab(1);
    until(|| dir.cluster().data_nodes().all(|it| it.data.join("places-with-the-mark").exists()));
    unmount_the_mark(&dir);
    lab(&dir, &["cut witness:all"]);
    for node in dir.cluster().data_nodes() {
        let note = node.data.join("places-with-the-mark");
        until(|| fs::read_to_string(&note).is_ok_and(|text| text.is_empty()));
    }
    lab(&dir, &["kill a", "kill b", "heal", "start all"]);
    await_a_wait_for(&dir, "while the witness was out of touch");
}

/// Its disks could be copies from before an earlier first start, and only the mark would show that.
#[test]
fn a_restored_ledger_does_not_make_its_first_start_while_the_mark_cannot_be_read() {
    let dir = start_lab(1);
    dir.succeed("backup take --to backups --cluster lab.json");
    let old = dir.cluster().id;
    lab(&dir, &["kill all"]);
    unmount_the_mark(&dir);
    let restore = dir.spawn("lab restore --from backups --dir .");
    until(|| config::Cluster::load(&dir.path().join("lab.json")).is_ok_and(|it| it.id != old));
    await_a_wait_for(&dir, "a current mark");
    mount_the_mark(&dir);
    assert_eq!(restore.finish().0, Some(0));
}

#[test]
fn a_recovery_does_not_rely_on_a_witness_that_has_restarted_since_the_lone_site_was_lost() {
    let dir = start_lab(1);
    lab(&dir, &["kill b"]);
    assert_eq!(pay(&dir, 1, [1, 2], 1)["outcome"], "settled");
    lab(&dir, &["wipe a"]);
    let dry_run = || ask(&dir, "recover --lost a --dry-run")["verdict"].to_string();
    assert!(dry_run().contains("No acknowledged transfer can be lost"), "{}", dry_run());
    lab(&dir, &["kill witness", "start witness"]);
    assert!(dry_run().contains("site a held the grant"), "{}", dry_run());

    // Its disk is the newest after all, so the recovery keeps everything.
    lab(&dir, &["kill all"]);
    dir.succeed("recover --lost a --yes --accept-loss --timeout 60 --cluster lab.json");
    assert_eq!(pay(&dir, 1, [1, 2], 1)["replayed"], true);
}

mod known_issues {
    use super::*;

    /// Only the disks that are lost have noted that the store was down.
    #[test]
    #[ignore = "it takes three full stops, to show what the journal proves"]
    #[should_panic(expected = "the ledger has resumed without the transfer")]
    fn copies_from_just_before_an_outage_of_the_marks_store_do_not_pass_for_the_newest() {
        let dir = start_lab_with_two_operators();
        lab(&dir, &["kill all"]);
        copy_aside(&dir, &["nodes"]);
        unmount_the_mark(&dir);
        lab(&dir, &["start all"]);
        await_a_wait_for(&dir, "`meridian vouch a1 a2 a3 b1 b2 b3 witness`");
        vouch(&dir, 60);
        assert_eq!(pay(&dir, 1, [1, 2], 1_000)["outcome"], "settled");
        lab(&dir, &["kill all"]);
        swap_with_copies(&dir, &["nodes"]);
        mount_the_mark(&dir);
        lab(&dir, &["start all"]);
        let again = pay(&dir, 2, [1, 3], 1_000);
        assert!(again["outcome"] != "settled", "the ledger has resumed without the transfer");
    }
}
