//! The machines of the earlier versions that this process has had. One history has one topology for each version,
//! so other machines under the same number prove a second history. A version that the process has missed shows nothing.

use std::ops::RangeInclusive;

use super::{NodeId, Topology};

/// Each machine's ID, name and `since`.
type Machines = Vec<(NodeId, String, u64)>;

#[derive(Clone, Default)]
pub(crate) struct FormerMachines(Vec<(RangeInclusive<u64>, Machines)>);

impl FormerMachines {
    pub fn note(&mut self, topology: &Topology) {
        let (version, machines) = (topology.version, machines_of(topology));
        let before =
            self.0.pop_if(|(versions, it)| versions.end() + 1 == version && *it == machines);
        let first = before.map_or(version, |(versions, _)| *versions.start());
        self.0.push((first..=version, machines));
    }

    pub fn rule_out(&self, earlier: &Topology) -> bool {
        let known = self.0.iter().find(|(versions, _)| versions.contains(&earlier.version));
        known.is_some_and(|(_, machines)| *machines != machines_of(earlier))
    }
}

fn machines_of(topology: &Topology) -> Machines {
    topology.machines.iter().map(|(&node, it)| (node, it.name.clone(), it.since)).collect()
}
