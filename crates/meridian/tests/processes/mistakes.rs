//! Tests that each of an operator's mistakes gets a clear error, and does no harm.

use std::fs;
use std::net::TcpListener;

use config::Cluster;
use serde_json::Value;
use service::Caller;

use crate::harness::{Room, https};

const PAYMENT: &str = "transfer --cluster lab.json --debit 1 --credit 2 --amount 5";

/// Writes a changed copy of the lab's cluster file to `edited.json`.
fn edit(room: &Room, change: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster { file: room.folder().join("edited.json"), ..room.cluster() };
    change(&mut cluster);
    cluster.save().unwrap();
}

#[test]
fn a_port_in_use_is_named_and_leaves_nothing_running() {
    let room = Room::with_lab();
    room.succeed("lab down --dir .");
    let address = room.cluster().node("b2").unwrap().api.clone();
    let squatter = TcpListener::bind(&address).unwrap();
    room.refuse("lab up --dir .", &address);
    assert_eq!(room.lab().running().unwrap(), []);

    drop(squatter);
    room.succeed("lab up --dir .");
    room.succeed(PAYMENT);
}

#[test]
fn a_second_process_cannot_share_a_data_folder() {
    let room = Room::with_lab();
    edit(&room, |cluster| {
        let a1 = &mut cluster.nodes[0];
        [a1.api, a1.peer] =
            [&a1.api, &a1.peer].map(|address| address.replace("127.0.0.1", "127.0.0.2"));
    });
    room.refuse("node --cluster edited.json --name a1", "another process is using the data folder");
    room.succeed(PAYMENT);
}

#[test]
fn a_tunnel_to_a_misspelt_peer_is_refused() {
    let room = Room::new();
    room.succeed("init --dir . --site-a a1,a2,a3 --site-b b1,b2,b3 --witness w");
    room.refuse(
        "node --cluster cluster.json --name a1 --via witnes=127.0.0.1:7501",
        "no node named",
    );
}

#[test]
fn another_clusters_folder_and_certificates_are_refused() {
    let room = Room::with_lab();
    room.succeed("init --dir other --site-a a1,a2,a3 --site-b b1,b2,b3 --witness w");
    let other = Cluster::load(&room.folder().join("other/cluster.json")).unwrap();

    let stranger = Cluster { operator: other.operator.clone(), ..room.cluster() };
    assert!(https(&stranger, Caller::Operator, "b1", "GET /v1/accounts/1", &Value::Null).is_err());

    room.succeed("lab kill a1 --dir .");
    let foreign = &other.nodes[0];
    edit(&room, |cluster| cluster.nodes[0].data = foreign.data.clone());
    room.refuse("node --cluster edited.json --name a1", "belongs to");
    edit(&room, |cluster| {
        (cluster.nodes[0].cert, cluster.nodes[0].key) = (foreign.cert.clone(), foreign.key.clone())
    });
    room.refuse("node --cluster edited.json --name a1", "certificate");
    room.succeed(PAYMENT);
}

#[test]
fn p2_a_folder_is_not_read_under_another_layout() {
    let room = Room::with_lab();
    room.succeed("lab kill all --dir .");
    fs::write(room.folder().join("other.key"), "0".repeat(32)).unwrap();
    let start = "node --cluster edited.json --name a1";
    edit(&room, |cluster| cluster.partitions = cluster.partitions.saturating_add(1));
    room.refuse(start, "cannot change");
    edit(&room, |cluster| cluster.nodes.swap(1, 2));
    room.refuse(start, "cannot change");
    edit(&room, |cluster| cluster.placement_key = room.folder().join("other.key"));
    room.refuse(start, "cannot change");
}

#[test]
fn a_bad_command_leaves_a_running_lab_alone() {
    let room = Room::with_lab();
    fs::write(
        room.folder().join("bad.csv"),
        "account,member,opening_balance,overdraft_limit\n1,0,0,0\n",
    )
    .unwrap();
    room.refuse("lab up --dir . --accounts bad.csv", "line 2");
    room.refuse("lab up --dir . --partitions 3", "cannot change");
    room.refuse("lab kill c1 --dir .", "not in a lab");
    room.refuse("lab kill a4 --dir .", "not in this lab");
    room.refuse("lab kill a1 --dir elsewhere", "there is no lab");
    room.lab().ensure_running(lab::Target::All).unwrap();
}
