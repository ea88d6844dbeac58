//! Tests planned maintenance: graceful shutdown, drain, eviction, and compatibility between
//! releases.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use ledger::Rules;
use rustix::process::{Pid, Signal, kill_process};
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use service::Caller;

use crate::harness::{LIGHT_LOAD, Running, TestDir, https_once, member, until};

pub fn status_at(dir: &TestDir, node: &str) -> Value {
    let answer = https_once(&dir.cluster(), Caller::Operator, node, "GET /v1/status", "");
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

pub fn is_ready(dir: &TestDir, node: &str) -> bool {
    https_once(&dir.cluster(), Caller::Operator, node, "GET /readyz", "")
        .is_ok_and(|(code, _)| code == 200)
}

fn log(dir: &TestDir, node: &str) -> String {
    fs::read_to_string(dir.lab().log_file(node)).unwrap()
}

/// Restarts a node as a child of this test, so that the test can see its exit status.
fn restart_as_child(dir: &TestDir, name: &str) -> Running {
    dir.succeed(&format!("lab kill {name} --dir ."));
    let command = if name == "witness" { "witness" } else { "node" };
    let process = dir.spawn(&format!("{command} --name {name} --cluster lab.json"));
    until(|| is_ready(dir, name));
    process
}

fn signal(process: &Running, signals: &[Signal]) {
    signals.iter().for_each(|&signal| kill_process(Pid::from_child(&process.0), signal).unwrap());
}

#[track_caller]
fn is_refused(dir: &TestDir, order: &str, why: &str) {
    let (code, report) = dir.spawn(&format!("{order} --cluster lab.json")).finish();
    assert_eq!((code, &report["reason"]), (Some(1), &json!("order_refused")), "{report}");
    assert!(report["message"].as_str().unwrap().contains(why), "{report}");
}

#[test]
fn on_sigterm_a_node_tells_its_peers_that_it_has_stopped_and_exits_with_zero() {
    let dir = TestDir::with_lab();
    for name in ["a1", "witness"] {
        let process = restart_as_child(&dir, name);
        until(|| name == "witness" || leaders(&status_at(&dir, "b1")).contains(&name));
        signal(&process, &[Signal::TERM]);
        assert_eq!(process.finish(), (Some(0), json!({ "stopped": true })));
        until(|| entry(&status_at(&dir, "b1"), name)["drain_state"] == "stopped");
    }
    until(|| log(&dir, "b1").contains("a1 has stopped, as planned"));
}

#[test]
fn a_node_stops_on_sigterm_even_if_no_peer_can_take_over() {
    let dir = TestDir::with_lab();
    let process = restart_as_child(&dir, "a1");
    dir.succeed("lab pause all --dir .");
    signal(&process, &[Signal::TERM]);
    assert_eq!(process.finish().0, Some(0));
}

#[test]
fn a_second_signal_ends_the_process_at_once() {
    let dir = TestDir::with_lab();
    let process = restart_as_child(&dir, "a1");
    // The process is frozen first, so that both signals are pending before it begins to shut down.
    signal(&process, &[Signal::STOP, Signal::TERM, Signal::INT, Signal::CONT]);
    assert_eq!(process.finish(), (None, Value::Null));
}

#[test]
fn a_drain_survives_restarts_and_empty_disks_and_is_refused_for_both_sites_at_once() {
    let dir = TestDir::with_lab();
    let (cluster, order) = (dir.cluster(), r#"{"drain": {"b1": true, "b2": true}}"#);
    assert_eq!(https_once(&cluster, member(1), "a1", "POST /v1/policy", order).unwrap().0, 403);
    dir.succeed("drain a --cluster lab.json");
    assert!(["a1", "a2", "a3"].iter().all(|node| !is_ready(&dir, node)));
    is_refused(&dir, "drain b", "no site with two nodes");
    is_refused(&dir, "evict b", "site a could not serve alone");
    is_refused(&dir, "drain witness", "cannot be drained");
    assert_eq!(
        https_once(&cluster, Caller::Operator, "a1", "POST /v1/policy", order).unwrap().0,
        409
    );

    for step in ["lab stop all", "lab up", "lab wipe a1", "lab up"] {
        dir.succeed(&format!("{step} --dir ."));
    }
    until(|| {
        leaders(&status_at(&dir, "a1")).iter().filter(|leader| leader.starts_with('b')).count() == 6
    });
    until(|| !is_ready(&dir, "a1") && is_ready(&dir, "b1"));
    until(|| {
        https_once(&cluster, Caller::Operator, "a1", "GET /v1/accounts/1", "")
            .unwrap()
            .1
            .contains("draining")
    });
    assert_eq!(entry(&status_at(&dir, "a1"), "a1")["drain_state"], "drained");

    dir.succeed("drain a --undo --cluster lab.json");
    until(|| is_ready(&dir, "a1") && leaders(&status_at(&dir, "b1")).contains(&"a1"));
}

#[test]
fn an_evicted_site_stays_out_through_a_restart_until_that_is_undone() {
    let dir = TestDir::with_lab();
    let load = dir.spawn(&format!("bench --seconds 8 --cluster lab.json {LIGHT_LOAD}")).under_way();
    dir.succeed("evict a --cluster lab.json");
    is_refused(&dir, "evict b", "site a is evicted");
    is_refused(&dir, "drain b", "no site with two nodes");
    dir.succeed("lab stop a --dir .");
    dir.succeed("lab start a --dir .");
    load.keeps_the_promises();

    until(|| entry(&status_at(&dir, "a1"), "a1")["ready"] == true);
    let status = dir.succeed("status --cluster lab.json");
    assert_eq!([&status["grant"], &status["evicted"]], ["b", "a"]);
    assert!(!is_ready(&dir, "a1"));

    dir.succeed("evict a --undo --cluster lab.json");
    until(|| is_ready(&dir, "a1"));
}

#[test]
fn undoing_an_eviction_does_not_wait_for_a_node_that_is_cut_off() {
    let dir = TestDir::with_lab();
    dir.succeed("evict b --cluster lab.json");
    dir.succeed("lab cut a1:all --dir .");
    until(|| status_at(&dir, "a1")["mode"] == "unavailable");
    dir.succeed("evict b --undo --cluster lab.json");
}

#[test]
fn the_witness_evicts_a_site_with_slow_disks_only_while_the_operators_allow_it() {
    let dir = TestDir::with_lab();
    assert_eq!(dir.spawn("evict --over-ms 20 --cluster lab.json").finish().0, Some(2));
    dir.succeed("evict --over-ms 0 --cluster lab.json");
    until(|| log(&dir, "witness").contains("no site is evicted for being slow"));
    let load =
        dir.spawn(&format!("bench --seconds 120 --cluster lab.json {LIGHT_LOAD}")).under_way();
    dir.succeed("lab slow-disk b --sync-ms 300 --dir .");
    let is_named = |status: &Value| entry(status, "b1")["slow"].to_string().contains("disk");
    until(|| {
        let status = status_at(&dir, "a1");
        status["mode"] == "degraded" && is_named(&status)
    });
    assert!(!log(&dir, "witness").contains("slow_site"));

    dir.succeed("evict --over-ms 100 --cluster lab.json");
    until(|| status_at(&dir, "a1")["slow_site"] == "b");
    drop(load);
    dir.succeed("lab repair b --dir .");
    until(|| status_at(&dir, "a1")["mode"] == "normal");
}

/// Sends b3 the handshake that a1 would send if it ran another release. Returns whether b3 accepts
/// it.
pub fn greet_as_release(
    dir: &TestDir,
    name: &str,
    versions: impl Fn(u8) -> [u8; 3],
    newest_rules: Rules,
) -> bool {
    const GOSSIP: u8 = 3;
    let cluster = dir.cluster();
    let (b3, tls) =
        (cluster.node("b3").unwrap(), cluster.peer_client_tls(cluster.node("a1").unwrap()));
    let tls = ClientConnection::new(tls.unwrap(), b3.server_name()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(&b3.peer).unwrap());
    let mut hello = [0; 1024];
    let len = stream.read(&mut hello).unwrap();
    hello[len - 2] = newest_rules.get();
    let (release, rest) = hello[..len].split_at(4 + usize::from(hello[3]) + 1);
    let head =
        [&versions(release[0])[..], &[name.len() as u8], name.as_bytes(), &[GOSSIP]].concat();
    let empty_policy = b"\x02\0\0\0{}";
    stream.write_all(&[&head, rest, empty_policy].concat()).and_then(|()| stream.flush()).unwrap();
    stream.read_exact(&mut [0; 4]).is_ok()
}

#[test]
fn a_peer_of_the_next_release_is_let_in_and_a_later_one_is_refused_in_plain_words() {
    let dir = TestDir::with_lab();
    assert_eq!(entry(&status_at(&dir, "b3"), "a1")["release"], service::RELEASE);
    dir.succeed("lab stop a1 --dir .");

    assert!(greet_as_release(&dir, "next", |ours| [ours, ours, ours + 1], Rules::NEWEST));
    assert_eq!(entry(&status_at(&dir, "b3"), "a1")["release"], "next");

    assert!(!greet_as_release(&dir, "later", |ours| [ours + 1, ours, ours + 1], Rules::NEWEST));
    let expected = "a1 to run a release that fits: its release later writes version";
    until(|| status_at(&dir, "b3")["waiting_for"].to_string().contains(expected));
    until(|| log(&dir, "b3").contains("refusing a1: its release later"));
}

#[test]
fn a_disk_of_a_later_release_is_refused_and_left_as_it_was() {
    let dir = TestDir::with_lab();
    dir.succeed("lab stop a1 --dir .");
    let path = dir.cluster().node("a1").unwrap().data.join("identity");
    let later =
        fs::read_to_string(&path).unwrap().replacen("meridian-format ", "meridian-format 1", 1);
    fs::write(&path, &later).unwrap();
    dir.refuse("node --name a1 --cluster lab.json", "run the release that wrote it");
    assert_eq!(fs::read_to_string(&path).unwrap(), later);
}

#[test]
fn a_delayed_request_of_an_earlier_command_undoes_no_later_one() {
    let dir = TestDir::with_lab();
    let ask = |words| dir.succeed(&format!("{words} --cluster lab.json"));
    let at_b3 = |request, body: String| {
        let answer = https_once(&dir.cluster(), Caller::Operator, "b3", request, &body).unwrap();
        (answer.0, serde_json::from_str::<Value>(&answer.1).unwrap())
    };
    for (earlier, later) in
        [("limits clear 7", "limits set 7 --reads 2"), ("drain a2 --undo", "drain a2")]
    {
        let delayed = ask(earlier)["amendment"].to_string();
        ask(later);
        let (status, answer) = at_b3("POST /v1/policy", delayed);
        assert_eq!((status, &answer["reason"]), (409, &json!("order_refused")), "{answer}");
    }
    let (_, policy) = at_b3("GET /v1/policy", String::new());
    assert_eq!(policy["limits"]["7"]["limit"]["reads_per_s"], 2);
    assert_eq!(policy["drained"]["a2"]["value"], true);

    // A command from an admin host whose clock is behind that of the last one still takes effect.
    let ahead = json!({ "limits": { "7": { "reads_per_s": 3 } }, "at_ms": 1_u64 << 50 });
    assert_eq!(at_b3("POST /v1/policy", ahead.to_string()).0, 200);
    ask("limits set 7 --reads 4");
    assert_eq!(at_b3("GET /v1/policy", String::new()).1["limits"]["7"]["limit"]["reads_per_s"], 4);
}

#[test]
fn a_drain_of_a_site_includes_a_machine_that_the_cluster_file_lacks() {
    let dir = TestDir::with_lab();
    fs::copy(dir.path().join("lab.json"), dir.path().join("old.json")).unwrap();
    dir.succeed("lab add a4 --dir .");
    dir.succeed("lab up --dir .");
    let drained = dir.succeed("drain a --cluster old.json");
    assert_eq!(drained["amendment"]["drain"]["a4"], true, "{drained}");
    assert!(!is_ready(&dir, "a4"));
}

#[test]
fn a_change_with_an_absurd_time_keeps_no_later_one_from_being_undone() {
    let dir = TestDir::with_lab();
    let absurd = json!({ "limits": { "9": { "reads_per_s": 3 } }, "at_ms": u64::MAX }).to_string();
    let answer = https_once(&dir.cluster(), Caller::Operator, "a1", "POST /v1/policy", &absurd);
    assert_eq!(answer.unwrap().0, 200);
    for words in ["limits clear 9", "drain a2", "drain a2 --undo"] {
        dir.succeed(&format!("{words} --cluster lab.json"));
    }
}
