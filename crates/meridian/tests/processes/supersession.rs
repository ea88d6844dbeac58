//! Tests whose word a node takes for it that its ledger has been replaced.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use service::Caller;

use crate::certificates::superseded_in;
use crate::harness::{TIMEOUT, TestDir, https_once, until};
use crate::recovery::await_a_wait_for;

#[derive(Clone, Copy)]
enum Claim {
    BelongsToALaterLedger,
    HasHeardOfOne,
}

/// Makes a false claim to a1 with the named node's key, and returns once a1 has hung up.
fn lie(dir: &TestDir, name: &str, claim: Claim) {
    let cluster = dir.cluster();
    let later = config::new_ledger_id(Some(cluster.id));
    let (a1, tls) =
        (cluster.node("a1").unwrap(), cluster.peer_client_tls(cluster.node(name).unwrap()));
    let tls = ClientConnection::new(tls.unwrap(), a1.server_name()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(&a1.peer).unwrap());
    stream.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut hello = vec![0; 31 + service::RELEASE.len()];
    stream.read_exact(&mut hello).unwrap();
    hello.pop();
    match claim {
        Claim::BelongsToALaterLedger => {
            hello[5 + service::RELEASE.len()..][..16].copy_from_slice(later.as_bytes());
            hello.push(1);
        }
        Claim::HasHeardOfOne => {
            let news = json!({ "by": later, "told_by": [] }).to_string();
            hello.extend([2, news.len() as u8, 0].into_iter().chain(news.bytes()));
        }
    }
    stream.write_all(&hello).and_then(|()| stream.flush()).unwrap();
    let _ = stream.read_to_end(&mut hello);
}

fn believes(dir: &TestDir, node: &str) -> bool {
    let answer = https_once(&dir.cluster(), Caller::Operator, node, "GET /v1/status", "");
    answer.unwrap().1.contains("has replaced this one")
}

#[test]
fn neither_the_witnesss_key_nor_a_revoked_one_can_stop_the_ledger_by_claiming_a_successor() {
    let dir = TestDir::with_lab();
    let claims = [Claim::BelongsToALaterLedger, Claim::HasHeardOfOne];
    claims.into_iter().for_each(|claim| lie(&dir, "witness", claim));
    assert!(!believes(&dir, "a1"));

    // A data node is believed, until its certificate is revoked.
    dir.succeed("lab kill b3 --dir .");
    lie(&dir, "b3", Claim::HasHeardOfOne);
    let nodes = ["a1", "a2", "a3", "b1", "b2", "witness"];
    until(|| nodes.iter().all(|node| believes(&dir, node)));
    dir.succeed("certs revoke --node b3 --force --cluster lab.json");
    until(|| !nodes.iter().any(|node| believes(&dir, node)));
    claims.into_iter().for_each(|claim| lie(&dir, "b3", claim));
    assert!(!believes(&dir, "a1"));
    dir.succeed("transfer --debit 1 --credit 2 --amount 1 --timeout 60 --cluster lab.json");
}

const REVOKE_B3: &str = "certs revoke --node b3 --force --cluster lab.json";
const PAY: &str = "transfer --debit 1 --credit 2 --amount 1 --timeout 60 --cluster lab.json";
const ALL_BUT_B3: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "witness"];

fn start_all_but_b3(dir: &TestDir) {
    ALL_BUT_B3.iter().for_each(|node| drop(dir.succeed(&format!("lab start {node} --dir ."))));
}

/// A node that has such news gets no leader, so after a restart it confirms the policy only if every
/// node answers.
fn restart_after_a_lie_with_b3_down() -> TestDir {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill b3 --dir .");
    // No partition must need b3 after the restart.
    until(|| {
        let status = dir.spawn("status --cluster lab.json").finish().1;
        let has_moved_on = |it: &Value| {
            let voters = it["voters"].as_array().unwrap();
            voters.len() == 5 && !voters.contains(&json!("b3"))
        };
        status["partitions"].as_array().is_some_and(|all| all.iter().all(has_moved_on))
    });
    // Its cut commits a later entry in every partition.
    dir.succeed("backup take --to backups --cluster lab.json");
    lie(&dir, "b3", Claim::HasHeardOfOne);
    until(|| ALL_BUT_B3.iter().all(|node| believes(&dir, node)));
    dir.succeed("lab kill all --dir .");
    start_all_but_b3(&dir);
    let listens = |node| https_once(&dir.cluster(), Caller::Operator, node, "GET /livez", "");
    until(|| ALL_BUT_B3.iter().all(|node| listens(node).is_ok()));
    let (exit, report) = dir.spawn(REVOKE_B3).finish();
    assert!(exit == Some(2) && report.to_string().contains("start the nodes"), "{report}");
    dir
}

#[test]
fn false_news_that_has_outlasted_a_restart_is_revoked_once_every_node_runs() {
    let dir = restart_after_a_lie_with_b3_down();
    // After a full stop the ledger waits for b3 too, so that needs a new key before it loses the old one.
    dir.succeed("certs rotate --node b3 --cluster lab.json");
    dir.succeed("lab wipe b3 --dir .");
    dir.succeed("lab start b3 --dir .");
    let stolen = superseded_in(&dir.cluster(), "--node b3");
    let revoke = format!("certs revoke {stolen} --force --cluster lab.json");
    until(|| dir.spawn(&revoke).finish().0 == Some(0));
    dir.succeed(PAY);
}

#[test]
fn false_news_that_has_outlasted_a_restart_is_deleted_if_a_node_cannot_be_started() {
    let dir = restart_after_a_lie_with_b3_down();
    dir.succeed("lab kill all --dir .");
    for node in ALL_BUT_B3 {
        std::fs::remove_file(dir.cluster().node(node).unwrap().data.join("superseded")).unwrap();
    }
    start_all_but_b3(&dir);
    await_a_wait_for(&dir, "b3 to report");
    dir.succeed("recover --lost b3 --stopped b3 --yes --timeout 60 --cluster lab.json");
    dir.succeed(PAY);
    dir.succeed(REVOKE_B3);
    lie(&dir, "b3", Claim::HasHeardOfOne);
    assert!(!believes(&dir, "a1"));
}

#[test]
fn a_witness_that_claims_a_later_ledger_stops_neither_backups_nor_its_own_revocation() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill witness --dir .");
    let (file, id) = (dir.path().join("false.json"), config::new_ledger_id(Some(dir.cluster().id)));
    config::Cluster { file, id, ..dir.cluster() }.save().unwrap();
    std::fs::create_dir(dir.path().join("empty")).unwrap();
    let _witness = dir.spawn("witness --cluster false.json --data empty");
    until(|| https_once(&dir.cluster(), Caller::Operator, "witness", "GET /livez", "").is_ok());
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("certs revoke --node witness --cluster lab.json");
}

/// A site that was given up amid an upgrade hangs up on any other protocol than its own.
#[test]
fn a_node_of_an_earlier_release_and_ledger_is_told_of_its_successor_in_its_own_protocol() {
    let dir = TestDir::with_lab();
    let old = dir.cluster().id;
    dir.succeed("lab kill all --dir .");
    dir.succeed("recover --lost a --yes --timeout 60 --cluster lab.json");
    let cluster = dir.cluster();
    let greet = |name, protocol: u8, ledger: uuid::Uuid| {
        let (b1, tls) =
            (cluster.node("b1").unwrap(), cluster.peer_client_tls(cluster.node(name).unwrap()));
        let tls = ClientConnection::new(tls.unwrap(), b1.server_name()).unwrap();
        let mut stream = StreamOwned::new(tls, TcpStream::connect(&b1.peer).unwrap());
        stream.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
        let hello = [&[protocol, protocol, protocol, 0, 1], &ledger.as_bytes()[..]].concat();
        stream.write_all(&hello).and_then(|()| stream.flush()).unwrap();
        let mut answer = Vec::new();
        let _ = stream.read_to_end(&mut answer);
        answer
    };
    for (name, protocol, rules_bytes) in [("a1", 14, 0), ("a2", 18, 1)] {
        greet(name, protocol, old);
        let answer = greet(name, protocol, old);
        let rest = &answer[5 + service::RELEASE.len()..];
        assert_eq!((&answer[..3], &rest[..16]), (&[protocol; 3][..], &cluster.id.as_bytes()[..]));
        assert_eq!(rest[24 + rules_bytes..], [1], "it says that it is a successor");
    }
    // A node of this very ledger must go on hearing that the releases do not fit.
    greet("a3", 18, cluster.id);
    assert!(greet("a3", 18, cluster.id)[0] > 18);
}
