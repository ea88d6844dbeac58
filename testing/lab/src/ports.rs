//! A lab's addresses, which use one block of loopback ports that is chosen when the lab is created.
//!
//! Ports that the kernel picks are not suitable, because any outgoing connection could take a
//! node's port while the node is down. The block therefore lies outside the kernel's ephemeral
//! range. The relay listens in the block for as long as the lab is up, which stops other labs from
//! choosing it even while every node is down.
//!
//! Nothing protects the ports of a lab that is down. So labs that come and go side by side, as in the
//! tests, each get a network of their own through [`NETWORK_VARIABLE`].

use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::{env, fs, mem};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::Machine;

const BLOCK_LEN: u16 = 16;
const CANDIDATES: RangeInclusive<u16> = 10_000..=65_000;

/// If this environment variable is `N`, a new lab listens at 127.N.0.1 instead of 127.0.0.1.
pub const NETWORK_VARIABLE: &str = "MERIDIAN_LAB_NETWORK";

/// It is stored as one number, with the network above the 16 bits of the port.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(from = "u32", into = "u32")]
pub(crate) struct Ports {
    /// The second byte of the addresses.
    network: u8,
    first: u16,
}

impl From<u32> for Ports {
    fn from(stored: u32) -> Self {
        Self { network: (stored >> 16) as u8, first: stored as u16 }
    }
}

impl From<Ports> for u32 {
    fn from(Ports { network, first }: Ports) -> Self {
        Self::from(network) << 16 | Self::from(first)
    }
}

impl Ports {
    pub fn find_free() -> Result<Self> {
        let network = env::var(NETWORK_VARIABLE).map_or(Ok(0), |number| number.parse());
        Self::find_free_in(network.with_context(|| format!("{NETWORK_VARIABLE} must be 0 to 255"))?)
    }

    /// Another block at the same addresses, for which the lab's certificates are still valid.
    pub fn find_another(self) -> Result<Self> {
        Self::find_free_in(self.network)
    }

    fn find_free_in(network: u8) -> Result<Self> {
        let ephemeral = ephemeral_range().unwrap_or(32_768..=60_999);
        let firsts = CANDIDATES.step_by(BLOCK_LEN.into());
        let mut blocks: Vec<_> = firsts.map(|first| Self { network, first }).collect();
        blocks.shuffle(&mut rand::rng());
        // On some machines the ephemeral range covers nearly every port. A block inside that range
        // is then better than none.
        blocks.sort_by_key(|block| block.ports().any(|port| ephemeral.contains(&port)));
        blocks
            .into_iter()
            .find(|block| block.claim() && block.is_free())
            .with_context(|| format!("there are no free ports on 127.{network}.0.1"))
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

    /// The address of a site's ISO 20022 relay or gateway. No machine has its host.
    pub fn iso20022(self, site: config::Site, place: u8) -> SocketAddr {
        self.address(200 + site as u8, 1 + place, 1)
    }

    /// Connecting here makes the relay read the lab's state again.
    pub fn relay_control(self) -> SocketAddr {
        self.address(0, 1, 0)
    }

    fn address(self, address_group: u8, host: u8, offset: u8) -> SocketAddr {
        ([127, self.network, address_group, host], self.first + u16::from(offset)).into()
    }

    fn ports(self) -> impl Iterator<Item = u16> {
        self.first..self.first + BLOCK_LEN
    }

    /// Reserves the block until the relay listens in it, by binding an abstract Unix socket. The
    /// kernel releases that when this process ends.
    pub fn claim(self) -> bool {
        let name = unix::SocketAddr::from_abstract_name(format!("meridian-lab-{}", self.first));
        name.and_then(|name| UnixDatagram::bind_addr(&name)).map(mem::forget).is_ok()
    }

    fn is_free(self) -> bool {
        self.ports().all(|port| TcpListener::bind((self.relay_control().ip(), port)).is_ok())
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
        let blocks: BTreeSet<_> = (0..200).map(|_| Ports::find_free().unwrap().first).collect();
        assert_eq!(blocks.len(), 200);
    }
}
