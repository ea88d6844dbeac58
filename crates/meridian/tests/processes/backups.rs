//! Tests taking, checking and restoring backups, including damaged backups and operators' mistakes.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use client::Endpoint;
use futures_util::future::join_all;
use ledger::{AdminAction, AdminOp, Change, TransferId};
use serde_json::{Value, json};
use service::{Call, Caller};

use crate::harness::{LIGHT_LOAD, TIMEOUT, TestDir, https, https_stream, member, until};
use crate::impostor::{GOSSIP, Impostor};
use crate::recovery::block_on;

pub const TAKE: &str = "backup take --to backups --cluster lab.json";
const CHECK: &str = "backup check backups --cluster lab.json";
pub const ELSEWHERE: &str = "--dir new --site-a h1,h2,h3 --site-b h4,h5,h6 --witness h7";
const ID: &str = "--id 0c0ffee0-0000-4000-8000-00000000000";

/// Starts a lab in which member 7 has account 1, with a balance of 100. Member 8 has account 2, and
/// member 9 has account 3.
pub fn three_banks() -> TestDir {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n1,7,100,0\n2,8,0,0\n3,9,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir
}

/// Runs a command, and returns its report whatever its exit status.
fn ask(dir: &TestDir, words: &str) -> Value {
    dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish().1
}

fn audit_log(dir: &TestDir, words: &str) -> Vec<Value> {
    ask(dir, words)["entries"].as_array().unwrap().clone()
}

fn pay(dir: &TestDir, id: u8, amount: u64) -> Value {
    let word = dir.reconciled();
    ask(dir, &format!("transfer --debit 1 --credit 2 --amount {amount} {ID}{id} --member 7 {word}"))
}

#[test]
fn a_restored_ledger_remembers_all_that_came_before_its_backup_and_nothing_after() {
    let dir = three_banks();
    assert_eq!(
        [&pay(&dir, 1, 30)["outcome"], &pay(&dir, 2, 90)["outcome"]],
        ["settled", "declined"]
    );
    ask(&dir, "cutoff take");
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([]));
    for change in
        ["accounts fund 1 --amount 500", "accounts set-limit 2 --limit 40", "accounts block 3"]
    {
        dir.succeed(&format!("{change} --cluster lab.json --timeout 60"));
    }
    dir.succeed("certs revoke --member 9 --cluster lab.json");
    dir.succeed("limits set 8 --reads 5000 --cluster lab.json");
    let audited = audit_log(&dir, "audit");
    let pasts = ["cutoff show 1", "statement 1", "balance 2", "balance 3"];
    let (before, within) =
        (pasts.map(|it| ask(&dir, it)), ask(&dir, "feed --member 8")["next"].clone());
    let second = dir.succeed(TAKE);
    assert!(
        second["builds_on"] == json!([1])
            && second["new_bytes"].as_u64() < second["bytes"].as_u64()
    );
    pay(&dir, 3, 5);
    let beyond = ask(&dir, "feed --member 8")["next"].clone();

    dir.succeed("lab wipe all --dir .");
    dir.succeed("lab restore --from backups --dir .");
    assert_eq!(pasts.map(|it| ask(&dir, it)), before);
    let restored_log = || audit_log(&dir, "audit");
    let count = |action: &str| restored_log().iter().filter(|it| it["action"] == action).count();
    until(|| count("restore") == 1 && count("set_rate_limit") == 1);
    assert!(restored_log().starts_with(&audited));
    let notes = [
        "backup",
        "copy",
        "finish_backup",
        "revoke",
        "set_rate_limit",
        "restore",
        "confirm_all_blocks",
    ]
    .map(Value::from);
    assert!(restored_log()[audited.len()..].iter().all(|it| notes.contains(&it["action"])));
    assert_eq!(ask(&dir, &format!("lookup {}3", &ID[5..]))["reason"], "unknown_transfer");
    let feed = |cursor: &Value| {
        ask(&dir, &format!("feed --member 8 --after {}", cursor.as_str().unwrap()))
    };
    assert_eq!(feed(&beyond)["reason"], "cursor_lost");
    for (again, outcome) in [(pay(&dir, 1, 30), "settled"), (pay(&dir, 2, 90), "declined")] {
        assert_eq!((&again["outcome"], &again["replayed"]), (&json!(outcome), &json!(true)));
    }
    assert_eq!(pay(&dir, 4, 7)["replayed"], false);
    until(|| feed(&within)["postings"][0]["balance"] == "37");
    assert_eq!(feed(&beyond)["reason"], "cursor_lost");
    let at_a1 =
        |caller, request| https(&dir.cluster(), caller, "a1", request, &Value::Null).unwrap().1;
    assert_eq!(at_a1(member(9), "GET /livez")["reason"], "certificate_revoked");
    assert_eq!(
        at_a1(Caller::Operator, "GET /v1/policy")["limits"]["8"]["limit"]["reads_per_s"],
        5000
    );
    assert_eq!(
        dir.succeed(TAKE)["builds_on"],
        json!([1, 2]),
        "the restored archives should continue from the backup"
    );
}

/// An admin operation takes effect in one epoch, and reaches the audit log in the next. A backup may
/// be cut between the two.
#[test]
fn a_restored_ledger_finishes_the_admin_operations_that_were_under_way_at_its_cut() {
    let dir = three_banks();
    let fund = |number| {
        let change = Change::Fund(2.try_into().unwrap(), 1.try_into().unwrap());
        Call::AdminOp(AdminOp::new(TransferId(number), AdminAction::Change(change)).into())
    };
    let count = |contents: &Value, kind: &str| contents[kind].as_u64().unwrap();
    let take = || {
        dir.succeed(TAKE);
        dir.succeed(CHECK)["contents"].clone()
    };
    let audited = |words: &str| {
        audit_log(&dir, words).iter().filter(|it| it["action"] == "fund").count() as u64
    };
    let cluster = dir.cluster();
    let mut fundings = 0;
    std::thread::scope(|scope| {
        let searching = Arc::new(());
        let search = Arc::downgrade(&searching);
        let endpoint = Endpoint::new(&cluster, &cluster.nodes[0], Caller::Operator).unwrap();
        scope.spawn(|| {
            let (endpoint, search) = (endpoint, search);
            let operator = async |first: u128| {
                let goes_on = |_: &u128| search.strong_count() > 0;
                for number in (first << 64..).take_while(goes_on) {
                    let _ = endpoint.ask(fund(number), TIMEOUT).await;
                }
            };
            block_on(join_all((1..=32).map(operator)));
        });
        // Whether a cut falls there is chance, so a slow machine needs as many tries as a fast one.
        let is_found = (0..200).any(|_| {
            let contents = take();
            fundings = count(&contents, "postings");
            fundings > audited(&format!("audit --limit {}", count(&contents, "audit_entries")))
        });
        assert!(is_found, "no cut fell between a funding and its audit entry");
    });

    dir.succeed("lab restore --from backups --dir .");
    assert_eq!(audited("audit"), fundings);
    assert_eq!(ask(&dir, "balance 2")["balance"], fundings.to_string());
}

/// Site B has served no part of the backup, so it has seen no note of its own commit.
#[test]
fn a_ledger_that_cannot_commit_gives_out_only_the_callers_own_audited_cut() {
    let dir = three_banks();
    dir.succeed("certs issue --operator thief --cluster lab.json");
    dir.succeed(&format!("{TAKE} --site a"));
    dir.succeed("verify --cluster lab.json --wait 60");
    crate::recovery::lab(&dir, &["pause all", "kill a1", "kill a2", "kill b1", "resume all"]);
    let read = |cluster: &config::Cluster, to: u64| {
        let request = format!("GET /v1/backup/partitions/0/records?from={to}&to={to}");
        let mut answer = Default::default();
        until(|| {
            answer =
                crate::harness::https_once(cluster, Caller::Operator, "b2", &request, "").unwrap();
            !answer.1.contains("out_of_touch")
        });
        answer
    };
    assert_eq!(read(&dir.cluster(), 0), (200, String::new()));
    let thief = dir.cluster().acting_as("thief".parse().unwrap());
    for (_, answer) in [read(&thief, 0), read(&dir.cluster(), u64::MAX)] {
        assert!(answer.contains("not_audited"), "it was served unaudited: {answer}");
    }
}

#[test]
fn an_admin_host_with_the_old_cluster_file_is_told_of_the_restore_and_can_adopt_the_new_ledger() {
    let dir = three_banks();
    let backup = dir.succeed(TAKE);
    config::Cluster { file: dir.path().join("desk.json"), ..dir.cluster() }.save().unwrap();
    dir.succeed("lab restore --from backups --dir .");
    let since = json!(format!("{}Z", &backup["begun_at"].as_str().unwrap()[..19]));

    let payment = "transfer --debit 1 --credit 2 --amount 5";
    let others = ["status", "balance 1", "feed 7", "cutoff take", "machines list", "limits show"];
    for command in others.into_iter().chain([payment]) {
        let (status, report) = dir.spawn(&format!("{command} --cluster desk.json")).finish();
        assert_eq!(
            (status, &report["reason"]),
            (Some(2), &json!("ledger_changed")),
            "{command}: {report}"
        );
        assert_eq!(
            (&report["ledger"], &report["resend_since"]),
            (&json!(dir.cluster().id), &since)
        );
        assert!(report["message"].as_str().unwrap().contains("meridian machines refresh"));
    }
    for command in ["verify", "backup take --to backups"] {
        dir.refuse(&format!("{command} --cluster desk.json"), "has been recovered or restored");
    }
    assert_eq!(ask(&dir, "balance 2")["balance"], "0");

    assert_eq!(
        dir.succeed("machines refresh --member 7 --cluster desk.json")["resend_since"],
        since
    );
    let (admin, lab) =
        (config::Cluster::load(&dir.path().join("desk.json")).unwrap(), dir.cluster());
    assert_eq!((admin.id, admin.predecessor), (lab.id, lab.predecessor));
    dir.succeed(&format!("{payment} --cluster desk.json --timeout 60 {}", dir.reconciled()));
}

#[test]
fn after_a_restore_of_an_earlier_backup_the_next_builds_on_no_other_history() {
    let dir = three_banks();
    dir.succeed(TAKE);
    pay(&dir, 1, 30);
    dir.succeed(TAKE);
    dir.succeed("lab restore --from backups --backup 1 --dir .");
    // This transfer's records are as long as those that it replaces, so the archive's length does
    // not reveal that the history has changed.
    pay(&dir, 1, 31);
    let third = dir.succeed(TAKE);
    assert!(third["builds_on"] == json!([]) && third["why_full"].is_string(), "{third}");
    assert_eq!(dir.succeed(CHECK)["contents"]["transfers"], 1);
}

#[test]
fn a_ledger_that_is_spread_over_changed_machines_is_backed_up_and_restored() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --machines 4 --sample 100");
    dir.succeed("lab replace a1 --dir .");
    dir.succeed(TAKE);
    dir.succeed("lab restore --from backups --dir .");
    let payment = format!("transfer --debit 1 --credit 2 --amount 1 {}", dir.reconciled());
    assert_eq!(ask(&dir, &payment)["outcome"], "settled");
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn an_old_node_cannot_join_the_restored_cluster_and_an_empty_one_gets_the_restored_ledger() {
    let dir = three_banks();
    dir.succeed(TAKE);
    dir.succeed("lab restore --from backups --dir .");
    dir.succeed("lab wipe b1 --dir .");
    let old_data = "node --name b1 --cluster lab.json --data former/1/nodes/b1/data";
    dir.refuse(old_data, "of cluster");

    let is_up = || dir.succeed("status --cluster lab.json")["nodes"][3]["up"] == true;
    until(|| !is_up());
    let old_node = dir.spawn("node --name b1 --cluster former/1/lab.json");
    let said = |words| fs::read_to_string(dir.lab().log_file("a1")).unwrap().contains(words);
    until(|| said("another cluster"));
    assert!(!is_up());
    until(|| dir.path().join("former/1/nodes/b1/data/superseded").exists());
    drop(old_node);
    let old_certificate = config::Certificate::load(&dir.path().join("former/1/nodes/b1/node.pem"));
    let policy =
        https(&dir.cluster(), Caller::Operator, "a2", "GET /v1/policy", &Value::Null).unwrap().1;
    assert!(policy["revoked"][old_certificate.unwrap().serial.to_string()].is_object());

    dir.succeed("lab up --dir .");
    assert_eq!(pay(&dir, 1, 100)["outcome"], "settled");
    dir.succeed("verify --cluster lab.json");
}

/// The one node that has the data is only a learner in two of the partitions, so all their voters
/// are empty.
#[test]
fn empty_nodes_copy_the_restored_ledger_from_the_one_that_has_it_and_never_bootstrap_another() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 100");
    dir.succeed(TAKE);
    let checked = backup::BackupDirectory::new(&dir.path().join("backups"))
        .check(1, &backup::Trust::Anyone, &|_| ())
        .unwrap();
    dir.lab().restore_backup(checked, &|_| ()).unwrap();
    for node in ["a", "b1", "b3"] {
        dir.succeed(&format!("lab wipe {node} --dir ."));
    }
    dir.succeed("lab start all --dir .");
    for account in 1..=100 {
        let answer = https(
            &dir.cluster(),
            Caller::Operator,
            "a1",
            &format!("GET /v1/accounts/{account}"),
            &Value::Null,
        );
        assert_eq!(answer.unwrap().0, 200, "account {account}");
    }
    dir.succeed("lab up --dir .");
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn whatever_is_wrong_with_a_backup_is_named_and_nothing_is_restored_from_it() {
    let dir = three_banks();
    dir.succeed(TAKE);
    pay(&dir, 1, 30);
    dir.succeed(TAKE);
    dir.succeed("lab down --dir .");
    let flip = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
    };
    let truncate = |file: &Path| fs::write(file, &fs::read(file).unwrap()[2..]).unwrap();
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    let [first, second] =
        ["000001", "000002"].map(|it| fs::read_dir(dir.path().join("backups").join(it)));
    let records = first
        .unwrap()
        .map(|it| it.unwrap().path())
        .filter(|it| it.extension().unwrap() == "records");
    for file in records.chain(second.unwrap().map(|it| it.unwrap().path())) {
        let sound = fs::read(&file).unwrap();
        for spoil in [flip, truncate, remove].iter().skip(if sound.is_empty() { 2 } else { 0 }) {
            spoil(&file);
            let (status, report) = dir.spawn(CHECK).finish();
            assert!(
                status == Some(1) && file.ends_with(report["file"].as_str().unwrap()),
                "{file:?}: {report}"
            );
            fs::write(&file, &sound).unwrap();
        }
    }

    let restore = &format!("restore --from backups --succeeds lab.json {ELSEWHERE}");
    flip(&dir.path().join("backups/000002/0.snapshot"));
    assert_eq!(dir.spawn(restore).finish().0, Some(1));
    assert!(!dir.path().join("new").exists());
    dir.succeed(&format!("{restore} --backup 1 --fill a1"));
    let has_data = |node| dir.path().join(format!("new/nodes/{node}/data/checkpoints/0")).exists();
    assert_eq!(["a1", "a2"].map(has_data), [true, false]);
}

#[test]
fn an_operators_own_files_among_the_backups_are_not_taken_for_backups() {
    let dir = three_banks();
    dir.succeed(TAKE);
    let script = "mkdir 2026 202601 20260108 1 0000009 +00005 lost+found; touch 7 README; \
        cp -r 000001 20270101; cp -r 000001 000001.old";
    let made =
        Command::new("sh").args(["-ec", script]).current_dir(dir.path().join("backups")).status();
    assert!(made.unwrap().success());
    assert_eq!(dir.succeed("backup list backups").as_array().unwrap().len(), 1);
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([1]));
    assert_eq!(dir.succeed(CHECK)["backup"], 2);
    for command in [TAKE, CHECK] {
        dir.refuse(&command.replace("backups", "backups/000002"), "is a single backup");
    }

    // A copy that failed must not make the backup before it pass for the newest.
    fs::create_dir(dir.path().join("backups/000005")).unwrap();
    assert_eq!(dir.spawn(CHECK).finish().0, Some(1));
}

fn sha256(bytes: impl AsRef<[u8]>) -> String {
    let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, bytes.as_ref());
    hash.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_forged_backup_is_refused_and_no_later_backup_builds_on_it() {
    let dir = three_banks();
    dir.succeed("certs issue --operator alice --cluster lab.json");
    let is_refused = |command: &str, why: &str| {
        let (status, report) = dir.spawn(command).finish();
        assert!(status == Some(1) && report["defect"].as_str().unwrap().contains(why), "{report}");
    };
    let restore = format!("restore --from backups --succeeds lab.json --rehearsal {ELSEWHERE}");

    // Another operator's backup is accepted, and is built on, while it is known not to be revoked.
    dir.succeed(&format!("{TAKE} --as alice"));
    assert_eq!(dir.succeed(CHECK)["signed_by"], "operator alice");
    dir.succeed("lab down --dir .");
    dir.refuse(&restore, "signed by operator alice, but no node answers");
    dir.succeed(&format!("{CHECK} --signer operator/alice.pem"));
    dir.succeed("lab up --dir .");
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([1]));
    dir.succeed(&format!("{TAKE} --as alice"));
    dir.succeed("certs revoke --operator alice --cluster lab.json");
    dir.refuse(CHECK, "signed by operator alice, but that certificate has been revoked");
    let alice = dir.path().join("operator/alice.pem");
    let copy = dir.cluster().issued_file(config::Certificate::load(&alice).unwrap().serial);
    fs::remove_file(alice).and_then(|()| fs::rename(&copy, dir.path().join("copy"))).unwrap();
    is_refused(CHECK, "is not signed with");
    fs::rename(dir.path().join("copy"), copy).unwrap();
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([]));

    // The forger takes the revocation out, and mends the checksum.
    let path = dir.path().join("backups/000004/manifest.json");
    let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    file["backup"]["policy"]["revoked"] = json!({});
    file["checksum"] = sha256(file["backup"].to_string()).into();
    fs::write(&path, file.to_string()).unwrap();
    is_refused(CHECK, "does not match its signature");
    is_refused(&restore, "does not match its signature");
    assert!(!dir.path().join("new").exists());
    dir.refuse("backup check backups", "--signer");
    assert_eq!(dir.succeed("backup check backups --any-signer")["contents"]["revocations"], 0);
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([]));
}

/// The two histories differ in one amount, so the records that are swapped in pass their CRCs.
#[test]
fn a_backup_overwrites_no_file_through_a_link_in_its_directory() {
    // With one partition, that one has records to copy.
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --partitions 1");
    let (own, file) = (dir.path().join("own"), dir.path().join("own/0.records"));
    fs::create_dir(&own).unwrap();
    fs::write(&file, "the operator's").unwrap();
    let names = ["0.records", "0.snapshot", "manifest.json"];
    let links = names.map(|name| (format!("partial/{name}"), &file));
    let others = [("partial/0.draft".to_owned(), &file), ("partial".to_owned(), &own)];
    for (case, (name, target)) in links.into_iter().chain(others).enumerate() {
        let link = dir.path().join(format!("backups-{case}/{name}"));
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, link).unwrap();
        let report = ask(&dir, &format!("backup take --to backups-{case}"));
        assert!(fs::read(&file).unwrap() == b"the operator's", "{name} was followed");
        assert!(report.to_string().contains("symbolic link"), "{report}");
    }
}

#[test]
fn records_that_are_swapped_after_the_check_are_not_restored() {
    let dir = three_banks();
    dir.succeed(TAKE);
    pay(&dir, 1, 31);
    dir.succeed("backup take --to other --cluster lab.json");
    dir.succeed("lab restore --from backups --dir .");
    pay(&dir, 1, 30);
    dir.succeed(&format!("{TAKE} --full"));
    let backups = backup::BackupDirectory::new(&dir.path().join("backups"));
    let checked = backups.check(2, &backup::Trust::Anyone, &|_| ()).unwrap();
    for name in (0..dir.cluster().partitions.get()).map(|it| format!("{it}.records")) {
        let [from, to] =
            ["other/000001", "backups/000002"].map(|it| dir.path().join(it).join(&name));
        fs::copy(from, to).unwrap();
    }
    let error = dir.lab().restore_backup(checked, &|_| ()).map(drop).unwrap_err();
    assert!(error.is::<backup::Defect>(), "{error}");
}

#[test]
fn an_admin_host_whose_clock_is_ahead_does_not_date_a_backup_after_a_transfer_that_it_lacks() {
    let dir = three_banks();
    let (backups, ahead) = (
        backup::BackupDirectory::new(&dir.path().join("backups")),
        SystemTime::now() + Duration::from_secs(1800),
    );
    let taken = backup::take(&dir.cluster(), &backups, Default::default(), ahead, &|_| ()).unwrap();
    let later = pay(&dir, 1, 30);
    assert!(taken.manifest.begun_at.as_str() <= later["time"].as_str().unwrap(), "{later}");
}

#[test]
fn a_restore_beside_a_cluster_that_still_answers_is_refused_unless_it_is_a_rehearsal() {
    let dir = three_banks();
    dir.succeed(TAKE);
    let restore = |how| format!("restore --from backups {how} {ELSEWHERE}");
    dir.succeed("lab kill b --dir .");
    for how in ["--succeeds lab.json", "--new-authority --signer operator/operator.pem"] {
        dir.refuse(&restore(how), "the old cluster still answers (a1 at");
        assert!(!dir.path().join("new").exists());
    }
    dir.succeed(&restore("--succeeds lab.json --rehearsal"));
    let new = config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    assert_eq!(new.origin, Some(config::Origin::Rehearsal));
}

/// A member that reached a rehearsal would take its later ID for a restore, and pay into it.
#[test]
fn a_rehearsal_has_no_certificate_that_the_real_cluster_or_its_members_accept() {
    let dir = three_banks();
    dir.succeed(TAKE);
    dir.succeed(&format!("restore --from backups --succeeds lab.json --rehearsal {ELSEWHERE}"));
    let rehearsal = config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    let (mut mixed, its_a2) = (dir.cluster(), rehearsal.nodes[1].clone());
    (mixed.nodes[1].cert, mixed.nodes[1].key) = (its_a2.cert, its_a2.key);
    let greeted = Impostor::connect(&mixed, "a2", "a1", GOSSIP);
    assert!(greeted.is_err(), "a1 takes the rehearsal's a2 for its peer");
    assert_ne!(fs::read(&rehearsal.ca).unwrap(), fs::read(&mixed.ca).unwrap());
    assert!(rehearsal.members.is_empty());
}

#[test]
fn a_rehearsals_backup_is_not_restored_as_a_real_ledger() {
    let (dir, practice) = (three_banks(), TestDir::new());
    dir.succeed(TAKE);
    let real = dir.path().display();
    practice.succeed(&format!("lab restore --from {real}/backups --any-signer --dir ."));
    practice.succeed(TAKE);
    practice.succeed("lab down --dir .");
    let restore = format!("restore --from backups --succeeds lab.json {ELSEWHERE}");
    practice.refuse(&restore, "of a rehearsal");
    practice.succeed(&format!("{restore} --rehearsal"));
}

#[test]
fn a_rehearsals_lab_is_left_as_it_is_when_its_own_backup_is_refused() {
    let (dir, practice) = (three_banks(), TestDir::new());
    dir.succeed(TAKE);
    let real = dir.path().display();
    practice.succeed(&format!("lab restore --from {real}/backups --any-signer --dir ."));
    practice.succeed(TAKE);
    practice.refuse("lab restore --from backups --dir .", "of a rehearsal");
    assert!(practice.path().join("lab.json").exists(), "the lab has been taken apart");
    practice.succeed(TAKE);
}

/// A restore takes the newest backup, and tells the members that it has all that came before it.
#[test]
fn neither_a_rehearsal_nor_an_earlier_ledger_can_add_the_newest_backup() {
    let (dir, practice) = (three_banks(), TestDir::new());
    dir.succeed(TAKE);
    let real = dir.path().display();
    practice.succeed(&format!(
        "lab restore --from {real}/backups --signer {real}/operator/operator.pem --dir ."
    ));
    practice.refuse(&format!("backup take --to {real}/backups --cluster lab.json"), "rehearsal");
    practice.succeed(TAKE);
    assert_eq!(practice.succeed(TAKE)["builds_on"], json!([1]));
    let later = practice.path().join("backups");
    dir.refuse(&format!("backup take --to {} --cluster lab.json", later.display()), "later ledger");
    assert_eq!(dir.succeed(TAKE)["builds_on"], json!([1]));
}

#[test]
fn a_restore_needs_only_a_backup_and_the_offline_files_and_does_not_copy_the_authoritys_key() {
    let dir = three_banks();
    dir.succeed(TAKE);
    let (old, vault) = (dir.path(), dir.path().join("vault"));
    fs::create_dir(&vault).unwrap();
    for name in ["lab.json", "ca.pem"] {
        fs::copy(old.join(name), vault.join(name)).unwrap();
    }
    fs::copy(dir.cluster().operator.cert, vault.join("operator.pem")).unwrap();
    std::os::unix::fs::symlink(old.join("authority"), vault.join("authority")).unwrap();
    dir.succeed("lab down --dir .");
    dir.succeed(&format!(
        "restore --from backups --succeeds vault/lab.json --signer vault/operator.pem {ELSEWHERE}"
    ));

    let new = config::Cluster::load(&old.join("new/cluster.json")).unwrap();
    assert!(
        new.directory().join("authority").is_symlink()
            && new.api_client_tls(Caller::Operator).is_ok()
    );
    for node in &new.nodes {
        let mode = fs::metadata(&node.data).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "other users can read the data of {}", node.name);
    }
    let policy = config::PolicyFile::open(&new.node("witness").unwrap().data).unwrap().current();
    for node in dir.cluster().nodes {
        assert!(
            policy.is_revoked(config::Certificate::load(&node.cert).unwrap().serial),
            "{}",
            node.name
        );
    }
}

#[test]
fn a_restore_revokes_a_nodes_certificate_that_neither_the_backup_nor_the_admin_host_knows() {
    let dir = three_banks();
    dir.succeed(TAKE);
    dir.succeed("lab down --dir .");
    let old = crate::certificates::rotate_elsewhere(&dir, &config::Identity::Node("a1".into()));
    dir.succeed(&format!("restore --from backups --succeeds lab.json {ELSEWHERE}"));

    for node in config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap().nodes {
        let policy = config::PolicyFile::open(&node.data).unwrap().current();
        assert!(policy.is_revoked(old), "the old a1's key still works at {}", node.name);
        assert!(!policy.is_revoked(config::Certificate::load(&node.cert).unwrap().serial));
    }
}

#[test]
fn a_restore_makes_no_cluster_whose_nodes_are_revoked_from_the_start() {
    let dir = three_banks();
    let range = crate::certificates::store_range_until_2040(&dir, "witness");
    dir.succeed("certs revoke --node b3 --cluster lab.json");
    dir.succeed(TAKE);
    dir.succeed("lab down --dir .");
    crate::certificates::forget_revocations(&dir);
    dir.succeed(&format!("restore --from backups --succeeds lab.json {ELSEWHERE}"));
    let stolen = format!("3{}65721D3A9C4B05E2F7A91C3", &range.to_string()[1..9]).parse().unwrap();
    for node in config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap().nodes {
        let policy = config::PolicyFile::open(&node.data).unwrap().current();
        assert!(policy.revoked.contains_key(&range) && range.covers(stolen));
        assert!(!policy.is_revoked(config::Certificate::load(&node.cert).unwrap().serial));
    }

    _ = fs::remove_dir_all(dir.path().join("new"));
    dir.succeed(&format!("restore --from backups --new-authority --any-signer {ELSEWHERE}"));
    let new = config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
    let witness = new.node("witness").unwrap();
    let policy = config::PolicyFile::open(&witness.data).unwrap().current();
    assert!(!policy.is_revoked(config::Certificate::load(&witness.cert).unwrap().serial));
}

/// The vault has no `issued/`, and member 9's certificate is from another admin host.
#[test]
fn the_certificates_that_work_after_a_restore_can_be_listed_and_revoked() {
    let dir = three_banks();
    dir.succeed("certs issue --operator bob --cluster lab.json");
    let seen = crate::certificates::rotate_elsewhere(
        &dir,
        &config::Identity::Member(9.try_into().unwrap()),
    );
    crate::certificates::rotate_elsewhere(&dir, &config::Identity::Member(8.try_into().unwrap()));
    for node in dir.cluster().data_nodes() {
        https(&dir.cluster(), member(9), &node.name, "GET /livez", &Value::Null).unwrap();
    }
    // The nodes have forgotten member 9 by the second backup. They never see member 8.
    for step in [TAKE, "lab down --dir .", "lab up --dir .", &format!("{TAKE} --full")] {
        dir.succeed(step);
    }
    fs::remove_dir_all(dir.path().join("issued")).unwrap();
    dir.succeed("lab restore --from backups --dir .");

    let list = dir.succeed("certs list --cluster lab.json");
    let count = |holder: &str| {
        list["certificates"].as_array().unwrap().iter().filter(|it| it["holder"] == holder).count()
    };
    assert_eq!(["operator bob", "operator operator"].map(count), [1, 1], "{list}");
    dir.succeed("certs rotate --operator operator --cluster lab.json");
    assert!(list.to_string().contains(&seen.to_string()), "{list}");
    let old = config::Cluster::load(&dir.path().join("former/1/lab.json")).unwrap();
    let bob = old.clone().acting_as("bob".parse().unwrap());
    let statuses = || {
        [(&bob, Caller::Operator), (&old, Caller::Operator), (&old, member(8)), (&old, member(9))]
            .map(|(files, who)| https(files, who, "a1", "GET /livez", &Value::Null).unwrap().0)
    };
    assert_eq!(statuses(), [200; 4]);
    dir.succeed("certs revoke --operator bob --member 8 --member 9 --cluster lab.json");
    let own = config::Certificate::load(&dir.cluster().operator.cert).unwrap().serial;
    dir.succeed(&format!(
        "certs revoke --operator operator --superseded --keep {own} --cluster lab.json"
    ));
    assert_eq!(statuses(), [401; 4]);
    dir.succeed("certs rotate --member 9 --cluster lab.json");
    dir.succeed("balance 3 --member 9 --cluster lab.json");
}

#[test]
fn what_the_deployment_guide_puts_in_the_vault_is_enough_for_a_restore() {
    let dir = three_banks();
    dir.succeed(TAKE);
    dir.succeed("lab down --dir .");
    let guide = include_str!("../../../../docs/deployment.md");
    let steps = guide.lines().filter(|line| line.contains("~/prod") && line.contains("/mnt/vault"));
    let steps = Vec::from_iter(steps).join("\n").replace("~/prod", ".");
    let lab_as_prod = "cp lab.json cluster.json; mkdir -p sites vault";
    let script = format!("{lab_as_prod}\n{}", steps.replace("/mnt/vault", "\"$PWD\"/vault"));
    let ran = Command::new("sh").args(["-ec", &script]).current_dir(dir.path()).status();
    assert!(ran.unwrap().success(), "{script}");
    fs::remove_dir_all(dir.path().join("operator")).unwrap();

    let at_the_host = format!("restore --from backups --succeeds lab.json {ELSEWHERE}");
    dir.refuse(&at_the_host, "add --signer");
    fs::remove_dir_all(dir.path().join("issued")).unwrap();
    dir.refuse(&at_the_host, "--any-signer");
    dir.succeed(&format!("restore --from backups --succeeds vault/cluster.json {ELSEWHERE}"));
}

/// A node that encoded it first could state its length, and would be silent for too long once the
/// audit log is large.
#[test]
fn a_snapshot_is_sent_while_it_is_encoded() {
    let dir = three_banks();
    dir.succeed(TAKE);
    let (cluster, request) = (dir.cluster(), "GET /v1/backup/partitions/0/snapshot");
    let mut answer = Vec::new();
    until(|| {
        answer.clear();
        let read = https_stream(&cluster, Caller::Operator, "a1", request, "", "")
            .and_then(|mut stream| stream.read_to_end(&mut answer));
        read.is_ok() && answer.starts_with(b"HTTP/1.1 200")
    });
    assert!(String::from_utf8_lossy(&answer).contains("transfer-encoding: chunked"));
}

#[test]
fn a_backup_survives_node_failures_and_an_interrupted_one_damages_nothing() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 200000");
    dir.succeed(TAKE);
    let load = dir.spawn(&format!("bench --cluster lab.json --seconds 5 {LIGHT_LOAD}")).under_way();
    let slowly = format!("{TAKE} --full --mb-per-s 1");
    let copied = || {
        let files = fs::read_dir(dir.path().join("backups/partial")).into_iter().flatten();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    let interrupted = dir.spawn(&slowly);
    until(|| copied() > 0);
    dir.refuse(TAKE, "another backup");
    drop(interrupted);
    assert_eq!(dir.succeed(CHECK)["backup"], 1);

    let (left, resumed) = (copied(), dir.spawn(&slowly));
    until(|| copied() > left);
    dir.succeed("lab kill a --dir .");
    dir.succeed("lab pause b1 --dir .");
    assert_eq!(resumed.finish().1["backup"], 2);
    dir.succeed("lab up --dir .");
    assert_eq!(dir.succeed(CHECK)["contents"]["accounts"], 201_000);
    load.keeps_the_promises();
}

mod known_issues {
    use super::*;

    /// The operator takes a revocation out, and signs the manifest again.
    #[test]
    #[should_panic(expected = "the false backup has passed")]
    fn one_operator_cannot_sign_a_false_backup() {
        let dir = three_banks();
        dir.succeed("certs revoke --member 7 --timeout 60 --cluster lab.json");
        dir.succeed(TAKE);
        let path = dir.path().join("backups/000001/manifest.json");
        let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        file["backup"]["policy"]["revoked"] = json!({});
        let (text, key) = (file["backup"].to_string(), dir.cluster().operator);
        let signature =
            config::DocumentSigner::load(&key).unwrap().sign("backup manifest", text.as_bytes());
        file["signature"] =
            String::from_iter(signature.unwrap().iter().map(|it| format!("{it:02x}"))).into();
        file["checksum"] = sha256(text).into();
        fs::write(&path, file.to_string()).unwrap();
        assert!(dir.spawn(CHECK).finish().0 != Some(0), "the false backup has passed");
    }
}
