//! Tests that a backup acts on what earlier backups and their checks have shown.

use config::{Cluster, Loss};
use serde_json::json;

use crate::backups::{ELSEWHERE, TAKE};
use crate::lineage::shell;
use crate::monitoring::await_failed;
use crate::recovery::{lab, start_lab, was_settled};

const CHECK: &str = "backup check backups --cluster lab.json";

#[test]
fn a_backup_announces_that_its_ledger_has_lost_what_an_earlier_one_has() {
    let dir = start_lab(1);
    lab(&dir, &["kill all"]);
    shell(
        &dir,
        "mkdir earlier && for it in nodes mark; do [ ! -e $it ] || cp -a $it earlier; done",
    );
    lab(&dir, &["up"]);
    assert!(!was_settled(&dir, 1));
    dir.succeed(TAKE);
    assert_eq!(dir.succeed(&format!("{TAKE} --full"))["follows_a_loss"], false);
    lab(&dir, &["kill all"]);
    shell(&dir, "rm -rf nodes mark && mv earlier/* .");
    lab(&dir, &["up"]);
    assert!(!was_settled(&dir, 2));

    // Each run is that of a host which remembers nothing, so only the directory has the evidence.
    for builds_on in [json!([]), json!([3])] {
        shell(&dir, "rm -f last-backup-* loss-*");
        let (status, report) = dir.spawn(TAKE).finish();
        assert_eq!((status, &report["builds_on"]), (Some(1), &builds_on), "{report}");
    }
    // In a new directory, only the host has it.
    assert_eq!(dir.spawn("backup take --to second --cluster lab.json").finish().0, Some(1));
    shell(&dir, "rm last-backup-* loss-*");
    lab(&dir, &["kill all"]);
    dir.succeed(&format!("restore --from backups --succeeds lab.json --backup 4 {ELSEWHERE}"));
    let restored = Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    assert_eq!(restored.predecessor.unwrap().loss, Loss::Unknown);
}

#[test]
fn a_damaged_backup_is_not_built_on_and_no_older_copy_clears_it() {
    let dir = start_lab(1);
    dir.succeed(TAKE);
    shell(&dir, "cp -a backups copy");
    assert!(!was_settled(&dir, 1));
    dir.succeed(TAKE);
    shell(&dir, "printf xxxx | dd of=backups/000001/0.records conv=notrunc status=none");
    assert_eq!(dir.spawn(CHECK).finish().0, Some(1));

    // Another host has no record of the later backup, and the ledger has.
    shell(&dir, "rm last-backup-*");
    assert_eq!(dir.succeed("backup check copy --cluster lab.json")["later_backup_taken"], true);

    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([]));
    dir.succeed(CHECK);
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([3]));
}

#[test]
fn a_failed_check_is_reported_although_another_host_has_taken_a_later_backup() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed(TAKE);
    shell(&dir, "mkdir records && cp last-backup-* records");
    assert!(!was_settled(&dir, 2));
    dir.succeed("backup take --to theirs --cluster lab.json");
    // This host remembers only its own backup.
    shell(&dir, "cp records/* .");

    shell(&dir, "printf xxxx | dd of=backups/000001/0.records conv=notrunc status=none");
    assert_eq!(dir.spawn(CHECK).finish().0, Some(1));
    await_failed(&dir, "backup_check", 1);
}
