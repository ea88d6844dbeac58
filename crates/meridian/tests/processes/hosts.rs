//! Tests a node with what real hosts do: their signals, their limits and their service managers.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{fs, io};

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;

use crate::harness::{Running, TIMEOUT, TestDir, https, https_stream, member, until};
use crate::maintenance::is_ready;

/// Starts a1 again, in a process group of its own, after this line of shell. It logs to `a1.log`.
fn restart_a1(dir: &TestDir, preamble: &str) -> Running {
    dir.succeed("lab kill a1 --dir .");
    let script = format!("{preamble}; exec \"$0\" node --name a1 --cluster lab.json 2> a1.log");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script]).arg(dir.command("").get_program());
    Running(shell.current_dir(dir.path()).process_group(0).spawn().unwrap())
}

fn has_logged(dir: &TestDir, text: &str) -> bool {
    fs::read_to_string(dir.path().join("a1.log")).unwrap().contains(text)
}

#[test]
fn a_node_and_its_sentinel_go_on_after_the_signals_that_ask_for_a_reload() {
    let dir = TestDir::with_lab();
    let node = restart_a1(&dir, "true");
    until(|| is_ready(&dir, "a1"));
    let signals = [(Signal::HUP, "SIGHUP"), (Signal::USR1, "SIGUSR1"), (Signal::USR2, "SIGUSR2")];
    for (signal, name) in signals {
        kill_process_group(Pid::from_child(&node.0), signal).unwrap();
        until(|| has_logged(&dir, name) && is_ready(&dir, "a1"));
    }
    assert!(!has_logged(&dir, "has no sentinel"));
}

#[test]
fn a_node_tells_a_service_manager_whose_socket_is_abstract() {
    let dir = TestDir::with_lab();
    let name = format!("meridian-test-{}", std::process::id());
    let manager = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    manager.set_read_timeout(Some(TIMEOUT)).unwrap();
    let _node = restart_a1(&dir, &format!("export NOTIFY_SOCKET=@{name}"));
    let mut told = [0; 7];
    manager.recv(&mut told).unwrap();
    assert_eq!(&told, b"READY=1");
}

#[test]
fn connections_cannot_take_the_open_files_that_a_node_needs() {
    let dir = TestDir::with_lab();
    assert_eq!(restart_a1(&dir, "ulimit -n 1024").0.wait().unwrap().code(), Some(2));
    assert!(has_logged(&dir, "at least 4096 open files"));

    let _node = restart_a1(&dir, "ulimit -n 4096");
    until(|| is_ready(&dir, "a1"));
    let cluster = dir.cluster();
    let follow_feed = |_| {
        let (request, accept) = ("GET /v1/members/1/feed", "accept: text/event-stream\r\n");
        let (mut stream, mut status) = (None, [0; 12]);
        // A node that cannot serve just now closes the connection, which then does not count.
        until(|| {
            let opened = https_stream(&cluster, member(1), "a1", request, accept, "").unwrap();
            io::Read::read_exact(stream.insert(opened), &mut status).unwrap();
            &status != b"HTTP/1.1 503"
        });
        stream.filter(|_| &status != b"HTTP/1.1 429")
    };
    let open: Vec<_> = (0..300).map_while(follow_feed).collect();
    assert_eq!(open.len(), 256, "one caller gets half of the 512 connections");
    let (status, _) = https(&cluster, member(2), "a1", "GET /v1/status", &json!(null)).unwrap();
    assert_eq!(status, 200);
}

#[test]
fn a_node_starts_only_with_enough_open_files_for_its_partitions() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --partitions 8");
    let mut refused = restart_a1(&dir, "ulimit -n 4096");
    until(|| refused.0.try_wait().unwrap().is_some() || is_ready(&dir, "a1"));
    assert!(has_logged(&dir, "at least 4296 open files"));

    let _node = restart_a1(&dir, "ulimit -n 4296");
    until(|| is_ready(&dir, "a1"));
}
