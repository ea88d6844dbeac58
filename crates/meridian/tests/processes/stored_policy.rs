//! Tests what a restore and a recovery learn from the object stores, when their host and their disks know nothing.

use std::fs;

use config::{Cluster, Policy};
use serde_json::{Value, json};

use crate::backups::{ELSEWHERE, TAKE};
use crate::harness::{TestDir, https, member, until};
use crate::recovery::lab;
use crate::successors::{lose, yes};

fn lab_with_stores() -> TestDir {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --partitions 1 --keep-local 1GB");
    dir
}

/// No command waits for the stores.
fn until_stored(dir: &TestDir, is_wanted: impl Fn(&Policy) -> bool) {
    until(|| is_wanted(&backup::StoredPolicy::of(&dir.cluster()).policy));
}

#[test]
fn a_loss_keeps_the_two_person_rule_and_the_revocation_that_no_host_remembers() {
    for by_restore in [true, false] {
        let dir = lab_with_stores();
        yes(&dir, "certs issue --member 7 --member 8");
        lose(&dir, by_restore, || {
            let key =
                config::Certificate::load(&dir.cluster().credentials(member(8)).unwrap().cert);
            let revoke = json!({ "revoke": [key.unwrap().serial] });
            let operator = service::Caller::Operator;
            assert_eq!(
                https(&dir.cluster(), operator, "a1", "POST /v1/policy", &revoke).unwrap().0,
                200
            );
            fs::copy(dir.path().join("lab.json"), dir.path().join("other.json")).unwrap();
            dir.succeed("approvals on --timeout 60 --cluster other.json");
            assert!(!dir.cluster().keeps_two_person);
            until_stored(&dir, |it| it.had_two_person_rule() && !it.revoked.is_empty());
        });
        assert_eq!(yes(&dir, "approvals list --timeout 60")["two_person"], true, "the rule is off");
        let status =
            |it| https(&dir.cluster(), member(it), "b1", "GET /livez", &Value::Null).unwrap().0;
        assert_eq!([7, 8].map(status), [200, 401]);
    }
}

#[test]
fn a_host_that_took_no_backup_learns_from_the_stores_that_the_newest_was_deleted() {
    let dir = lab_with_stores();
    dir.succeed(TAKE);
    dir.succeed(TAKE);
    let cluster = dir.cluster();
    let newest = backup::host_records::last_cut(&cluster, cluster.id).unwrap();
    until_stored(&dir, |it| it.last_backup.is_some_and(|it| it.epoch == newest.0));
    lab(&dir, &["kill all"]);
    fs::remove_file(dir.path().join(format!("last-backup-{}.epoch", cluster.id))).unwrap();
    let stopped = "--stopped a1,a2,a3,b1,b2,b3,witness";
    let restore = format!("restore --from backups --succeeds lab.json {stopped} {ELSEWHERE}");
    dir.succeed(&restore);
    fs::remove_dir_all(dir.path().join("new")).unwrap();

    fs::remove_dir_all(dir.path().join("backups/000002")).unwrap();
    let (status, report) = dir.spawn(&restore).finish();
    assert_ne!(status, Some(0), "the older backup was restored unasked");
    assert!(report.to_string().contains("know of a later backup"), "{report}");
    dir.succeed(&format!("{restore} --backup 1"));
}

/// A backup tells a restore from an older cluster file which ledgers were passed over.
#[test]
fn a_backup_carries_the_recoveries_of_its_ledger() {
    let dir = crate::backups::three_banks();
    let old = dir.cluster().id;
    lose(&dir, true, || {});
    dir.succeed(TAKE);
    lab(&dir, &["kill all"]);
    let (served, file) = (dir.cluster().id, dir.path().join("old.json"));
    Cluster {
        file,
        id: old,
        predecessor: None,
        lost_ledger: None,
        recoveries: [].into(),
        ..dir.cluster()
    }
    .save()
    .unwrap();
    let stopped = "--stopped a1,a2,a3,b1,b2,b3,witness";
    dir.succeed(&format!("restore --from backups --succeeds old.json {stopped} {ELSEWHERE}"));
    let new = Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    assert_eq!(new.recoveries, [(old, served), (served, new.id)].into());
}
