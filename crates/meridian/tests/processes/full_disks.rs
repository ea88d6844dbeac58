//! Tests the reserve of disk. The lab only tells the nodes that their disks are full.

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{TestDir, https_once, until};

const NODES: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "b3"];

fn pay(dir: &TestDir, node: &str, id: u8) -> Value {
    let id = format!("00000000-0000-0000-0000-{id:012}");
    let order = json!({ "id": id, "debit": "1", "credit": "2", "amount": "5" }).to_string();
    let answer = https_once(&dir.cluster(), Caller::Operator, node, "POST /v1/transfers", &order);
    serde_json::from_str(&answer.unwrap().1).unwrap()
}

fn status_at(dir: &TestDir, node: &str) -> Value {
    let answer = https_once(&dir.cluster(), Caller::Operator, node, "GET /v1/status", "");
    serde_json::from_str(&answer.unwrap().1).unwrap()
}

#[test]
fn full_disks_stop_only_new_transfers_and_only_until_they_are_freed() {
    let dir = TestDir::with_lab();
    dir.succeed("lab fill-disk a1 --leave-mb 200 --dir .");
    until(|| {
        let space = &status_at(&dir, "b1")["nodes"][0]["disk_space"];
        space["free_bytes"].as_u64() < space["reserve_bytes"].as_u64()
    });
    until(|| pay(&dir, "a1", 1)["outcome"] == "settled");

    dir.succeed("lab fill-disk all --leave-mb 200 --dir .");
    for node in NODES {
        until(|| status_at(&dir, node)["out_of_space"] == true);
        until(|| pay(&dir, node, 1)["replayed"] == true);
        until(|| pay(&dir, node, 2)["reason"] == "disk_full");
    }
    dir.succeed("balance 2 --cluster lab.json");
    dir.succeed("backup take --to backups --cluster lab.json");
    let awaited = &dir.succeed("status --cluster lab.json")["waiting_for"][0];
    assert!(awaited.as_str().unwrap().starts_with("free space on the disks of"), "{awaited}");

    dir.succeed("lab repair --dir .");
    until(|| pay(&dir, "b2", 2)["outcome"] == "settled");
    assert_eq!(dir.lab().running().unwrap().len(), 7);
}

/// The cut-offs leave the limits' notes no ration, so those wait for hours.
#[test]
fn with_full_disks_the_notes_of_limits_hold_up_no_backup_and_no_suspension() {
    let dir = TestDir::with_lab();
    dir.succeed("lab fill-disk all --leave-mb 200 --dir .");
    let post = |node, request, body: Value| {
        https_once(&dir.cluster(), Caller::Operator, node, request, &body.to_string()).unwrap()
    };
    for node in NODES {
        until(|| post(node, "POST /v1/cutoffs", json!({})).1.contains("disk_full"));
    }
    let limits = serde_json::Map::from_iter((1..=1_000).map(|it: u32| (it.to_string(), json!({}))));
    for _ in 0..20 {
        until(|| post("a1", "POST /v1/policy", json!({ "limits": limits })).0 == 200);
    }
    until(|| post("a1", "POST /v1/backup/cuts", json!({ "tag": "1" })).0 == 200);
    dir.succeed("members suspend 1 --timeout 60 --cluster lab.json");
    dir.succeed("members stop-debits 1 --timeout 60 --cluster lab.json");
    dir.succeed("members list --timeout 60 --cluster lab.json");
    let saved = std::fs::read_to_string(dir.cluster().nodes[0].data.join("policy")).unwrap();
    assert!(saved.matches("set_rate_limit").count() > 1_000, "they have used the blocks' ration");
}

#[test]
fn the_status_shows_that_the_witnesss_disk_is_full() {
    let dir = TestDir::with_lab();
    dir.succeed("lab fill-disk all --leave-mb 200 --dir .");
    let is_shown_full = |name: &str| {
        let status = status_at(&dir, "b1");
        let node = status["nodes"].as_array().unwrap().iter().find(|it| it["name"] == name);
        let space = &node.unwrap()["disk_space"];
        space["free_bytes"].as_u64() < space["reserve_bytes"].as_u64()
    };
    until(|| NODES.into_iter().chain(["witness"]).all(is_shown_full));
}
