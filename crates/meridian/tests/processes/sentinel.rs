//! Tests the sentinel, which closes a node's sockets when the node dies. The drill `leader-kill`
//! measures how much sooner that is than the kernel would.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use lab::{Machine, Target};
use rustix::process::{Pid, Signal, kill_process};
use rustls::{ClientConnection, StreamOwned};
use service::Caller;

use crate::harness::{TIMEOUT, TestDir, until};

fn a1() -> Target {
    Target::One("a1".parse::<Machine>().unwrap())
}

/// Returns the sentinel of a1, which is its only child.
fn sentinel(dir: &TestDir) -> Pid {
    let cluster_file = dir.lab().cluster_file().display().to_string();
    let processes = || fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let is_a1 = |command: String| command.contains(&cluster_file) && command.contains("\0a1\0");
    let node =
        processes().find(|process| fs::read_to_string(process.join("cmdline")).is_ok_and(is_a1));
    let parent = format!("\nPPid:\t{}\n", node.unwrap().file_name().unwrap().display());
    let is_child = |status: String| status.contains(&parent);
    let child =
        processes().find(|process| fs::read_to_string(process.join("status")).is_ok_and(is_child));
    Pid::from_raw(child.unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap()).unwrap()
}

fn open_files(process: Pid) -> usize {
    fs::read_dir(format!("/proc/{}/fd", process.as_raw_nonzero())).map_or(0, Iterator::count)
}

/// Opens a member's connection to a1, and returns once a1 has answered on it.
fn connect(dir: &TestDir) -> TcpStream {
    let cluster = dir.cluster();
    let address: SocketAddr = cluster.node("a1").unwrap().api.parse().unwrap();
    let mut config = (*cluster.api_client_tls(Caller::Operator).unwrap()).clone();
    config.alpn_protocols.clear();
    let tls = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    stream.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "GET /v1/status HTTP/1.1\r\nhost: {address}\r\n\r\n").unwrap();
    stream.read_exact(&mut [0]).unwrap();
    stream.sock
}

/// The node is paused, so it closes nothing by itself.
#[test]
fn the_sentinel_closes_the_ports_and_connections_of_a_node_that_cannot() {
    let dir = TestDir::with_lab();
    let (sentinel, node) = (sentinel(&dir), dir.cluster().node("a1").unwrap().clone());
    let before = open_files(sentinel);
    let mut connections: Vec<_> = (0..20).map(|_| connect(&dir)).collect();
    until(|| open_files(sentinel) >= before + 10);
    dir.lab().pause(a1()).unwrap();
    kill_process(sentinel, Signal::VTALARM).unwrap();
    connections[0].read_to_end(&mut Vec::new()).unwrap();
    for port in [&node.api, &node.peer] {
        assert_eq!(TcpStream::connect(port).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    }
}

#[test]
fn the_sentinel_keeps_no_closed_connection_and_does_not_outlive_its_node() {
    let dir = TestDir::with_lab();
    let sentinel = sentinel(&dir);
    let before = open_files(sentinel);
    let connections: Vec<_> = (0..20).map(|_| connect(&dir)).collect();
    until(|| open_files(sentinel) >= before + 10);
    drop(connections);
    until(|| open_files(sentinel) <= before);
    dir.lab().kill(a1()).unwrap();
    until(|| open_files(sentinel) == 0);
}

#[test]
fn a_node_serves_without_its_sentinel() {
    let dir = TestDir::with_lab();
    kill_process(sentinel(&dir), Signal::KILL).unwrap();
    for _ in 0..3 {
        connect(&dir);
    }
}
