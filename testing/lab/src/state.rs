//! What a lab remembers between commands, in `state.json`.
//!
//! Each command is a separate process, so this file is all the state that a lab has. It is replaced
//! atomically, so a reader needs no lock.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::gray::GrayFaults;
use crate::ports::Ports;
use crate::process::Process;
use crate::{Link, Machine, Roster, Target};

const FILE: &str = "state.json";

/// The one-way delays between machines.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Delays {
    pub link: Duration,
    pub witness: Duration,
    #[serde(default)]
    pub within_site: Duration,
}

impl Default for Delays {
    fn default() -> Self {
        Self {
            link: Duration::from_millis(1),
            witness: Duration::from_millis(5),
            within_site: Duration::ZERO,
        }
    }
}

impl Delays {
    pub(crate) fn between(self, from: Machine, to: Machine) -> Duration {
        if [from, to].contains(&Machine::STANDBY) {
            crate::standby::FAR_DELAY
        } else if from.site() == to.site() {
            self.within_site
        } else if [from, to].contains(&Machine::WITNESS) {
            self.witness
        } else {
            self.link
        }
    }
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct State {
    pub roster: Roster,
    pub ports: Ports,
    /// In a standby, those of the lab that it follows.
    #[serde(default)]
    pub ledger_ports: Option<Ports>,
    /// How often each machine has been replaced.
    pub replacements: BTreeMap<Machine, u8>,
    pub delays: Delays,
    /// Senders and receivers between which nothing passes.
    pub cuts: BTreeSet<(Machine, Machine)>,
    #[serde(default)]
    pub gray: GrayFaults,
    /// How often the relay has been asked to close every connection.
    #[serde(default)]
    pub resets: u64,
    /// `None` while the lab is down.
    pub relay: Option<Process>,
    /// The last process started on each machine, running or not.
    pub processes: BTreeMap<Machine, Process>,
    /// Likewise for each ISO 20022 gateway and relay, by its name.
    #[serde(default)]
    pub services: BTreeMap<String, Process>,
}

impl State {
    pub fn new(roster: Roster, ports: Ports) -> Self {
        Self {
            roster,
            ports,
            ledger_ports: None,
            replacements: [].into(),
            delays: Delays::default(),
            cuts: [].into(),
            gray: GrayFaults::default(),
            resets: 0,
            relay: None,
            processes: [].into(),
            services: [].into(),
        }
    }

    pub fn api(&self, machine: Machine) -> SocketAddr {
        self.moved(machine, self.ports.api(machine))
    }

    pub fn peer(&self, machine: Machine) -> SocketAddr {
        self.moved(machine, self.ports.peer(machine))
    }

    /// Returns a machine's present address. Each replacement has the same ports at another loopback
    /// address.
    fn moved(&self, machine: Machine, first: SocketAddr) -> SocketAddr {
        let IpAddr::V4(host) = first.ip() else { return first };
        let [loopback, network, address_group, host] = host.octets();
        let network = network.wrapping_add(self.replacements.get(&machine).copied().unwrap_or(0));
        ([loopback, network, address_group, host], first.port()).into()
    }

    pub fn exists(directory: &Path) -> bool {
        directory.join(FILE).exists()
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE);
        let text =
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("{} is damaged", path.display()))
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        let (path, draft) = (directory.join(FILE), directory.join("state.draft"));
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")
            .and_then(|()| fs::rename(&draft, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Each sender and receiver on the link, in both directions.
    pub fn both_ways(&self, link: Link) -> impl Iterator<Item = (Machine, Machine)> + use<> {
        self.roster.pairs(link).chain(self.roster.pairs(link.reversed()))
    }

    pub fn clear_faults(&mut self) {
        self.cuts.clear();
        self.gray = GrayFaults::default();
    }

    pub fn processes_of(&self, target: Target) -> Vec<Process> {
        self.roster.of(target).filter_map(|machine| self.processes.get(&machine).cloned()).collect()
    }
}
