//! The console's proxy, before a witness that poses as a data node, as every fake node does.

use std::io::{self, Write};
use std::net::TcpStream;

use ::console::Proxy;
use serde_json::Value;

use crate::fake::World;

fn get(proxy: &Proxy, node: &str, path: &str) -> Value {
    let (address, key) = proxy.link()["http://".len()..].split_once("/console/#").unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    let headers = format!("authorization: Bearer {key}\r\nmeridian-node: {node}");
    write!(socket, "GET {path} HTTP/1.1\r\n{headers}\r\nconnection: close\r\n\r\n").unwrap();
    let response = io::read_to_string(socket).unwrap();
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[test]
fn the_console_shows_no_balance_from_the_witness() {
    let mut world = World::start();
    world.start_witness();
    let proxy = Proxy::open(&world.cluster, 0, None).unwrap();
    let answer = get(&proxy, "witness", "/v1/accounts/1");
    assert_eq!(answer["reason"], "witness", "{answer}");
    assert_eq!(world.nodes[6].received(), 0, "the witness has learnt an account's number");
}

#[test]
fn the_console_does_not_take_the_witness_for_a_data_node() {
    let mut world = World::start();
    world.start_witness();
    let proxy = Proxy::open(&world.cluster, 0, None).unwrap();
    let gathered = get(&proxy, "", "/console/views");
    assert!(gathered["silent"]["witness"].is_string(), "{gathered}");
}
