//! Tests what `recover`, `restore` and `backup` make of evidence that they cannot get, and that the
//! ledger which they found undoes nothing that protects the money.

use std::fs;

use config::{Certificate, Cluster, PolicyFile};
use serde_json::{Value, json};
use service::Caller;

use crate::backups::{ELSEWHERE, TAKE, three_banks};
use crate::harness::{TestDir, https, member, until};
use crate::recovery::{ask, lab};

pub fn yes(dir: &TestDir, words: &str) -> Value {
    dir.succeed(&format!("{words} --cluster lab.json"))
}

fn restore(dir: &TestDir) {
    dir.succeed("lab restore --from backups --dir .");
}

/// Loses what `meanwhile` does, by a restore or by a recovery in which only site B survives.
pub fn lose_and_leave_paused(dir: &TestDir, by_restore: bool, meanwhile: impl FnOnce()) {
    if by_restore {
        dir.succeed(TAKE);
        meanwhile();
        dir.succeed_and_leave_paused("lab restore --from backups --dir .");
        return;
    }
    yes(dir, "verify --wait 60");
    lab(dir, &["kill b"]);
    until(|| ask(dir, "status")["mode"] == "degraded");
    meanwhile();
    lab(dir, &["kill all", "wipe witness"]);
    dir.succeed_and_leave_paused(
        "recover --lost a --stopped a --yes --accept-loss --keep-unanswered --timeout 60 --cluster lab.json",
    );
}

#[track_caller]
fn refusal_of(dir: &TestDir, words: &str) -> String {
    let old = dir.cluster().id;
    let (status, report) = dir.spawn(words).finish();
    assert_eq!((status, &report["reason"]), (Some(1), &json!("recovery_refused")), "{report}");
    assert_eq!((dir.cluster().id, &report["sealed"]), (old, &json!(false)));
    report["message"].as_str().unwrap().to_owned()
}

#[test]
fn a_recovery_does_not_take_nodes_that_refuse_its_certificate_for_dead() {
    let dir = three_banks();
    yes(&dir, "certs issue --operator alice");
    yes(&dir, "certs revoke --operator operator --as alice");
    let recover = "recover --lost a --stopped a --yes --accept-loss --timeout 1 --cluster lab.json";
    assert!(refusal_of(&dir, recover).contains("may be running, and gives no status"));

    lab(&dir, &["kill b", "kill witness"]);
    let why = refusal_of(&dir, &recover.replace("--stopped a", ""));
    assert!(why.starts_with("a1 may be running"), "{why}");
}

#[test]
fn a_recovery_does_not_take_running_survivors_whose_api_it_cannot_reach_for_dead() {
    let dir = three_banks();
    let mut firewalled = Cluster { file: dir.path().join("firewalled.json"), ..dir.cluster() };
    // The lab's nodes listen only on addresses that end in 1.
    firewalled.nodes.iter_mut().for_each(|it| it.api = it.api.replace(".1:", ".2:"));
    firewalled.save().unwrap();
    let why = refusal_of(&dir, "recover --lost a --yes --timeout 1 --cluster firewalled.json");
    assert!(why.contains("its API cannot be reached from here"), "{why}");
}

#[test]
fn a_restore_does_not_take_a_paused_node_for_a_stopped_one() {
    let dir = three_banks();
    dir.succeed(TAKE);
    lab(&dir, &["kill a", "kill witness", "pause b"]);
    let restore = format!("restore --from backups --succeeds lab.json {ELSEWHERE}");
    dir.refuse(&restore, "may still be running (b1 at");
    dir.refuse(&format!("{restore} --stopped b1,b2"), "may still be running (b3 at");
    dir.succeed(&format!("{restore} --stopped b1,b2,b3"));
}

#[test]
fn a_backup_records_where_the_machines_are_although_its_host_has_missed_a_move() {
    let dir = three_banks();
    Cluster { file: dir.path().join("stale.json"), ..dir.cluster() }.save().unwrap();
    let old = dir.cluster().node("b3").unwrap().api.clone();
    lab(&dir, &["kill b3", "replace b3"]);
    let new = dir.cluster().node("b3").unwrap().api.clone();
    assert_ne!(old, new);
    dir.succeed("backup take --to backups --cluster stale.json");
    let manifest = fs::read_to_string(dir.path().join("backups/000001/manifest.json")).unwrap();
    assert!(manifest.contains(&new), "{manifest}");
}

#[test]
fn a_damaged_manifest_does_not_let_a_rehearsal_into_the_real_backups() {
    let (dir, practice) = (three_banks(), TestDir::new());
    dir.succeed(TAKE);
    dir.succeed(TAKE);
    let real = dir.path().display();
    practice.succeed(&format!("lab restore --from {real}/backups --any-signer --dir ."));
    for number in [2, 1] {
        fs::write(dir.path().join(format!("backups/00000{number}/manifest.json")), "{").unwrap();
        practice
            .refuse(&format!("backup take --to {real}/backups --cluster lab.json"), "rehearsal");
    }
    assert_eq!(dir.succeed(TAKE)["backup"], 3);
}

#[test]
fn one_damaged_copy_of_a_certificate_keeps_no_other_out_of_a_backup_and_is_reported() {
    let dir = three_banks();
    let cluster = dir.cluster();
    let [damaged, sound] = [8, 9].map(|number| {
        Certificate::load(&cluster.credentials(member(number)).unwrap().cert).unwrap().serial
    });
    fs::write(cluster.issued_file(damaged), "-----BEGIN").unwrap();
    let report = dir.succeed(TAKE);
    let manifest = fs::read_to_string(dir.path().join("backups/000001/manifest.json")).unwrap();
    assert!(manifest.contains(&sound.to_string()), "{manifest}");
    assert!(report["unlisted"].to_string().contains(&damaged.to_string()), "{report}");
}

/// A directory in the place of a file interrupts a run.
#[test]
fn an_interrupted_backup_that_cannot_build_on_the_last_one_keeps_what_it_has_copied() {
    let dir = three_banks();
    dir.succeed(TAKE);
    let pay = |amount| yes(&dir, &format!("transfer --debit 1 --credit 2 --amount {amount}"));
    (1..=3).for_each(|amount| drop(pay(amount)));
    dir.succeed(TAKE);
    dir.succeed("lab restore --from backups --backup 1 --dir .");
    let obstacle = dir.path().join("backups/partial/0.snapshot");
    fs::create_dir_all(&obstacle).unwrap();
    dir.refuse(TAKE, "0.snapshot");
    fs::remove_dir(obstacle).unwrap();

    // This run stops at another partition, so it shows what a run does first to the copy.
    let records = dir.path().join("backups/partial/0.records");
    let copied = fs::read(&records).unwrap();
    let kept = dir.path().join("backups/partial/1.records");
    fs::remove_file(&kept).and_then(|()| fs::create_dir(&kept)).unwrap();
    dir.refuse(TAKE, "1.records");
    assert!(fs::read(&records).unwrap().starts_with(&copied), "the copy has begun again");
    fs::remove_dir(kept).unwrap();
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([]));
    yes(&dir, "backup check backups");
}

#[test]
fn a_restore_makes_an_operators_key_only_if_nobody_here_has_one_and_says_so() {
    let dir = three_banks();
    yes(&dir, "certs issue --operator alice");
    dir.succeed(TAKE);
    dir.succeed("lab down --dir .");
    let restore = || {
        _ = fs::remove_dir_all(dir.path().join("new"));
        let report =
            dir.succeed(&format!("restore --from backups --succeeds lab.json {ELSEWHERE}"));
        (dir.path().join("new/operator/operator.key").exists(), report["made_operator_key"].clone())
    };
    fs::remove_file(dir.path().join("operator/operator.key")).unwrap();
    assert_eq!(restore(), (false, json!(false)));
    fs::remove_file(dir.path().join("operator/alice.key")).unwrap();
    assert_eq!(restore(), (true, json!(true)));
}

/// Revokes member 8 by name, and member 9 by its serial number.
fn revoke_two_members(dir: &TestDir) {
    let certificate = Certificate::load(&dir.cluster().credentials(member(9)).unwrap().cert);
    yes(dir, &format!("certs revoke --member 8 --serial {}", certificate.unwrap().serial));
}

#[track_caller]
fn expect_two_revoked_members(dir: &TestDir) {
    let status =
        |it| https(&dir.cluster(), member(it), "b1", "GET /livez", &Value::Null).unwrap().0;
    assert_eq!([7, 8, 9].map(status), [200, 401, 401]);
}

#[test]
fn a_restore_keeps_the_eviction_threshold_and_the_revocations_that_its_host_made_after_the_backup()
{
    let dir = three_banks();
    let never = json!({ "evict_over_ms": 0 });
    https(&dir.cluster(), Caller::Operator, "a1", "POST /v1/policy", &never).unwrap();
    dir.succeed(TAKE);
    revoke_two_members(&dir);
    restore(&dir);
    expect_two_revoked_members(&dir);
    let policy = PolicyFile::open(&dir.cluster().node("witness").unwrap().data).unwrap().current();
    assert_eq!(policy.evict_over_ms.map(|it| it.value.time()), Some(None));
}

#[test]
fn a_recovery_without_the_witness_keeps_the_revocations_that_its_host_has_made() {
    let dir = three_banks();
    lose(&dir, false, || revoke_two_members(&dir));
    expect_two_revoked_members(&dir);
}

pub fn lose(dir: &TestDir, by_restore: bool, meanwhile: impl FnOnce()) {
    lose_and_leave_paused(dir, by_restore, meanwhile);
    dir.confirm_blocks();
}

#[test]
fn a_host_remembers_its_two_person_rule_although_it_gets_another_hosts_cluster_file() {
    let dir = three_banks();
    lose(&dir, true, || {
        shell(&dir, "cp lab.json other.json");
        yes(&dir, "approvals on --timeout 60");
        shell(&dir, "cp other.json lab.json");
    });
    assert_eq!(yes(&dir, "approvals list --timeout 60")["two_person"], true);
}

#[test]
fn an_old_approvals_off_that_is_repeated_does_not_make_a_host_forget_the_rule() {
    let dir = three_banks();
    let off = "approvals off --id 0c0ffee0-0000-4000-8000-000000000001 --timeout 60";
    yes(&dir, off);
    lose(&dir, true, || {
        yes(&dir, "approvals on --timeout 60");
        assert_eq!(yes(&dir, off)["replayed"], true);
    });
    assert_eq!(yes(&dir, "approvals list --timeout 60")["two_person"], true);
}

#[test]
fn a_loss_neither_turns_the_two_person_rule_off_nor_revives_a_cancelled_approval() {
    for by_restore in [true, false] {
        let dir = three_banks();
        yes(&dir, "certs issue --operator bob");
        let fund =
            "accounts fund 2 --amount 5 --id 0c0ffee0-0000-4000-8000-000000000001 --timeout 60";
        yes(&dir, &format!("{fund} --propose"));
        let proposal = yes(&dir, "approvals list")["proposals"][0]["proposal"].to_string();
        let proposal = proposal.trim_matches('"');
        yes(&dir, &format!("approvals approve {proposal} --as bob"));
        lose(&dir, by_restore, || {
            yes(&dir, "approvals on --timeout 60");
            yes(&dir, &format!("approvals cancel {proposal} --as bob --timeout 60"));
        });
        let fund = &format!("{fund} {}", dir.reconciled());
        assert_eq!(ask(&dir, fund)["reason"], "approval_required");
        // The script that approved it before the loss would otherwise undo the cancellation.
        let approve = format!("approvals approve {proposal} --as bob");
        dir.refuse(&format!("{approve} --cluster lab.json"), "give --ledger");
        yes(&dir, &format!("{approve} --ledger {}", dir.cluster().id));
        yes(&dir, fund);
    }
}

#[test]
fn after_a_loss_no_member_takes_the_number_of_anothers_lost_account() {
    for by_restore in [true, false] {
        let dir = three_banks();
        let set_quota = |member| yes(&dir, &format!("members set-quota {member} --accounts 5"));
        let open = |account, member| {
            ask(&dir, &format!("accounts open {account} --member {member} --timeout 60"))
        };
        _ = [8, 9].map(set_quota);
        lose(&dir, by_restore, || assert_eq!(open(555, 8)["replayed"], false));
        assert_eq!(open(555, 9)["reason"], "openings_paused");

        set_quota(8);
        assert_eq!(open(555, 8)["replayed"], false);
        // The pause happens once, and is replayed alike by nodes that restart or begin empty.
        lab(&dir, &["kill all", "wipe a3"]);
        lab(&dir, if by_restore { &["up"] } else { &["wipe a", "up"] });
        assert_eq!(open(556, 8)["replayed"], false);
        assert_eq!(open(557, 9)["reason"], "openings_paused");
        set_quota(9);
        assert_eq!(open(555, 9)["reason"], "account_taken");
        assert_eq!(yes(&dir, "verify --wait 60")["verdict"], "sound");
    }
}

#[test]
fn a_recovery_does_not_promise_that_nothing_is_lost_if_its_host_has_backed_up_more() {
    let dir = three_banks();
    yes(&dir, "verify --wait 60");
    lab(&dir, &["kill all"]);
    shell(&dir, "cp -a nodes earlier");
    lab(&dir, &["up"]);
    yes(&dir, "transfer --debit 1 --credit 2 --amount 5");
    dir.succeed(TAKE);
    yes(&dir, "verify --wait 60");
    lab(&dir, &["kill all"]);
    let verdict = || yes(&dir, "recover --lost a1 --dry-run")["verdict"].to_string();
    assert!(verdict().contains("No acknowledged transfer can be lost"), "{}", verdict());
    shell(&dir, "rm -r nodes; mv earlier nodes");
    assert!(verdict().contains("may be LOST, because the survivors have less"), "{}", verdict());
}

#[test]
fn a_restore_does_not_take_an_older_backup_because_the_newest_was_deleted() {
    let dir = three_banks();
    dir.succeed(TAKE);
    yes(&dir, "transfer --debit 1 --credit 2 --amount 5");
    dir.succeed(TAKE);
    let newest = yes(&dir, "backup check backups");
    lab(&dir, &["kill all"]);
    fs::remove_dir_all(dir.path().join("backups/000002")).unwrap();
    let stopped = "--stopped a1,a2,a3,b1,b2,b3,witness";
    let restore = format!("restore --from backups --succeeds lab.json {stopped} {ELSEWHERE}");
    dir.refuse(&restore, "has taken a later backup");
    let left = yes(&dir, "backup check backups");
    assert_eq!([newest, left].map(|it| it["later_backup_taken"].clone()), [false, true]);
    dir.succeed(&format!("{restore} --backup 1"));
}

#[test]
fn a_host_remembers_its_last_backup_through_a_recovery_and_a_restore() {
    let dir = three_banks();
    dir.succeed(TAKE);
    dir.succeed(TAKE);
    lab(&dir, &["kill all"]);
    yes(&dir, "recover --lost a1 --yes --timeout 60");
    lab(&dir, &["kill all"]);
    fs::remove_dir_all(dir.path().join("backups/000002")).unwrap();
    let stopped = "--stopped a1,a2,a3,b1,b2,b3,witness";
    let restore = format!("restore --from backups --succeeds lab.json {stopped} {ELSEWHERE}");
    dir.refuse(&restore, "has taken a later backup");
    let report = dir.succeed(&format!("{restore} --backup 1"));
    let file = report["restored"]["cluster"].as_str().unwrap();
    let left = dir.succeed(&format!("backup check backups --cluster {file}"));
    assert_eq!(left["later_backup_taken"], true);
}

/// Follows step 3 of docs/ledger-change.md.
#[test]
fn a_return_that_was_given_up_can_be_used_up_after_a_restore() {
    let dir = three_banks();
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    yes(&dir, &format!("transfer --debit 1 --credit 2 --amount 90 --id {id}"));
    let post = |path: &str, body: Value| {
        https(&dir.cluster(), member(8), "a1", &format!("POST /v1/{path}"), &body).unwrap().1
    };
    let give_back = |number: u128, amount: &str| {
        let body = json!({ "return_id": uuid::Uuid::from_u128(number), "amount": amount });
        post(&format!("transfers/{id}/returns"), body)["outcome"].clone()
    };
    lose(&dir, true, || {
        yes(&dir, "transfer --debit 2 --credit 3 --amount 90");
        assert_eq!(give_back(1, "30"), "declined");
    });
    let blocked = post("members/8/accounts/2/block", json!({}));
    assert_eq!(give_back(1, "1"), "declined");
    post("members/8/accounts/2/unblock", json!({ "block_revision": blocked["block_revision"] }));
    assert_eq!([give_back(2, "30"), give_back(1, "30")], ["settled", "conflict"]);
    assert_eq!(yes(&dir, "balance 2")["balance"], "60");
}

fn shell(dir: &TestDir, script: &str) {
    let status =
        std::process::Command::new("sh").args(["-ec", script]).current_dir(dir.path()).status();
    assert!(status.unwrap().success());
}

#[test]
fn a_recovery_notices_that_every_disk_is_an_earlier_copy() {
    let dir = three_banks();
    yes(&dir, "verify --wait 60");
    lab(&dir, &["pause all", "kill all"]);
    shell(&dir, "cp -a nodes earlier");
    lab(&dir, &["up"]);
    yes(&dir, "transfer --debit 1 --credit 2 --amount 5");
    lab(&dir, &["kill all"]);
    shell(&dir, "rm -r nodes; mv earlier nodes");
    let verdict = yes(&dir, "recover --dry-run")["verdict"].to_string();
    assert!(verdict.contains("LOST"), "the recovery hides the loss");
}

mod known_issues {
    use super::*;

    fn keeps_another_hosts_rule(by_restore: bool) -> bool {
        let dir = three_banks();
        lose(&dir, by_restore, || {
            shell(&dir, "cp lab.json other.json");
            dir.succeed("approvals on --timeout 60 --cluster other.json");
        });
        yes(&dir, "approvals list --timeout 60")["two_person"] == true
    }

    #[test]
    #[should_panic(expected = "the restore has turned the rule off")]
    fn a_restore_keeps_the_two_person_rule_that_another_host_has_turned_on() {
        assert!(keeps_another_hosts_rule(true), "the restore has turned the rule off");
    }

    #[test]
    #[should_panic(expected = "the recovery has turned the rule off")]
    fn a_recovery_keeps_the_two_person_rule_that_another_host_has_turned_on() {
        assert!(keeps_another_hosts_rule(false), "the recovery has turned the rule off");
    }

    #[test]
    #[should_panic(expected = "the older backup was restored unasked")]
    fn a_host_that_took_no_backup_notices_that_the_newest_was_deleted() {
        let dir = three_banks();
        dir.succeed(TAKE);
        dir.succeed(TAKE);
        lab(&dir, &["kill all"]);
        fs::remove_dir_all(dir.path().join("backups/000002")).unwrap();
        fs::remove_file(dir.path().join(format!("last-backup-{}.epoch", dir.cluster().id)))
            .unwrap();
        let stopped = "--stopped a1,a2,a3,b1,b2,b3,witness";
        let restore = format!("restore --from backups --succeeds lab.json {stopped} {ELSEWHERE}");
        assert!(dir.spawn(&restore).finish().0 != Some(0), "the older backup was restored unasked");
    }
}
