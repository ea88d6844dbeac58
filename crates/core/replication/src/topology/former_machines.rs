//! The machines of every earlier version of the topology, which each data node stores. One history has one topology for
//! each version, so other machines under the same number prove a second history.
//!
//! A machine of a lost history may be of any version, so nothing is ever dropped. That takes about 40 bytes for each
//! change of machines. A node that has missed a version, or has started empty, learns it from its peers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{NodeId, Topology};

/// Each machine's ID, name and `since`.
type Machines = Vec<(NodeId, String, u64)>;

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FormerMachines(Vec<(RangeInclusive<u64>, Machines)>);

impl FormerMachines {
    pub fn note(&mut self, topology: &Topology) {
        self.push(topology.version, machines_of(topology));
    }

    fn push(&mut self, version: u64, machines: Machines) {
        let before =
            self.0.pop_if(|(versions, it)| versions.end() + 1 == version && *it == machines);
        let first = before.map_or(version, |(versions, _)| *versions.start());
        self.0.push((first..=version, machines));
    }

    /// This list, with the versions before `present` that only a peer's list has. Where the two differ, this one stands.
    pub fn completed_by(&self, theirs: &Self, present: u64) -> Self {
        let known: BTreeMap<_, _> =
            theirs.versions(present).chain(self.versions(u64::MAX)).collect();
        let mut completed = Self::default();
        known.into_iter().for_each(|(version, machines)| completed.push(version, machines.clone()));
        completed
    }

    fn versions(&self, before: u64) -> impl Iterator<Item = (u64, &Machines)> {
        self.0.iter().flat_map(move |(versions, machines)| {
            versions.clone().take_while(move |&it| it < before).map(move |it| (it, machines))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rule_out(&self, earlier: &Topology) -> bool {
        let known = self.0.iter().find(|(versions, _)| versions.contains(&earlier.version));
        known.is_some_and(|(_, machines)| *machines != machines_of(earlier))
    }
}

fn machines_of(topology: &Topology) -> Machines {
    topology.machines.iter().map(|(&node, it)| (node, it.name.clone(), it.since)).collect()
}
