//! Tests clusters in which each machine holds only some partitions, and load from several
//! generators.

use std::net::TcpListener;

use serde_json::{Value, json};
use service::Caller;

use crate::harness::{LIGHT_LOAD, Running, TestDir, https_once, until};

#[test]
fn ten_machines_that_each_hold_some_partitions_outlast_the_loss_of_a_site() {
    let words = format!("drill site-loss --machines 5 --keep . --seconds 1 {LIGHT_LOAD}");
    let dir = TestDir::new();
    assert_ne!(dir.spawn(&words).keeps_the_promises()["grants"], 0);
    assert_eq!(dir.cluster().partitions.get(), 10);
}

/// Starts three load generators against a lab of eight machines. Once the load is flowing, returns
/// the first generator, which checks the history, and the other two.
fn three_generators(dir: &TestDir) -> (Running, [Running; 2]) {
    dir.succeed("lab up --dir . --machines 4");
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let others = [(); 2].map(|()| dir.spawn(&format!("bench --cluster lab.json --join {address}")));
    let words = "bench --cluster lab.json --rate 900 --accounts 1000 --seconds 6 --history seen --generators 3";
    (dir.spawn(&format!("{words} --listen {address}")).under_way(), others)
}

#[test]
fn the_histories_of_three_generators_are_checked_as_one_through_a_failover() {
    let dir = TestDir::new();
    let (first, others) = three_generators(&dir);
    dir.succeed("lab kill a4 --dir .");
    let report = first.keeps_the_promises();
    assert!((4_900..5_900).contains(&report["transfers"].as_u64().unwrap()), "{report:#}");
    assert!(
        report["hot_credit_share"].as_f64().unwrap() > 0.15,
        "the generators share no hot account"
    );
    assert!(others.into_iter().all(|other| other.finish().0 == Some(0)));
    assert_eq!(dir.succeed("check seen")["checked"], report["verdict"]["checked"]);
}

#[test]
fn a_run_that_loses_a_generator_has_no_verdict() {
    let dir = TestDir::new();
    let (first, [lost, _other]) = three_generators(&dir);
    drop(lost);
    let (status, report) = first.finish();
    assert_eq!(status, Some(2), "{report:#}");
    assert!(report["message"].as_str().unwrap().contains("history is incomplete"), "{report:#}");
}

/// With one partition, a site's fourth machine holds no replica.
#[test]
fn a_machine_without_a_replica_decides_an_ordered_batch_in_one_round() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 100 --machines 4 --partitions 1");
    for (place, node) in ["b1", "b2", "b3", "b4"].into_iter().enumerate() {
        let mut attempt = 0;
        // A busy machine may split one batch, but a node that takes a round for each transfer splits all.
        until(|| {
            attempt += 1;
            let transfer = |row: usize| {
                let id = format!("00000000-0000-{place:04}-{attempt:04}-{row:012}");
                json!({ "id": id, "debit": (1 + row % 2).to_string(), "credit": "3", "amount": "1" })
            };
            let batch =
                json!({ "ordered": true, "transfers": Vec::from_iter((0..20).map(transfer)) });
            let request = "POST /v1/transfers/batch";
            let answer =
                https_once(&dir.cluster(), Caller::Operator, node, request, &batch.to_string());
            let answer: Value = serde_json::from_str(&answer.unwrap().1).unwrap();
            let time_of = |row: usize| answer["results"][row]["time"].as_str();
            time_of(0).is_some() && time_of(0) == time_of(19)
        });
    }
}

/// It cannot know whether the machine has been removed meanwhile.
#[test]
fn a_node_that_is_cut_off_confirms_no_add() {
    let dir = TestDir::with_lab();
    let address = || TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let add =
        json!({ "action": "add", "name": "b4", "site": "b", "api": address(), "peer": address() });
    let (cluster, add) = (dir.cluster(), add.to_string());
    let ask = |node| https_once(&cluster, Caller::Operator, node, "POST /v1/machines", &add);
    let confirms = |node| ask(node).is_ok_and(|(status, _)| status == 200);
    until(|| ["a1", "a2", "a3", "b1", "b2", "b3"].into_iter().any(confirms));
    until(|| confirms("a3"));
    dir.succeed("lab cut a3:all --dir .");
    until(|| ask("a3").is_ok_and(|(_, body)| body.contains("no_quorum")));
}
