//! A lab's addresses: one block of loopback ports, chosen once.
//!
//! A port that the kernel picks would not do: while a node is down, any outgoing connection could
//! take it. So the block lies outside the range that the kernel picks from. The relay listens in the
//! block for as long as the lab is up, which keeps other labs out even while every node is dead.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::Machine;

const BLOCK_LEN: u16 = 16;
const CANDIDATES: RangeInclusive<u16> = 10_000..=65_000;

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct Ports(u16);

impl Ports {
    pub fn find_free() -> Result<Self> {
        let ephemeral = ephemeral_range().unwrap_or(32_768..=60_999);
        let mut blocks: Vec<_> = CANDIDATES.step_by(BLOCK_LEN.into()).map(Self).collect();
        blocks.shuffle(&mut rand::rng());
        // Some machines give the kernel nearly every port; a block that it may use is better than none.
        blocks.sort_by_key(|block| block.ports().any(|port| ephemeral.contains(&port)));
        blocks.into_iter().find(|block| block.is_free()).context("there are no free ports on 127.0.0.1")
    }

    pub fn api(self, machine: Machine) -> SocketAddr {
        self.address(1, 1 + machine.index())
    }

    pub fn peer(self, machine: Machine) -> SocketAddr {
        self.address(1, 9 + machine.index())
    }

    /// Where `from` dials `to`. All of 127/8 is loopback, so the address names the caller.
    pub fn relayed(self, from: Machine, to: Machine) -> SocketAddr {
        self.address(11 + from.index() as u8, 9 + to.index())
    }

    /// Connecting here makes the relay read the lab's state again.
    pub fn relay_bell(self) -> SocketAddr {
        self.address(1, 0)
    }

    fn address(self, host: u8, offset: usize) -> SocketAddr {
        (Ipv4Addr::new(127, 0, 0, host), self.0 + offset as u16).into()
    }

    fn ports(self) -> impl Iterator<Item = u16> {
        self.0..self.0 + BLOCK_LEN
    }

    fn is_free(self) -> bool {
        self.ports().all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
    }
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once(char::is_whitespace)?;
    Some(first.parse().ok()?..=last.trim().parse().ok()?)
}
