//! The data and the backups of earlier releases open whole. testing/frozen/README.md describes them.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use aws_lc_rs::digest::{SHA256, digest};
use config::Cluster;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, member, until};

const FROZEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/frozen");

/// Each release's archive of this kind.
fn every(kind: &str) -> impl Iterator<Item = TestDir> {
    let releases = fs::read_dir(FROZEN).unwrap().map(|release| release.unwrap().path());
    let archives = releases.map(|release| release.join(format!("{kind}.tar.xz")));
    let archives: Vec<_> = archives.filter(|archive| archive.exists()).collect();
    assert!(!archives.is_empty());
    archives.into_iter().map(thaw)
}

pub fn thaw(archive: impl AsRef<Path>) -> TestDir {
    let (dir, archive) = (TestDir::new(), Path::new(FROZEN).join(archive));
    let unpacked = Command::new("tar").arg("-xf").arg(archive).current_dir(dir.path()).status();
    assert!(unpacked.unwrap().success());
    dir.lab().move_to_free_ports().unwrap();
    dir
}

fn read_json<T: DeserializeOwned>(dir: &TestDir, file: &str) -> T {
    serde_json::from_slice(&fs::read(dir.path().join(file)).unwrap()).unwrap()
}

/// A later release may add fields to an answer, and reword its message. The tests themselves end the
/// eviction in the policy. Nothing else may change.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => then.iter().all(|(name, then)| {
            ["message", "evicted"].contains(&name.as_str())
                || now.get(name).is_some_and(|now| keeps(now, then))
        }),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        _ => now == then,
    }
}

/// Asks everything that the earlier release was asked, and has the replicas compared.
fn expect_the_frozen_answers(dir: &TestDir, node: &str, own_acts: &[&str]) {
    expect_the_frozen_answers_from(dir, "lab.json", node, own_acts);
}

fn expect_the_frozen_answers_from(dir: &TestDir, file: &str, node: &str, own_acts: &[&str]) {
    let cluster = Cluster::load(&dir.path().join(file)).unwrap();
    let mut answers: Vec<Value> = read_json(dir, "answers.json");
    if own_acts.iter().any(|act| ["restore", "recover", "promote"].contains(act)) {
        answers.iter_mut().for_each(leave_out_what_ends_with_its_ledger);
    }
    let (pages, others): (Vec<_>, Vec<_>) = answers.iter().partition(|it| feed_of(it).is_some());
    for feed in pages.chunk_by(|one, next| feed_of(one) == feed_of(next)) {
        (0..feed.len()).for_each(|first| expect_the_rest_of_a_feed(&cluster, node, &feed[first..]));
    }
    for then in others {
        let method = if then["body"].is_null() { "GET" } else { "POST" };
        let request = format!("{method} {}", then["path"].as_str().unwrap());
        let (status, mut now) =
            https(&cluster, Caller::Operator, node, &request, &then["body"]).unwrap();
        if then["path"] == "/v1/audit" {
            leave_out_the_tests_own_acts(&mut now, &then["answer"], own_acts);
        }
        assert!(then["status"] == status && keeps(&now, &then["answer"]), "{now:#}\nwas {then:#}");
    }
    let read = |number| {
        let request = format!("GET /v1/members/{number}/feed");
        https(&cluster, member(number), node, &request, &Value::Null).unwrap()
    };
    assert_eq!(read(1).0, 200);
    assert_eq!(read(3).1["reason"], "certificate_revoked");
    dir.succeed(&format!("verify --cluster {file}"));
}

/// A new ledger has no standby and no backup yet, and stamps the two-person rule anew.
fn leave_out_what_ends_with_its_ledger(frozen: &mut Value) {
    let answer = frozen["answer"].as_object_mut().unwrap();
    answer
        .retain(|name, _| !["standby", "saved_at_standby", "last_backup"].contains(&name.as_str()));
    if let Some(rule) = answer.get_mut("two_person") {
        *rule = json!({ "is_on": rule["is_on"] });
    }
}

/// The audit log goes on with the switch to this release's rules, and then with what these tests do to the ledger.
fn leave_out_the_tests_own_acts(now: &mut Value, then: &Value, own_acts: &[&str]) {
    let frozen = then["entries"].as_array().unwrap();
    let added = now["entries"].as_array_mut().unwrap().split_off(frozen.len());
    // A ledger of rules 9 or later, which alone have caps, switches only when an operator says so.
    let switches = !frozen.iter().any(|entry| entry["action"] == "set_cap");
    if switches && frozen.len() < service::AUDIT_PAGE_MAX as usize {
        let switch = added.first().expect("the switch is missing");
        assert_eq!([&switch["action"], &switch["operator"]], ["upgrade", "meridian"], "{added:?}");
    }
    let had_rules_4 = frozen.last().is_some_and(|entry| entry["recorded_at"].is_string());
    for (place, entry) in added.iter().enumerate().skip(switches.into()) {
        let is_repeat = added[..place].iter().any(|earlier| earlier["what"] == entry["what"]);
        let is_own = own_acts.contains(&entry["action"].as_str().unwrap());
        // What earlier rules could not record is recorded now, if the policy or the cluster file shows it.
        let is_late = !had_rules_4 && entry["asked_at"].as_str() < added[0]["asked_at"].as_str();
        assert!((is_own || is_late) && !is_repeat, "{added:?}");
    }
    if let Some(last) = added.last() {
        assert_eq!(now["next"], last["number"]);
        now["next"] = then["next"].clone();
    }
}

/// A backup cannot have the note of its own end. It has that of its beginning only if that came before its cut.
fn leave_out_the_notes_of_the_last_backup(dir: &TestDir) {
    let mut answers: Vec<Value> = read_json(dir, "answers.json");
    let audit = &mut answers.iter_mut().find(|it| it["path"] == "/v1/audit").unwrap()["answer"];
    let entries = audit["entries"].as_array_mut().unwrap();
    entries.pop_if(|last| last["action"] == "finish_backup");
    let now =
        https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/audit", &Value::Null).unwrap().1;
    let has_beginning = now["entries"][entries.len() - 1]["action"] == "backup";
    entries.pop_if(|last| last["action"] == "backup" && !has_beginning);
    audit["next"] = entries.last().unwrap()["number"].clone();
    fs::write(dir.path().join("answers.json"), json!(answers).to_string()).unwrap();
}

fn feed_of(frozen: &Value) -> Option<&str> {
    Some(frozen["path"].as_str()?.split_once('?')?.0).filter(|path| path.ends_with("/feed"))
}

/// A page may interleave the partitions in any way. So the first page's cursor must lead to the same
/// postings, in the same order for each account, and to the same cut-off.
fn expect_the_rest_of_a_feed(cluster: &Cluster, node: &str, frozen: &[&Value]) {
    let get = |path: &str| {
        https(cluster, Caller::Operator, node, &format!("GET {path}"), &Value::Null).unwrap().1
    };
    let mut pages = vec![get(frozen[0]["path"].as_str().unwrap())];
    while let Some(last) = pages.last().filter(|page| page["postings"] != json!([])) {
        let next = last["next"].as_str().unwrap_or_else(|| panic!("{last}"));
        pages.push(get(&format!("{}?after={next}", feed_of(frozen[0]).unwrap())));
    }
    let summary = |pages: Vec<&Value>| {
        let mut postings: Vec<_> =
            pages.iter().flat_map(|page| page["postings"].as_array().unwrap()).collect();
        postings.sort_by_key(|posting| posting["account"].as_str());
        json!({ "postings": postings, "complete_through": pages.last().unwrap()["complete_through"] })
    };
    let now = summary(pages.iter().collect());
    let then = summary(frozen.iter().map(|it| &it["answer"]).collect());
    assert!(keeps(&now, &then), "{now:#}\nwas {then:#}");
}

fn expect_a_new_transfer_to_settle(dir: &TestDir, node: &str) {
    let debit = u64::MAX.to_string();
    let body = json!({ "id": uuid::Uuid::new_v4(), "debit": debit, "credit": "1", "amount": "1" });
    let answer = https(&dir.cluster(), Caller::Operator, node, "POST /v1/transfers", &body);
    assert_eq!(answer.unwrap().1["outcome"], "settled");
}

/// The checksum of every file below `path`.
fn contents(path: &Path) -> Vec<(PathBuf, u32)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.to_owned(), crc32fast::hash(&fs::read(path).unwrap()))];
    };
    let mut files: Vec<_> = entries.flat_map(|entry| contents(&entry.unwrap().path())).collect();
    files.sort();
    files
}

#[test]
fn a_log_without_a_checkpoint_is_replayed_alike_even_onto_an_empty_disk() {
    for dir in every("young") {
        dir.succeed("lab wipe b2 --dir .");
        dir.succeed("lab up --dir .");
        expect_the_frozen_answers(&dir, "b2", &[]);
        expect_a_new_transfer_to_settle(&dir, "b2");
    }
}

#[test]
fn a_ledger_with_a_restore_a_recovery_and_a_grant_behind_it_opens_whole() {
    for dir in every("seasoned") {
        dir.lab().migrate().unwrap();
        dir.succeed("lab start all --dir .");
        until(|| TcpStream::connect(&dir.cluster().node("a1").unwrap().api).is_ok());
        let read =
            https(&dir.cluster(), Caller::Operator, "a1", "GET /v1/accounts/1", &Value::Null);
        assert_eq!(read.unwrap().0, 200);
        let status = dir.succeed("status --cluster lab.json");
        assert_eq!([&status["grant"], &status["evicted"]], ["a", "b"]);
        dir.succeed("evict b --undo --cluster lab.json");
        dir.succeed("lab up --dir .");
        expect_the_frozen_answers(&dir, "b1", &["end_eviction"]);
        expect_a_new_transfer_to_settle(&dir, "b1");
    }
}

/// The evicted site has every entry, so the recovery loses nothing, although it cannot know that.
#[test]
fn a_site_can_be_recovered_from_data_on_which_this_release_has_never_run() {
    for dir in every("seasoned") {
        dir.lab().migrate().unwrap();
        for name in ["b1", "b2", "b3"] {
            let data = dir.cluster().node(name).unwrap().data.clone();
            assert_eq!(store::offline::read_fallbacks(&data).unwrap().len(), 1);
        }
        dir.succeed("recover --lost a --yes --accept-loss any --cluster lab.json");
        dir.succeed("lab wipe a --dir .");
        dir.succeed("lab start a --dir .");
        dir.succeed("evict b --undo --cluster lab.json");
        dir.succeed("lab up --dir .");
        expect_the_frozen_answers(&dir, "a1", &["recover", "confirm_all_blocks", "end_eviction"]);
    }
}

#[test]
fn what_only_the_witness_has_is_recovered_and_stays_settled_and_sealed() {
    for dir in every("witnessed") {
        dir.succeed("lab wipe a --dir .");
        dir.lab().migrate().unwrap();
        // The witness has stopped since the loss, so the command warns. It must still keep every answer.
        let report =
            dir.succeed("recover --lost a --yes --accept-loss --timeout 60 --cluster lab.json");
        assert!(report["verdict"].to_string().contains("site a held the grant"), "{report}");
        dir.succeed("lab up --dir .");
        expect_the_frozen_answers(&dir, "a1", &["recover", "confirm_all_blocks", "revoke"]);

        for (words, then) in read_json::<BTreeMap<String, Value>>(&dir, "commands.json") {
            let now = dir.succeed(&format!("{words} --cluster lab.json"));
            assert!(keeps(&now, &then), "{words}: {now:#}\nwas {then:#}");
        }
    }
}

#[test]
fn a_standby_is_promoted_with_every_answer() {
    const FAR: &str = "standby/lab.json";
    for dir in every("standby") {
        dir.lab().standby().unwrap().move_to_free_ports().unwrap();
        // The promotion calls the old ledger, to see that it is stopped.
        let mut far: Value = read_json(&dir, FAR);
        for node in far["follows"]["ledger"]["nodes"].as_array_mut().unwrap() {
            let moved = dir.cluster().node(node["name"].as_str().unwrap()).unwrap().clone();
            (node["api"], node["peer"]) = (moved.api.into(), moved.peer.into());
        }
        fs::write(dir.path().join(FAR), far.to_string()).unwrap();

        dir.succeed(&format!("standby promote --stopped a,b --yes --cluster {FAR}"));
        expect_the_frozen_answers_from(&dir, FAR, "b1", &["promote", "revoke"]);
    }
}

#[test]
fn a_backup_is_restored_whole_and_its_directory_takes_the_next() {
    for dir in every("backups") {
        let is_signed = !dir.succeed("backup list backups")[0]["signer"].is_null();
        let restore = "lab restore --from backups --dir .";
        if is_signed {
            dir.succeed(restore);
        } else {
            let (status, report) = dir.spawn(restore).finish();
            assert!(status == Some(1) && report["defect"].to_string().contains("--any-signer"));
            dir.succeed(&format!("{restore} --any-signer"));
        }
        leave_out_the_notes_of_the_last_backup(&dir);
        expect_the_frozen_answers(&dir, "a1", &["restore", "confirm_all_blocks", "revoke"]);
        expect_a_new_transfer_to_settle(&dir, "a1");
        let taken = dir.succeed("backup take --to backups --cluster lab.json");
        assert_eq!(taken["builds_on"], if is_signed { json!([1, 2]) } else { json!([]) });
        dir.succeed("backup check backups --cluster lab.json");
    }
}

/// The archive has only each object's digest. The same digest shows that the objects which the test
/// makes from the backup are the very ones that the earlier release uploaded.
#[test]
fn history_that_has_left_the_disks_is_read_from_the_earlier_releases_objects() {
    for dir in every("offloaded") {
        let digests: BTreeMap<String, String> = read_json(&dir, "objects.json");
        assert!(!digests.is_empty());
        for (name, frozen) in digests {
            dir.succeed(&format!("backup upload backups --object {name} --cluster lab.json"));
            let object = fs::read(dir.path().join("object-stores/a.objects").join(name)).unwrap();
            let digest = digest(&SHA256, &object);
            let hex: String = digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
            assert_eq!(hex, frozen);
        }
        assert!(dir.path().join("nodes/b1/data/archive/0/watermark").exists());
        dir.succeed("lab up --dir .");
        expect_the_frozen_answers(&dir, "b1", &[]);
        expect_a_new_transfer_to_settle(&dir, "b1");
    }
}

#[test]
fn nothing_but_migrate_changes_earlier_data_and_it_may_be_repeated() {
    let dir = thaw("d1827beb/young.tar.xz");
    let before = contents(&dir.path().join("nodes"));
    for words in ["node --name a1", "witness", "recover --lost b3 --yes"] {
        dir.refuse(&format!("{words} --cluster lab.json"), "`meridian migrate");
    }
    dir.refuse("verify --data nodes/a1/data", "`meridian migrate");
    dir.refuse("migrate --name a2 --data nodes/a1/data --cluster lab.json", "belongs to node a1");
    dir.refuse("migrate --name a1 --data elsewhere --cluster lab.json", "does not exist");
    assert_eq!(contents(&dir.path().join("nodes")), before);

    let migrate = || dir.succeed("migrate --name a1 --cluster lab.json")["migrated"].take();
    assert_eq!([migrate(), migrate()], [true, false]);
    dir.succeed("lab start a1 --dir .");
}

#[test]
fn an_intact_policy_that_does_not_parse_stops_the_node_and_is_kept() {
    let dir = thaw("d1827beb/young.tar.xz");
    dir.lab().migrate().unwrap();
    let (file, json) = (dir.path().join("nodes/a1/data/policy"), r#"{"revoked": 7}"#);
    let policy = format!("{:08x}\n{json}", crc32fast::hash(json.as_bytes()));
    fs::write(&file, &policy).unwrap();
    dir.refuse("node --name a1 --cluster lab.json", "another release's");
    assert_eq!(fs::read_to_string(file).unwrap(), policy);
}

/// The earlier release's `recover` was interrupted when it had sealed only the witness.
#[test]
fn a_recovery_can_be_finished_although_the_survivors_that_it_had_not_sealed_were_migrated() {
    let dir = thaw("d1827beb/young.tar.xz");
    let file = dir.path().join("nodes/witness/data/identity");
    let identity = fs::read_to_string(&file).unwrap();
    let sealed = format!("{}\nsealed", identity.split_once("\nchecksum").unwrap().0);
    let checksum = crc32fast::hash(sealed.as_bytes());
    fs::write(file, format!("{sealed}\nchecksum {checksum:08x}\n")).unwrap();

    for name in ["a1", "a2", "a3", "witness"] {
        dir.spawn(&format!("migrate --name {name} --cluster lab.json")).finish();
    }
    dir.succeed("recover --lost b --yes --accept-loss any --cluster lab.json");
}
