//! Tests a lab whose oldest records have left the disks for its two object stores.

use std::fs::DirEntry;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use config::Site;
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https, https_once, until};
use crate::monitoring::{await_failed, get};

const NODES: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "b3"];

fn transfer(number: u8) -> Value {
    let id = format!("00000000-0000-0000-0000-{number:012}");
    json!({ "id": id, "debit": number.to_string(), "credit": "9", "amount": "5" })
}

fn pay(dir: &TestDir, number: u8) -> Value {
    https(&dir.cluster(), Caller::Operator, "b2", "POST /v1/transfers", &transfer(number))
        .unwrap()
        .1
}

/// A retry, a lookup and a statement of the first transfer.
pub fn old_answers(dir: &TestDir) -> [Value; 3] {
    let get = |path: &str| {
        let request = format!("GET /v1/{path}");
        let (status, body) =
            https(&dir.cluster(), Caller::Operator, "a2", &request, &Value::Null).unwrap();
        assert_eq!(status, 200, "{body}");
        body
    };
    let lookup = format!("transfers/{}", transfer(1)["id"].as_str().unwrap());
    [pay(dir, 1), get(&lookup), get("accounts/1/statement")]
}

/// The lowest number of a segment for which the node has a file. A new archive has none.
pub fn first_segment(dir: &TestDir, node: &str) -> Option<u64> {
    let files = dir.cluster().node(node).unwrap().data.join("archive/0").read_dir().ok()?;
    files.flatten().filter_map(|it| it.path().file_stem()?.to_str()?.parse().ok()).min()
}

fn has_first_segment_left(dir: &TestDir) -> bool {
    NODES.iter().all(|node| first_segment(dir, node) > Some(0))
}

/// Puts the lab under load until its first segment has left every disk.
fn await_offloading(dir: &TestDir) {
    let has_left = || has_first_segment_left(dir);
    for _ in (0..30).take_while(|_| !has_left()) {
        dir.spawn("bench --rate 40000 --batch 200 --seconds 4 --accounts 1000 --cluster lab.json")
            .finish();
    }
    until(has_left);
}

/// Makes the first transfer, and sees that it leaves every disk. Returns its [`old_answers`].
pub fn fill_a_segment(dir: &TestDir) -> [Value; 3] {
    assert_eq!(pay(dir, 1)["outcome"], "settled");
    let answers = old_answers(dir);
    await_offloading(dir);
    answers
}

#[test]
fn old_records_give_the_same_answers_from_object_storage_whatever_happens_to_one_store() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --partitions 1 --keep-local 1MB");
    assert_eq!(pay(&dir, 1)["outcome"], "settled");
    let answers = old_answers(&dir);
    dir.spawn("bench --cluster lab.json --rate 40000 --batch 200 --seconds 22 --accounts 1000")
        .keeps_the_promises();
    until(|| has_first_segment_left(&dir));
    assert_eq!(old_answers(&dir), answers);

    // A new standby gets those records through the nodes, and `up` waits until it has checked them all.
    // They are enough for an image, from which it restarts.
    dir.succeed("lab up --dir . --standby");
    let images = dir.path().join("standby/nodes/a1/data/standby/images");
    let is_image = |entry: std::io::Result<DirEntry>| entry.unwrap().file_name() != "draft";
    until(|| images.read_dir().is_ok_and(|mut entries| entries.any(is_image)));
    dir.succeed("lab kill standby --dir .");
    dir.succeed("lab up --dir .");
    dir.succeed("standby status --cluster standby/lab.json");
    dir.succeed("standby remove --cluster lab.json");
    dir.succeed("lab wipe standby --dir .");

    dir.succeed("lab wipe-store a --dir .");
    let name = format!("v1/{}/000/000000000/000000000000", dir.cluster().id);
    until(|| dir.lab().store_folder(Site::A).join(&name).exists());

    dir.succeed("lab stop-store all --dir .");
    dir.succeed("lab kill all --dir .");
    dir.succeed("lab start all --dir .");
    until(|| dir.spawn("status --cluster lab.json").finish().1["mode"] == "normal");
    assert_eq!(pay(&dir, 2)["outcome"], "settled");
    let retry = transfer(1).to_string();
    let answer = https_once(&dir.cluster(), Caller::Operator, "a1", "POST /v1/transfers", &retry);
    assert_eq!(answer.unwrap().0, 503);
    until(|| dir.succeed("status --cluster lab.json").to_string().contains("is it mounted?"));
    dir.succeed("lab start-store a --dir .");
    assert_eq!(old_answers(&dir), answers);

    dir.succeed("lab start-store b --dir .");
    dir.succeed("lab slow-store a --delay-ms 30 --dir .");
    for who in ["each-site", "all", "none"] {
        let verdict =
            dir.succeed(&format!("verify --old-records {who} --mb-per-s 500 --cluster lab.json"));
        assert_eq!(verdict["skipped_old_records"], who == "none");
    }
    dir.succeed("backup take --to backups --mb-per-s 500 --cluster lab.json");
    dir.succeed("lab kill a3 --dir .");
    dir.succeed("verify --data nodes/a3/data --cluster lab.json");

    let name = format!("v1/{}/000/000000000/000000000001", dir.cluster().id);
    let object = || std::fs::read(dir.lab().store_folder(Site::B).join(&name)).unwrap();
    let original = object();
    dir.succeed("lab wipe-store all --dir .");
    until(|| {
        let status = dir.succeed("status --cluster lab.json");
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.any(|it| it["history"]["objects"]["lost"].as_u64() > Some(0))
    });
    dir.succeed(&format!("backup upload backups --object {name} --cluster lab.json"));
    assert!(object() == original);
    let later = format!("{}9", &name[..name.len() - 1]);
    dir.refuse(
        &format!("backup upload backups --object {later} --cluster lab.json"),
        "a later one",
    );

    // This host's file and backups may be those of a ledger that has been replaced.
    let successor = config::new_ledger_id(Some(dir.cluster().id)).to_string();
    let of_successor = name.replace(&dir.cluster().id.to_string(), &successor);
    dir.refuse(
        &format!("backup upload backups --object {of_successor} --cluster lab.json"),
        "this is a backup of ledger",
    );

    dir.succeed("lab restore --from backups --dir .");
    assert!(NODES.iter().all(|node| first_segment(&dir, node) != Some(0)));
    assert_eq!(old_answers(&dir), answers);
}

#[test]
fn a_verification_that_reads_no_object_does_not_end_the_alert_for_a_damaged_one() {
    let dir = TestDir::new();
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json")).finish().0;
    dir.succeed("lab up --dir . --sample 10 --partitions 1 --keep-local 1MB");
    await_offloading(&dir);
    let name = format!("v1/{}/000/000000000/000000000000", dir.cluster().id);
    for site in [Site::A, Site::B] {
        let path = dir.lab().store_folder(site).join(&name);
        until(|| path.exists());
        let object = std::fs::File::options().write(true).open(path).unwrap();
        object.write_all_at(b"damaged", 100_000).unwrap();
    }
    assert_eq!(run("verify --wait 60 --mb-per-s 500"), Some(1));
    await_failed(&dir, "verify", 1);

    let metric = |metrics: &str, name: &str| {
        let name = format!("meridian_{name}{{duty=\"verify\"}} ");
        metrics.lines().find_map(|line| Some(line.strip_prefix(&name)?.to_owned()))
    };
    let failed_at = metric(&get(&dir, "b2", "/metrics").1, "last_duty_seconds");
    // The next verdict must fall into a later second.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(run("verify --wait 60 --mb-per-s 500 --old-records none"), Some(0));
    until(|| {
        let metrics = get(&dir, "b2", "/metrics").1;
        assert_eq!(metric(&metrics, "duty_failed").as_deref(), Some("1"), "the alert has ended");
        metric(&metrics, "last_duty_seconds") != failed_at
    });
}
