//! The machines of the earlier versions that this node has had, which it stores. One history has one topology for each
//! version, so other machines under the same number prove a second history. A version that it has missed shows nothing.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{NodeId, Topology};

/// How many changes of machines are remembered. The list is part of every write of the node's state.
const CHANGES_KEPT: usize = 64;

/// Each machine's ID, name and `since`.
type Machines = Vec<(NodeId, String, u64)>;

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct FormerMachines(Vec<(RangeInclusive<u64>, Machines)>);

impl FormerMachines {
    pub fn note(&mut self, topology: &Topology) {
        let (version, machines) = (topology.version, machines_of(topology));
        let before =
            self.0.pop_if(|(versions, it)| versions.end() + 1 == version && *it == machines);
        let first = before.map_or(version, |(versions, _)| *versions.start());
        self.0.push((first..=version, machines));
        self.0.drain(..self.0.len().saturating_sub(CHANGES_KEPT));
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
