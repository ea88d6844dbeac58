//! A lab's addresses, which use one block of loopback ports that is chosen when the lab is created.
//!
//! Ports that the kernel picks are not suitable, because any outgoing connection could take a
//! node's port while the node is down. The block therefore lies outside the kernel's ephemeral
//! range. The relay listens in the block for as long as the lab is up, which stops other labs from
//! choosing it even while every node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::{fs, mem};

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
        // On some machines the ephemeral range covers nearly every port. A block inside that range
        // is then better than none.
        blocks.sort_by_key(|block| block.ports().any(|port| ephemeral.contains(&port)));
        blocks
            .into_iter()
            .find(|block| block.claim() && block.is_free())
            .context("there are no free ports on 127.0.0.1")
    }

    pub fn api(self, machine: Machine) -> SocketAddr {
        self.address(address_group(machine), 1, 1 + slot(machine))
    }

    pub fn peer(self, machine: Machine) -> SocketAddr {
        self.address(address_group(machine), 1, 9 + slot(machine))
    }

    /// Returns the relay's address at which `from` reaches `to`. All of 127.0.0.0/8 is loopback, so
    /// the IP address can identify the caller.
    pub fn relayed(self, from: Machine, to: Machine) -> SocketAddr {
        self.address(address_group(to), 11 + 8 * address_group(from) + slot(from), 9 + slot(to))
    }

    /// Connecting here makes the relay read the lab's state again.
    pub fn relay_control(self) -> SocketAddr {
        self.address(0, 1, 0)
    }

    fn address(self, address_group: u8, host: u8, offset: u8) -> SocketAddr {
        (Ipv4Addr::new(127, 0, address_group, host), self.0 + u16::from(offset)).into()
    }

    fn ports(self) -> impl Iterator<Item = u16> {
        self.0..self.0 + BLOCK_LEN
    }

    /// Reserves the block until the relay listens in it, by binding an abstract Unix socket. The
    /// kernel releases that when this process ends.
    pub fn claim(self) -> bool {
        let name = unix::SocketAddr::from_abstract_name(format!("meridian-lab-{}", self.0));
        name.and_then(|name| UnixDatagram::bind_addr(&name)).map(mem::forget).is_ok()
    }

    fn is_free(self) -> bool {
        self.ports().all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
    }
}

/// A block has ports for three machines in each site. Each further group of three reuses those
/// ports at another IP address. Returns the machine's group.
fn address_group(machine: Machine) -> u8 {
    (machine.number - 1) / 3
}

fn slot(machine: Machine) -> u8 {
    3 * machine.site() as u8 + (machine.number - 1) % 3
}

fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once(char::is_whitespace)?;
    Some(first.parse().ok()?..=last.trim().parse().ok()?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::Ports;

    #[test]
    fn labs_that_are_created_together_get_different_ports_though_none_listens_yet() {
        let blocks: BTreeSet<_> = (0..200).map(|_| Ports::find_free().unwrap().0).collect();
        assert_eq!(blocks.len(), 200);
    }
}
