//! Tests planned maintenance: graceful shutdown, drain, eviction, and compatibility between
//! releases.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{LIGHT_LOAD, Room, Running, https_once, member, until};

fn status_at(room: &Room, node: &str) -> Value {
    let answer = https_once(&room.cluster(), Caller::Operator, node, "GET /v1/status", "");
    answer.map_or(Value::Null, |(_, body)| serde_json::from_str(&body).unwrap())
}

fn entry<'a>(status: &'a Value, name: &str) -> &'a Value {
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.find(|node| node["name"] == name).unwrap_or(&Value::Null)
}

fn leaders(status: &Value) -> Vec<&str> {
    status["partitions"]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(|it| it["leader"].as_str())
        .collect()
}

fn is_ready(room: &Room, node: &str) -> bool {
    https_once(&room.cluster(), Caller::Operator, node, "GET /readyz", "")
        .is_ok_and(|(code, _)| code == 200)
}

fn log(room: &Room, node: &str) -> String {
    fs::read_to_string(room.lab().log_file(node)).unwrap()
}

/// Restarts a node as a child of this test, so that the test can see its exit status.
fn adopt(room: &Room, name: &str) -> Running {
    room.succeed(&format!("lab kill {name} --dir ."));
    let command = if name == "witness" { "witness" } else { "node" };
    let process = room.spawn(&format!("{command} --name {name} --cluster lab.json"));
    until(|| is_ready(room, name));
    process
}

fn signal(process: &Running, signals: &[Signal]) {
    signals.iter().for_each(|&signal| kill_process(Pid::from_child(&process.0), signal).unwrap());
}

#[track_caller]
fn is_refused(room: &Room, order: &str, why: &str) {
    let (code, report) = room.spawn(&format!("{order} --cluster lab.json")).finish();
    assert_eq!((code, &report["reason"]), (Some(1), &json!("order_refused")), "{report}");
    assert!(report["message"].as_str().unwrap().contains(why), "{report}");
}

#[test]
fn sigterm_hands_over_says_goodbye_and_exits_with_zero() {
    let room = Room::with_lab();
    for name in ["a1", "witness"] {
        let process = adopt(&room, name);
        until(|| name == "witness" || leaders(&status_at(&room, "b1")).contains(&name));
        signal(&process, &[Signal::TERM]);
        assert_eq!(process.finish(), (Some(0), json!({ "stopped": true })));
        until(|| entry(&status_at(&room, "b1"), name)["drain_state"] == "stopped");
    }
    until(|| log(&room, "b1").contains("a1 has stopped, as planned"));
}

#[test]
fn a_node_that_nobody_can_relieve_stops_even_so() {
    let room = Room::with_lab();
    let process = adopt(&room, "a1");
    room.succeed("lab pause all --dir .");
    signal(&process, &[Signal::TERM]);
    assert_eq!(process.finish().0, Some(0));
}

#[test]
fn a_second_signal_ends_the_process_at_once() {
    let room = Room::with_lab();
    let process = adopt(&room, "a1");
    // The process is frozen first, so that both signals are pending before it begins to shut down.
    signal(&process, &[Signal::STOP, Signal::TERM, Signal::INT, Signal::CONT]);
    assert_eq!(process.finish(), (None, Value::Null));
}

#[test]
fn a_drain_outlasts_restarts_and_empty_disks_and_never_takes_both_sites() {
    let room = Room::with_lab();
    let (cluster, order) = (room.cluster(), r#"{"drain": {"b1": true, "b2": true}}"#);
    assert_eq!(https_once(&cluster, member(1), "a1", "POST /v1/policy", order).unwrap().0, 403);
    room.succeed("drain a --cluster lab.json");
    assert!(["a1", "a2", "a3"].iter().all(|node| !is_ready(&room, node)));
    is_refused(&room, "drain b", "no site with two nodes");
    is_refused(&room, "evict b", "site a could not serve alone");
    is_refused(&room, "drain witness", "cannot be drained");
    assert_eq!(
        https_once(&cluster, Caller::Operator, "a1", "POST /v1/policy", order).unwrap().0,
        409
    );

    for step in ["lab stop all", "lab up", "lab wipe a1", "lab up"] {
        room.succeed(&format!("{step} --dir ."));
    }
    until(|| {
        leaders(&status_at(&room, "a1")).iter().filter(|leader| leader.starts_with('b')).count()
            == 6
    });
    until(|| !is_ready(&room, "a1") && is_ready(&room, "b1"));
    until(|| {
        https_once(&cluster, Caller::Operator, "a1", "GET /v1/accounts/1", "")
            .unwrap()
            .1
            .contains("draining")
    });
    assert_eq!(entry(&status_at(&room, "a1"), "a1")["drain_state"], "drained");

    room.succeed("drain a --undo --cluster lab.json");
    until(|| is_ready(&room, "a1") && leaders(&status_at(&room, "b1")).contains(&"a1"));
}

#[test]
fn an_evicted_site_stays_out_through_a_restart_until_that_is_undone() {
    let room = Room::with_lab();
    let load =
        room.spawn(&format!("bench --seconds 8 --cluster lab.json {LIGHT_LOAD}")).under_way();
    room.succeed("evict a --cluster lab.json");
    is_refused(&room, "evict b", "site a is evicted");
    is_refused(&room, "drain b", "no site with two nodes");
    room.succeed("lab stop a --dir .");
    room.succeed("lab start a --dir .");
    load.keeps_the_promises();

    until(|| entry(&status_at(&room, "a1"), "a1")["ready"] == true);
    let status = room.succeed("status --cluster lab.json");
    assert_eq!([&status["grant"], &status["evicted"]], ["b", "a"]);
    assert!(!is_ready(&room, "a1"));

    room.succeed("evict a --undo --cluster lab.json");
    until(|| is_ready(&room, "a1"));
}

/// Sends b3 the handshake that a1 would send if it ran another release. Returns whether b3 accepts
/// it.
fn greet_as_release(room: &Room, name: &str, versions: impl Fn(u8) -> [u8; 3]) -> bool {
    const GOSSIP: u8 = 3;
    let cluster = room.cluster();
    let (b3, tls) =
        (cluster.node("b3").unwrap(), cluster.peer_client_tls(cluster.node("a1").unwrap()));
    let tls = ClientConnection::new(tls.unwrap(), b3.server_name()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(&b3.peer).unwrap());
    let mut hello = [0; 1024];
    let len = stream.read(&mut hello).unwrap();
    let (release, rest) = hello[..len].split_at(4 + usize::from(hello[3]) + 1);
    let head =
        [&versions(release[0])[..], &[name.len() as u8], name.as_bytes(), &[GOSSIP]].concat();
    let empty_policy = b"\x02\0\0\0{}";
    stream.write_all(&[&head, rest, empty_policy].concat()).and_then(|()| stream.flush()).unwrap();
    stream.read_exact(&mut [0; 4]).is_ok()
}

#[test]
fn a_peer_of_the_next_release_is_let_in_and_a_later_one_is_refused_in_plain_words() {
    let room = Room::with_lab();
    assert_eq!(entry(&status_at(&room, "b3"), "a1")["release"], service::RELEASE);
    room.succeed("lab stop a1 --dir .");

    assert!(greet_as_release(&room, "next", |ours| [ours, ours, ours + 1]));
    assert_eq!(entry(&status_at(&room, "b3"), "a1")["release"], "next");

    assert!(!greet_as_release(&room, "later", |ours| [ours + 1, ours, ours + 1]));
    let complaint = "a1 to run a release that fits: its release later writes version";
    until(|| status_at(&room, "b3")["waiting_for"].to_string().contains(complaint));
    until(|| log(&room, "b3").contains("refusing a1: its release later"));
}

#[test]
fn a_disk_of_a_later_release_is_refused_and_left_as_it_was() {
    let room = Room::with_lab();
    room.succeed("lab stop a1 --dir .");
    let path = room.cluster().node("a1").unwrap().data.join("identity");
    let later =
        fs::read_to_string(&path).unwrap().replacen("meridian-format ", "meridian-format 1", 1);
    fs::write(&path, &later).unwrap();
    room.refuse("node --name a1 --cluster lab.json", "run the release that wrote it");
    assert_eq!(fs::read_to_string(&path).unwrap(), later);
}
