//! Tests that a promotion and a recovery take no ledger for another, and give up nothing that they could keep.

use std::fs;
use std::process::Command;

use backup::standby::{Found, Host, Machines, Step};
use config::{Certificate, Cluster, Origin};
use service::Caller;

use crate::backups::{ELSEWHERE, three_banks};
use crate::harness::{TestDir, https_once, until};
use crate::recovery::{
    SITE_A, ask, await_site_a_serving_alone, contents, lab, start_lab, was_settled,
};
use crate::standby::damage_archives;

const FAR: &str = "--cluster standby/lab.json";
const PROMOTE: &str = "standby promote --cluster standby/lab.json --stopped a,b --yes";
const RECOVER: &str = "recover --lost a --stopped a --yes --accept-loss --keep-unanswered --timeout 60 --cluster lab.json";

pub fn shell(dir: &TestDir, line: &str) {
    let status = Command::new("sh").args(["-c", line]).current_dir(dir.path()).status();
    assert!(status.unwrap().success(), "{line}");
}

fn far(dir: &TestDir) -> Cluster {
    Cluster::load(&dir.path().join("standby/lab.json")).unwrap()
}

/// Performs a step on a machine of the standby whose process needs no stopping or starting.
fn perform(dir: &TestDir, name: &str, step: &Step) -> anyhow::Result<Found> {
    struct Untouched;
    impl server::Service for Untouched {
        fn stop(&self) -> anyhow::Result<()> {
            Ok(())
        }
        fn start(&self) -> anyhow::Result<()> {
            Ok(())
        }
    }
    let cluster = &far(dir);
    let node = cluster.node(name)?;
    Host { cluster, owns_cluster_file: false, node, data: &node.data, service: &Untouched }
        .perform(step)
}

#[test]
fn a_repeated_promotion_stops_for_an_old_ledger_that_is_back_and_for_a_recovery() {
    let dir = start_lab(1);
    lab(&dir, &["up --standby"]);
    dir.succeed("lab start b1 --dir standby");
    until(|| perform(&dir, "b1", &Step::Inspect).is_ok_and(|found| found.position.is_some()));
    lab(&dir, &["kill all"]);
    dir.succeed("lab kill all --dir standby");
    dir.succeed(&format!("{PROMOTE} --without b"));

    lab(&dir, &["start a1"]);
    until(|| ask(&dir, "status")["seen_by"] == "a1");
    dir.refuse(PROMOTE, "the old cluster still answers (a1 at");
    assert!(!perform(&dir, "b1", &Step::Inspect).unwrap().is_converted);
    lab(&dir, &["kill a1"]);

    // Another run of the command must not take this machine for one of its own.
    let (cluster, on_machine) = (far(&dir), |name: &str, step: &Step| perform(&dir, name, step));
    let mut rival =
        Machines::inspect(&cluster, &["a1".into()], &on_machine).unwrap().fixed_plan().unwrap();
    rival.ledger = config::new_ledger_id(Some(rival.ledger));
    assert!(on_machine("a1", &Step::Convert(rival.into())).is_err());

    let recover = format!("recover --lost b --stopped b --yes --accept-loss --timeout 60 {FAR}");
    dir.succeed(&recover);
    dir.refuse(PROMOTE, "not part of that ledger: b1");
}

#[test]
fn a_refreshed_standbys_file_is_that_of_the_promoted_ledger() {
    let dir = three_banks();
    lab(&dir, &["up --standby", "kill all"]);
    shell(&dir, "cp standby/lab.json standby/second.json");
    dir.succeed(PROMOTE);
    until(|| dir.spawn(&format!("status {FAR}")).finish().1["mode"] == "normal");
    dir.succeed("machines refresh --cluster standby/second.json");
    let second = Cluster::load(&dir.path().join("standby/second.json")).unwrap();
    let history = |it: &Cluster| (it.id, it.promoted_from, it.lost_ledger(), it.recoveries.clone());
    assert_eq!(history(&second), history(&far(&dir)));
    dir.succeed("certs revoke --member 7 --cluster standby/second.json");
}

#[test]
fn a_promotion_leaves_its_operator_the_days_revocation() {
    let dir = start_lab(1);
    dir.succeed("certs issue --operator thief --role cluster --cluster lab.json");
    lab(&dir, &["up --standby"]);
    until(|| {
        ask(&dir, "approvals on --id 00000000-0000-4000-8000-000000000001")["saved_at_standby"]
            == true
    });
    lab(&dir, &["kill all"]);
    dir.succeed(PROMOTE);
    until(|| dir.spawn(&format!("status {FAR}")).finish().1["mode"] == "normal");
    dir.succeed(&format!("certs revoke --operator thief {FAR}"));
}

#[test]
fn a_new_standby_comes_after_the_revocations_that_only_the_ledger_knows_of() {
    let dir = start_lab(1);
    dir.succeed("certs issue --operator standby --role backup --cluster lab.json");
    dir.succeed("certs revoke --operator standby --cluster lab.json");
    shell(&dir, "rm issued/*.revoked");
    dir.succeed(&format!("standby init --of lab.json {ELSEWHERE}"));
    let standby = Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    let ledger = standby.followed(&standby.follows.as_ref().unwrap().ledger);
    let (status, answer) = https_once(&ledger, Caller::Operator, "a1", "GET /livez", "").unwrap();
    assert_eq!(status, 200, "{answer}");
}

#[test]
fn a_recovery_heeds_neither_an_earlier_standby_nor_a_standbys_revocations_nor_a_rotten_machine() {
    let dir = start_lab(1);
    lab(&dir, &["up --standby"]);
    dir.succeed("standby remove --cluster lab.json");
    dir.succeed("lab down --dir standby");
    shell(&dir, "mv standby earlier");
    lab(&dir, &["up --standby", "kill b"]);
    await_site_a_serving_alone(&dir);
    assert!(!was_settled(&dir, 1));
    dir.lab().await_standby().unwrap();
    lab(&dir, &["wipe a", "wipe witness", "kill standby"]);
    shell(&dir, "cp standby/issued/* issued");
    let (recover, survivors) =
        (format!("{RECOVER} --standby standby/lab.json"), || contents(&dir.path().join("nodes")));
    let before = survivors();
    dir.refuse(&format!("{RECOVER} --standby earlier/lab.json"), "that is the earlier standby");

    let cluster = dir.cluster();
    let serial = Certificate::load(&cluster.node("b2").unwrap().cert).unwrap().serial;
    cluster.record_revocations([serial]).unwrap();
    dir.refuse(&recover, "the certificate of b2 is revoked");
    fs::remove_file(cluster.issued_file(serial).with_extension("revoked")).unwrap();

    // An export writes images, and the check of the books reads only the records after those.
    let damage = |name: &str| damage_archives(&far(&dir).node(name).unwrap().data);
    for name in SITE_A {
        assert_eq!(perform(&dir, name, &Step::Export).unwrap().damage, None);
        damage(name);
    }
    dir.refuse(&recover, "no machine of the standby has a sound cut");
    assert_eq!(survivors(), before);

    // The same change mends it.
    damage("a2");

    // A replacement whose files have been written, and that has never run, does not make this standby useless.
    let despite_the_latest = format!("{recover} --without-standby");
    dir.refuse(&despite_the_latest, "leave one out");
    dir.succeed(&format!("standby init --of lab.json {ELSEWHERE}"));
    dir.refuse(&recover, "keep this --standby and add --without-standby");
    assert_eq!(dir.succeed(&despite_the_latest)["from_standby"], true);
    assert!(was_settled(&dir, 1));
}

#[test]
fn a_rehearsals_standby_is_a_rehearsal_too() {
    let dir = start_lab(1);
    Cluster { origin: Some(Origin::Rehearsal), ..dir.cluster() }.save().unwrap();
    dir.succeed(&format!("standby init --of lab.json {ELSEWHERE}"));
    let mut standby = Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    let promotion =
        config::Takeover::Promotion { of: standby.predecessor.unwrap(), lost_ledger: None };
    standby.succeed(config::new_ledger_id(Some(standby.id)), promotion);
    assert_eq!(standby.origin, Some(Origin::Rehearsal));
}
