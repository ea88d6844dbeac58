//! The cases in which the cluster must wait, and an operator who declares nodes lost.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::{io, thread};

use client::{BackupLine, Endpoint};
use cluster::{Cluster, Site};
use ledger::{PartitionId, Transfer, TransferId};
use serde_json::{Value, json};
use service::{Call, Caller, Reply, RetryReason};

use crate::harness::{PATIENCE, Room, https, until};

fn lab(room: &Room, actions: &[&str]) {
    for action in actions {
        room.succeed(&format!("lab {action} --dir ."));
    }
}

fn transfer(id: u128) -> Transfer {
    let [debit, credit] = [1, 2].map(|number| number.try_into().unwrap());
    Transfer::new(TransferId(id), debit, credit, 100.try_into().unwrap()).unwrap()
}

/// Settles `transfer(id)`, and says whether it had been settled before.
fn was_settled(room: &Room, id: u128) -> bool {
    let before = balances(room);
    let id = api::text::of_id(TransferId(id));
    room.succeed(&format!(
        "transfer --cluster lab.json --timeout 60 --debit 1 --credit 2 --amount 100 --id {id}"
    ));
    balances(room) == before
}

fn balances(room: &Room) -> [i64; 2] {
    [1, 2].map(|account| {
        let account = room.succeed(&format!("balance {account} --cluster lab.json --timeout 60"));
        account["balance"].as_str().unwrap().parse().unwrap()
    })
}

fn ask(room: &Room, node: &str, call: Call) -> Option<Reply> {
    let cluster = room.cluster();
    let endpoint = Endpoint::new(&cluster, cluster.node(node).unwrap(), Caller::Operator).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(endpoint.ask(call, PATIENCE)).ok()
}

/// Runs the command, and answers its question with nothing.
fn rehearse(room: &Room, lost: &str) -> Value {
    let (status, report) = room.spawn(&format!("declare-lost {lost} --cluster lab.json")).finish();
    assert_eq!(status, Some(1), "{report}");
    report
}

/// Waits until the survivors are in contact with each other and have missed the lost, as an operator would.
fn declare(room: &Room, lost: &str) -> Value {
    until(|| rehearse(room, lost)["reason"] == "not_confirmed");
    let status = room.succeed("status --cluster lab.json");
    assert_eq!((&status["mode"], &status["declared_lost"]), (&json!("unavailable"), &json!([])));
    room.succeed(&format!("declare-lost {lost} --cluster lab.json --yes --timeout 60"))
}

/// From now on, whoever calls at `door` reaches `address`.
fn open(door: TcpListener, address: String) {
    let pour = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || drop((io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))));
    };
    thread::spawn(move || {
        for (caller, node) in door.incoming().map_while(|it| it.ok().zip(TcpStream::connect(&address).ok())) {
            pour(caller.try_clone().unwrap(), node.try_clone().unwrap());
            pour(node, caller);
        }
    });
}

#[test]
fn a_voter_that_stays_down_after_a_power_loss_is_declared_lost_and_nothing_else_is() {
    let room = Room::with_lab();
    assert!(!was_settled(&room, 1));
    let before = balances(&room);
    lab(&room, &["kill all", "start a2", "start a3", "start b", "start witness"]);
    until(|| rehearse(&room, "a1")["reason"] == "not_confirmed");
    assert!(rehearse(&room, "a")["message"].as_str().unwrap().contains("a2 still answers"));
    room.refuse("declare-lost c1 --cluster lab.json --yes", "no node named");

    assert_eq!(declare(&room, "a1")["declared_lost"], json!(["a1"]));
    assert_eq!(balances(&room), before);
    assert!(was_settled(&room, 1));
    assert!(!was_settled(&room, 2));

    // Neither the command nor its confirmation, sent again, makes a second declaration.
    assert_eq!(room.succeed("declare-lost a1 --cluster lab.json --yes")["stakes"], Value::Null);
    let stale = json!({ "nodes": ["a1"], "confirmed_epoch": 0 });
    assert_eq!(https(&room.cluster(), Caller::Operator, "b1", "POST /v1/losses", &stale).unwrap().0, 409);
}

#[test]
fn a_declaration_succeeds_although_its_machine_is_removed_before_the_command_looks_again() {
    let room = Room::with_lab();
    lab(&room, &["kill all", "start a2", "start a3", "start b", "start witness"]);
    until(|| rehearse(&room, "a1")["reason"] == "not_confirmed");

    // This operator reaches the witness, and no other node until the door to b1 opens.
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut afar = Cluster { file: room.folder().join("afar.json"), ..room.cluster() };
    for (port, node) in (1..).zip(afar.nodes.iter_mut().filter(|node| node.site != Site::Witness)) {
        let is_b1 = node.name == "b1";
        node.api = if is_b1 { door.local_addr().unwrap().to_string() } else { format!("127.0.0.1:{port}") };
    }
    afar.save().unwrap();
    let words = "declare-lost a1 --cluster afar.json --yes --timeout 60";
    let command = room.spawn(words);
    until(|| room.succeed("status --cluster lab.json")["declared_lost"] == json!(["a1"]));
    lab(&room, &["add a4", "remove a1"]);
    open(door, room.cluster().node("b1").unwrap().api.clone());

    let (status, report) = command.finish();
    assert_eq!((status, &report["declared_lost"]), (Some(0), &json!(["a1"])), "{report}");
    assert_eq!(room.succeed(words)["stakes"], Value::Null, "sent again, it finds nothing to do");
}

#[test]
fn a_statements_cursor_is_lost_to_an_override_and_to_a_later_restore() {
    let room = Room::with_lab();
    assert!(!was_settled(&room, 1) && !was_settled(&room, 2));
    let page = |cursor: &str| {
        let request = format!("GET /v1/accounts/1/statement?limit=1&cursor={cursor}");
        https(&room.cluster(), Caller::Operator, "b1", &request, &Value::Null).unwrap()
    };
    let new_cursor = || page("").1["next"].as_str().unwrap().to_owned();
    let is_lost = |cursor: &str| {
        let (status, problem) = page(cursor);
        assert_eq!((status, &problem["reason"]), (409, &json!("cursor_lost")));
    };

    let before = new_cursor();
    lab(&room, &["kill all", "start a2", "start a3", "start b", "start witness"]);
    declare(&room, "a1");
    is_lost(&before);
    let after = new_cursor();
    assert_eq!(page(&after).0, 200);

    // The new cluster has had no override, so to it this cursor is from the future.
    room.succeed("backup take --to backups --cluster lab.json");
    lab(&room, &["restore --from backups"]);
    is_lost(&after);
    is_lost(&before);
    assert_eq!(page(&new_cursor()).0, 200);
}

#[test]
fn a_lost_holder_takes_its_own_transfers_with_it_and_its_disks_never_speak_of_them() {
    let room = Room::with_lab();
    assert!(!was_settled(&room, 1));
    let in_both_sites = balances(&room);
    // Site A goes on alone, and is destroyed before site B has heard what it did.
    lab(&room, &["kill b"]);
    assert!(!was_settled(&room, 2));
    lab(&room, &["kill a", "start b"]);
    until(|| rehearse(&room, "a")["reason"] == "not_confirmed");
    assert!(rehearse(&room, "a1")["message"].as_str().unwrap().contains("no contact with a2, a3"));

    assert!(declare(&room, "a")["stakes"].as_str().unwrap().contains("LOST"));
    assert_eq!(balances(&room), in_both_sites);

    // The disks turn up after all. They remember transfer 2, which the ledger does not.
    lab(&room, &["start a"]);
    let fenced = Some(Reply::Retry(RetryReason::DeclaredLost));
    for node in ["a1", "a2", "a3"] {
        until(|| {
            let reply = ask(&room, node, Call::Transfer(transfer(2)));
            assert!(matches!(reply, None | Some(Reply::Retry(_))), "{node} answered {reply:?}");
            reply == fenced
        });
        assert_eq!(ask(&room, node, Call::Balance(transfer(2).debit)), fenced);
    }
    assert_eq!(balances(&room), in_both_sites);

    // Emptied, they rejoin, and can then carry the ledger alone.
    lab(&room, &["kill a", "wipe a", "up", "kill b"]);
    assert!(was_settled(&room, 1));
    assert!(!was_settled(&room, 2));
    assert_eq!(balances(&room), [in_both_sites[0] - 100, in_both_sites[1] + 100]);
}

#[test]
fn a_backup_takes_nothing_from_disks_that_were_declared_lost() {
    let room = Room::with_lab();
    lab(&room, &["kill b"]);
    (1..=20).for_each(|id| assert!(!was_settled(&room, id)));
    room.succeed("backup take --to given-up --cluster lab.json");
    lab(&room, &["kill a", "start b"]);
    declare(&room, "a");
    (21..=40).for_each(|id| assert!(!was_settled(&room, id)));

    // Their snapshots have the numbers that the survivors' cuts will have, and their records the same places.
    lab(&room, &["start a"]);
    let (cluster, fenced) = (room.cluster(), Some(Reply::Retry(RetryReason::DeclaredLost)));
    let lost = ["a1", "a2", "a3"];
    until(|| lost.iter().all(|node| ask(&room, node, Call::Balance(transfer(1).debit)) == fenced));
    room.succeed("backup take --to backups --cluster lab.json");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for node in lost {
        let endpoint = Endpoint::new(&cluster, cluster.node(node).unwrap(), Caller::Operator).unwrap();
        let mut line = BackupLine::new(endpoint);
        assert!(runtime.block_on(line.snapshot(PartitionId(1))).is_err(), "{node} gave a snapshot");
    }
    let before = balances(&room);
    lab(&room, &["restore --from backups"]);
    assert_eq!(balances(&room), before);
}
