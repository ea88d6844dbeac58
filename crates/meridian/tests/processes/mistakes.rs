//! Tests that each of an operator's mistakes gets a clear error, and does no harm.

use std::fs;
use std::net::TcpListener;

use config::Cluster;
use serde_json::Value;
use service::Caller;

use crate::harness::{TestDir, https};

const PAYMENT: &str = "transfer --cluster lab.json --debit 1 --credit 2 --amount 5";

/// Writes a changed copy of the lab's cluster file to `edited.json`.
fn edit(dir: &TestDir, change: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster { file: dir.path().join("edited.json"), ..dir.cluster() };
    change(&mut cluster);
    cluster.save().unwrap();
}

#[test]
fn a_port_in_use_is_named_and_leaves_nothing_running() {
    let dir = TestDir::with_lab();
    dir.succeed("lab down --dir .");
    let address = dir.cluster().node("b2").unwrap().api.clone();
    let squatter = TcpListener::bind(&address).unwrap();
    dir.refuse("lab up --dir .", &address);
    assert_eq!(dir.lab().running().unwrap(), []);

    drop(squatter);
    dir.succeed("lab up --dir .");
    dir.succeed(PAYMENT);
}

#[test]
fn a_second_process_cannot_share_a_data_directory() {
    let dir = TestDir::with_lab();
    edit(&dir, |cluster| {
        let a1 = &mut cluster.nodes[0];
        [a1.api, a1.peer] = [&a1.api, &a1.peer].map(|address| address.replace(".1:", ".2:"));
    });
    dir.refuse(
        "node --cluster edited.json --name a1",
        "another process is using the data directory",
    );
    dir.succeed(PAYMENT);
}

#[test]
fn a_tunnel_to_a_misspelt_peer_is_refused() {
    let dir = TestDir::new();
    dir.succeed("init --dir . --site-a a1,a2,a3 --site-b b1,b2,b3 --witness w");
    dir.refuse(
        "node --cluster cluster.json --name a1 --via witnes=127.0.0.1:7501",
        "no node named",
    );
}

#[test]
fn another_clusters_data_directory_and_certificates_are_refused() {
    let dir = TestDir::with_lab();
    dir.succeed("init --dir other --site-a a1,a2,a3 --site-b b1,b2,b3 --witness w");
    let other = Cluster::load(&dir.path().join("other/cluster.json")).unwrap();

    let stranger = Cluster { operator: other.operator.clone(), ..dir.cluster() };
    assert!(https(&stranger, Caller::Operator, "b1", "GET /v1/accounts/1", &Value::Null).is_err());

    dir.succeed("lab kill a1 --dir .");
    let foreign = &other.nodes[0];
    edit(&dir, |cluster| cluster.nodes[0].data = foreign.data.clone());
    dir.refuse("node --cluster edited.json --name a1", "belongs to");
    edit(&dir, |cluster| {
        (cluster.nodes[0].cert, cluster.nodes[0].key) = (foreign.cert.clone(), foreign.key.clone())
    });
    dir.refuse("node --cluster edited.json --name a1", "certificate");
    dir.succeed(PAYMENT);
}

#[test]
fn p2_a_data_directory_is_not_read_under_another_layout() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill all --dir .");
    fs::write(dir.path().join("other.key"), "0".repeat(32)).unwrap();
    let start = "node --cluster edited.json --name a1";
    edit(&dir, |cluster| cluster.partitions = cluster.partitions.saturating_add(1));
    dir.refuse(start, "cannot change");
    edit(&dir, |cluster| cluster.nodes.swap(1, 2));
    dir.refuse(start, "cannot change");
    edit(&dir, |cluster| cluster.placement_key = dir.path().join("other.key"));
    dir.refuse(start, "cannot change");
}

#[test]
fn a_bad_command_leaves_a_running_lab_alone() {
    let dir = TestDir::with_lab();
    fs::write(
        dir.path().join("bad.csv"),
        "account,member,opening_balance,overdraft_limit\n1,0,0,0\n",
    )
    .unwrap();
    dir.refuse("lab up --dir . --accounts bad.csv", "line 2");
    dir.refuse("lab up --dir . --partitions 3", "cannot change");
    dir.refuse("lab kill c1 --dir .", "not in a lab");
    dir.refuse("lab kill a4 --dir .", "not in this lab");
    dir.refuse("lab kill a1 --dir elsewhere", "there is no lab");
    dir.lab().ensure_running(lab::Target::All).unwrap();
}
