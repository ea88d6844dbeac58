//! One node's entry in the cluster file, and the validation of the list of nodes.

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::{Credentials, Error};

const SITE_MACHINES_MIN: usize = 3;
const NODES_MAX: usize = 63;
/// Each pair of partitions exchanges messages, so the cost grows quadratically. This limit catches a
/// typing mistake that would make the cluster unusable.
const PARTITIONS_MAX: u16 = 256;
const NAME_LENGTH_MAX: usize = 32;

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub site: Site,
    /// The version of the topology in which this machine joined. It distinguishes the machine from
    /// an earlier one with the same name.
    #[serde(default)]
    pub since: u64,
    /// Where members and operators reach it, as `HOST:PORT`.
    pub api: String,
    /// Where the other nodes reach it, as `HOST:PORT`.
    pub peer: String,
    pub cert: PathBuf,
    pub key: PathBuf,
    /// The directory that holds its whole durable state.
    pub data: PathBuf,
    /// The node's process ID, which only a lab records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
}

impl Node {
    /// The name by which TLS knows this node, at whatever address and through whatever relay.
    ///
    /// # Panics
    /// If `name` was changed to one that a cluster file may not hold.
    pub fn server_name(&self) -> ServerName<'static> {
        server_name(&self.name).expect("a node's name is a DNS label")
    }

    pub(crate) fn credentials(&self) -> Credentials {
        Credentials { cert: self.cert.clone(), key: self.key.clone() }
    }

    /// Returns the host names and addresses that go in the node's certificate.
    #[cfg(feature = "authority")]
    pub(crate) fn certified_names(&self) -> Vec<String> {
        let hosts = [&self.api, &self.peer].into_iter().filter_map(|address| host(address));
        hosts
            .map(str::to_owned)
            .chain([dns_name(&self.name)])
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }
}

/// What must be chosen about a node before its cluster is created.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct NodePlan {
    pub name: String,
    pub site: Site,
    pub api: String,
    pub peer: String,
}

impl NodePlan {
    /// Returns the node's entry, with its files in `nodes/NAME/` next to the cluster file.
    pub(crate) fn lay_out(self, file: &Path) -> Node {
        let Self { name, site, api, peer } = self;
        let directory = file.with_file_name("nodes").join(&name);
        let Credentials { cert, key } = Credentials::named(&directory, "node");
        Node { name, site, since: 0, api, peer, cert, key, data: directory.join("data"), pid: None }
    }
}

/// Returns the same name as [`Node::server_name`], for a node that is not in the cluster file.
pub fn server_name(name: &str) -> Option<ServerName<'static>> {
    dns_name(name).try_into().ok()
}

/// Returns a node's TLS name. It is under `.invalid`, so it cannot be the name of a real host.
fn dns_name(name: &str) -> String {
    format!("{name}.node.meridian.invalid")
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Site {
    A,
    B,
    Witness,
}

impl Site {
    pub fn name(self) -> &'static str {
        match self {
            Self::A => "a",
            Self::B => "b",
            Self::Witness => "witness",
        }
    }
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl FromStr for Site {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut sites = [Self::A, Self::B, Self::Witness].into_iter();
        sites.find(|site| site.name() == name).ok_or("a site is a, b or witness")
    }
}

pub(crate) fn check_layout(nodes: &[Node], partitions: NonZeroU16) -> Result<(), Error> {
    if partitions.get() > PARTITIONS_MAX {
        return Err(Error::Layout(format!("a cluster has at most {PARTITIONS_MAX} partitions")));
    }
    check_sites(nodes).and(check_names(nodes)).and(check_addresses(nodes)).map_err(Error::Layout)
}

fn check_sites(nodes: &[Node]) -> Result<(), String> {
    let machines = |site| nodes.iter().filter(|node| node.site == site).count();
    if let Some(site) =
        [Site::A, Site::B].into_iter().find(|&site| machines(site) < SITE_MACHINES_MIN)
    {
        Err(format!(
            "site {site} needs at least {SITE_MACHINES_MIN} machines, and has {}",
            machines(site)
        ))
    } else if machines(Site::Witness) != 1 {
        Err(format!("a cluster has exactly one witness, and this has {}", machines(Site::Witness)))
    } else if nodes.len() > NODES_MAX {
        Err(format!("a cluster has at most {NODES_MAX} nodes, and this has {}", nodes.len()))
    } else {
        Ok(())
    }
}

fn check_names(nodes: &[Node]) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for Node { name, .. } in nodes {
        check_name(name)?;
        if !seen.insert(name) {
            return Err(format!("two nodes are named {name}"));
        }
    }
    Ok(())
}

pub fn check_name(name: &str) -> Result<(), String> {
    let plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    if !plain || !(1..=NAME_LENGTH_MAX).contains(&name.len()) || name.trim_matches('-') != name {
        return Err(format!(
            "{name:?} cannot name a node; use up to {NAME_LENGTH_MAX} lower-case letters, digits \
             and hyphens, with no hyphen at either end"
        ));
    }
    Ok(())
}

fn check_addresses(nodes: &[Node]) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for Node { name, api, peer, .. } in nodes {
        for address in [api, peer] {
            check_address(name, address)?;
            if !seen.insert(address) {
                return Err(format!(
                    "the address {address} is used twice, the second time by {name}"
                ));
            }
        }
    }
    Ok(())
}

pub fn check_address(name: &str, address: &str) -> Result<(), String> {
    host(address).map(drop).ok_or_else(|| {
        format!("{name} has the address {address:?}; write HOST:PORT, as in 10.0.0.1:7400 or [fd00::1]:7400")
    })
}

/// The host of a well-formed `HOST:PORT`.
fn host(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    let host = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.strip_suffix(']')?,
        None if host.contains(':') => return None,
        None => host,
    };
    (port.parse::<u16>().is_ok_and(|port| port > 0) && ServerName::try_from(host).is_ok())
        .then_some(host)
}
