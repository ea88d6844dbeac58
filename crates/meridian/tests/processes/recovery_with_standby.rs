//! Tests `meridian recover --standby`, and how a standby tells an old site of the recovery.

use std::fs;

use backup::standby::position_in;
use config::Cluster;
use ledger::{ArchiveDigest, PartitionId};
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https_once, until};
use crate::old_history::{fill_a_segment, first_segment, old_answers};
use crate::recovery::{
    SITE_A, ask, await_site_a_serving_alone, balance, contents, cut_the_link, give_no_final_answer,
    lab, rejoin, start_lab, start_lab_to_cut, was_settled,
};
use crate::standby::damage_archives;

const RECOVER: &str = "recover --lost a --stopped a --yes --accept-loss --keep-unanswered --timeout 60 --cluster lab.json";
const WITH_STANDBY: &str = "--standby standby/lab.json";

fn far(dir: &TestDir) -> Cluster {
    dir.lab().standby().unwrap().cluster().unwrap()
}

fn recover(dir: &TestDir) -> Value {
    dir.succeed(&format!("{RECOVER} {WITH_STANDBY}"))
}

/// Site A does this alone, and is then destroyed with the witness. The standby has all of it.
fn lose_site_a_after(dir: &TestDir, work: impl FnOnce()) {
    lab(dir, &["kill b"]);
    await_site_a_serving_alone(dir);
    work();
    dir.lab().await_standby().unwrap();
    lab(dir, &["wipe a", "wipe witness"]);
}

#[test]
fn a_standby_that_is_damaged_or_of_another_ledger_is_refused_and_one_sound_machine_is_enough() {
    let (dir, other) = (start_lab(3), TestDir::with_lab());
    lab(&dir, &["up --standby"]);
    lab(&other, &["up --standby", "down"]);
    assert!(!was_settled(&dir, 1));
    lose_site_a_after(&dir, || assert!(!was_settled(&dir, 2)));
    dir.succeed("lab kill standby --dir .");
    let survivors = || contents(&dir.path().join("nodes"));
    let (before, with_standby) = (survivors(), format!("{RECOVER} {WITH_STANDBY}"));

    // The survivors know of the standby, even if this host's file is from before it.
    Cluster { standby: None, ..dir.cluster() }.save().unwrap();
    let (status, report) = dir.spawn(RECOVER).finish();
    assert!(status == Some(1) && report.to_string().contains("has a standby"), "{report}");
    dir.refuse(&format!("{RECOVER} --standby {}", far(&other).file.display()), "and not ledger");
    dir.refuse(&format!("{RECOVER} --standby lab.json"), "not a standby's");
    let foreseen = dir.succeed(&with_standby.replace("--yes", "--dry-run"));
    assert_eq!(foreseen["from_standby"], true, "{foreseen}");

    let damage = |name: &str| damage_archives(&far(&dir).node(name).unwrap().data);
    SITE_A.into_iter().for_each(damage);
    dir.refuse(&with_standby, "no machine of the standby has a sound cut");
    assert_eq!(survivors(), before);

    // The same change mends it.
    damage("a2");
    assert_eq!(recover(&dir)["from_standby"], true);
    assert!(was_settled(&dir, 1) && was_settled(&dir, 2) && !was_settled(&dir, 3));
    assert_eq!(recover(&dir)["recovered"], false, "a repeat makes no second ledger");
    rejoin(&dir, &["a"]);
    assert!(ask(&dir, "audit").to_string().contains("the standby; transfers may be lost"));
}

#[test]
fn a_standby_that_is_behind_the_survivors_costs_a_recovery_nothing() {
    let dir = start_lab(1);
    lab(&dir, &["up --standby", "kill standby"]);
    assert!(!was_settled(&dir, 1));
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(&dir, &["kill all", "wipe witness"]);
    let report = recover(&dir);
    assert_eq!(
        (&report["may_lose_transfers"], &report["from_standby"]),
        (&json!(true), &json!(false))
    );
    assert!(was_settled(&dir, 1));
}

fn lose_nothing_without_site_a(dir: &TestDir) {
    assert!(!was_settled(dir, 2));
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(dir, &["kill all"]);
    let report = recover(dir);
    let verdict = (&report["may_lose_transfers"], &report["from_standby"]);
    assert_eq!(verdict, (&json!(false), &json!(false)), "{report}");
    assert!(was_settled(dir, 2));
}

#[test]
fn survivors_whose_receipts_prove_the_standbys_cut_lose_nothing() {
    let dir = start_lab(3);
    lab(&dir, &["up --standby"]);
    assert!(!was_settled(&dir, 1));
    dir.lab().await_standby().unwrap();
    lab(&dir, &["kill standby"]);
    lose_nothing_without_site_a(&dir);
}

/// So many openings make a checkpoint due, and the logs then begin after the cut.
#[test]
fn survivors_whose_archives_prove_the_standbys_cut_lose_nothing() {
    let dir = start_lab(1);
    lab(&dir, &["up --standby", "kill standby"]);
    let cut_on = |name| position_in(&far(&dir).node(name).unwrap().data).unwrap().0;
    let cut = SITE_A.into_iter().filter_map(cut_on).max_by_key(|it| it.epoch).unwrap();
    let rows = String::from_iter((10_000..2_000_000).map(|account| format!("{account},7,5,0\n")));
    let accounts = format!("account,member,opening_balance,overdraft_limit\n{rows}");
    fs::write(dir.path().join("more.csv"), accounts).unwrap();
    dir.succeed("accounts import more.csv --cluster lab.json");

    let (cluster, part) = (dir.cluster(), cut.partitions[0]);
    let continues = |node: &config::Node, digest| {
        let earlier = (part.archive_end, digest);
        store::offline::continues(&node.data, PartitionId(0), cut.epoch, earlier).unwrap()
    };
    until(|| cluster.data_nodes().all(|node| continues(node, part.archive_digest).is_some()));
    let other = ArchiveDigest(part.archive_digest.0 ^ 1);
    assert_eq!(continues(cluster.node("b1").unwrap(), other), Some(false));
    lose_nothing_without_site_a(&dir);
}

/// The survivors have checkpoints, and have deleted their oldest records.
#[test]
fn survivors_that_use_object_storage_take_only_the_end_of_the_standbys_archive() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --partitions 1 --keep-local 1MB --standby");
    let answers = fill_a_segment(&dir);
    let mut balances = Vec::new();
    let some_balances = || Vec::from_iter((1..=10).map(|account| balance(&dir, account)));
    lose_site_a_after(&dir, || {
        dir.spawn("bench --cluster lab.json --rate 5000 --seconds 2 --accounts 1000")
            .keeps_the_promises();
        balances = some_balances();
    });
    assert_eq!(recover(&dir)["from_standby"], true);
    assert!(first_segment(&dir, "b1") > Some(0));
    assert_eq!(some_balances(), balances);
    rejoin(&dir, &["a"]);
    assert_eq!(old_answers(&dir), answers);
}

/// Site A and the witness run on, and only the standby reaches both them and site B.
#[test]
fn a_standby_stops_a_site_that_was_given_up_and_that_only_it_reaches() {
    let dir = start_lab_to_cut(1);
    lab(&dir, &["up --standby"]);
    assert!(!was_settled(&dir, 1));
    cut_the_link(&dir);
    let old = dir.cluster();
    lab(&dir, &["pause a", "cut a:witness"]);
    recover(&dir);

    // The word outlasts a restart, and needs the new ledger no more.
    let word = |name| far(&dir).node(name).unwrap().data.join("standby/succession");
    until(|| SITE_A.into_iter().all(|name| fs::exists(word(name)).unwrap()));
    let replaced = format!("ledger {} has replaced this one", dir.cluster().id);
    lab(&dir, &["kill standby", "kill b", "resume a", "start standby"]);
    until(|| {
        let ready = |node| https_once(&old, Caller::Operator, node, "GET /readyz", "");
        SITE_A.into_iter().all(|node| ready(node).is_ok_and(|(_, why)| why.contains(&replaced)))
    });
    give_no_final_answer(&old, &SITE_A);
}
