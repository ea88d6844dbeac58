//! Tests replacing, adding and removing machines, and that the cluster still works afterwards.

use std::fs;

use client::{Client, Options};
use config::{Cluster, Site};
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{Room, https, member, until};

fn ask(room: &Room, words: &str) -> Value {
    room.succeed(&format!("{words} --cluster lab.json"))
}

fn held_by(room: &Room, name: &str) -> Vec<u64> {
    let list = ask(room, "machines list");
    let machine =
        list["machines"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    serde_json::from_value(machine["partitions"].clone()).unwrap()
}

fn folders(room: &Room, name: &str, kind: &str) -> Vec<u64> {
    let entries =
        fs::read_dir(room.folder().join(format!("nodes/{name}/data/{kind}"))).into_iter().flatten();
    let mut numbers: Vec<_> =
        entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

fn copy_of_the_file(room: &Room, name: &str) {
    Cluster { file: room.folder().join(name), ..room.cluster() }.save().unwrap();
}

#[track_caller]
fn is_refused(room: &Room, words: &str, why: &str) {
    let (status, report) = room.spawn(words).finish();
    assert!(
        status == Some(1) && report["refused"].as_str().unwrap().contains(why),
        "{words}: {report}"
    );
}

#[test]
fn a_replacement_knows_the_outcomes_the_cursors_and_the_policy() {
    let room = Room::with_lab();
    let owner = ask(&room, "balance 1")["member"].as_u64().unwrap();
    let cursor = ask(&room, &format!("feed {owner}"))["next"].as_str().unwrap().to_owned();
    let id = ask(&room, "transfer --debit 1 --credit 2 --amount 5")["id"].clone();
    ask(&room, "limits set 7 --transfers 123");

    room.succeed("lab replace a1 --dir .");
    room.succeed("lab up --dir .");
    let at_a1 = |caller, request: &str, body| {
        https(&room.cluster(), caller, "a1", request, &body).unwrap().1
    };
    let again = json!({ "id": id, "debit": "1", "credit": "2", "amount": "5" });
    assert_eq!(at_a1(member(owner), "POST /v1/transfers", again)["replayed"], true);
    let page = format!("GET /v1/members/{owner}/feed?after={cursor}");
    until(|| at_a1(member(owner), &page, Value::Null)["postings"][0]["transfer"] == id);
    let policy = at_a1(Caller::Operator, "GET /v1/policy", Value::Null);
    assert_eq!(policy["limits"]["7"]["limit"]["transfers_per_s"], 123);
    assert_eq!(policy["revoked"].as_object().unwrap().len(), 1, "the old a1's certificate");
    ask(&room, "verify");
}

#[test]
fn p7_the_old_disk_is_refused_even_with_the_new_files() {
    let room = Room::with_lab();
    room.succeed("lab replace b2 --dir .");
    room.succeed("lab kill b2 --dir .");
    room.refuse(
        "node --cluster lab.json --name b2 --data replaced/b2/data",
        "belongs to node b2 of",
    );
    room.refuse(
        "node --cluster replaced/b2/lab.json --name b2 --data emptied",
        "has been replaced",
    );
}

#[test]
fn old_cluster_files_and_running_clients_learn_the_new_address() {
    let room = Room::with_lab();
    copy_of_the_file(&room, "old.json");
    let options = Options { site: Some(Site::A), ..Options::default() };
    let client = Client::new(&room.cluster(), Caller::Operator, options).unwrap();
    room.succeed("lab replace a2 --dir .");
    let address = room.cluster().node("a2").unwrap().api.clone();
    assert!(!client.addresses().contains(&address));

    is_refused(
        &room,
        "machines replace a2 --at 127.9.9.9 --cluster old.json",
        "has been replaced since",
    );
    room.succeed("machines refresh --member 7 --cluster old.json");
    assert_eq!(
        Cluster::load(&room.folder().join("old.json")).unwrap().node("a2").unwrap().api,
        address
    );

    room.succeed("lab up --dir .");
    room.succeed("lab kill a --dir .");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    until(|| {
        runtime.block_on(client.balance(1.try_into().unwrap())).is_ok()
            && client.addresses().contains(&address)
    });
}

#[test]
fn a_change_that_would_do_harm_is_refused_and_leaves_no_trace() {
    let room = Room::with_lab();
    let before = fs::read(room.folder().join("lab.json")).unwrap();
    is_refused(&room, "machines remove a1 --cluster lab.json", "fewer than 3");
    is_refused(&room, "machines remove witness --cluster lab.json", "one witness");
    is_refused(&room, "machines replace b1 --at 127.9.9.9 --cluster lab.json", "still answers");
    is_refused(
        &room,
        "machines add b1 --site b --at 127.9.9.9 --cluster lab.json",
        "already a machine",
    );
    let taken = room.cluster().node("a1").unwrap().api.clone();
    room.refuse(&format!("machines add a4 --site a --at {taken} --cluster lab.json"), "used twice");
    let operator = Caller::Operator;
    for (caller, peer, status) in
        [(operator, &*taken, 409), (member(7), &*taken, 403), (operator, "127.9.9.9:1", 400)]
    {
        let addition = json!({ "action": "add", "name": "a4", "site": "a", "api": "127.9.9.9:1", "peer": peer });
        assert_eq!(
            https(&room.cluster(), caller, "b1", "POST /v1/machines", &addition).unwrap().0,
            status
        );
    }
    let removal = json!({ "action": "remove", "name": "a1", "since": 0 });
    assert_eq!(
        https(&room.cluster(), member(7), "a1", "POST /v1/machines", &removal).unwrap().0,
        403
    );
    assert_eq!(ask(&room, "status")["topology_version"], 0);
    assert_eq!(fs::read(room.folder().join("lab.json")).unwrap(), before);
}

#[test]
fn partitions_spread_over_a_new_machine_and_leave_nothing_behind() {
    let room = Room::with_lab();
    let balance = ask(&room, "balance 3");
    room.succeed("lab add a4 --dir .");
    room.succeed("lab up --dir .");
    for name in ["a1", "a2", "a3", "a4"] {
        let held = held_by(&room, name);
        assert!((4..=5).contains(&held.len()), "{name} holds {held:?}");
        until(|| {
            folders(&room, name, "archive") == held && folders(&room, name, "discarded").is_empty()
        });
    }

    // The new topology must survive a restart, and a2 can be removed although it is dead.
    room.succeed("lab kill all --dir .");
    room.succeed("lab up --dir .");
    room.succeed("lab kill a2 --dir .");
    room.succeed("lab remove a2 --dir .");
    room.succeed("lab up --dir .");
    assert_eq!(held_by(&room, "a4").len(), 6);
    ask(&room, "verify");
    room.succeed("lab kill b --dir .");
    assert_eq!(ask(&room, "balance 3 --timeout 60"), balance);
}
