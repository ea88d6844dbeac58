//! A topology's machines, with the sets that every packet and every tick asks for.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use super::voters::NodeSet;
use super::{Location, Machine, NODES_MAX, NodeId};

type ById = BTreeMap<NodeId, Machine>;

/// It is stored and sent as the map alone.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "ById", into = "ById")]
pub(crate) struct MachineList {
    by_id: ById,
    /// Site A, site B and the witness. They leave out any ID that is out of range.
    by_location: [NodeSet; 3],
    /// The latest version in which one of them joined.
    last_joined: u64,
}

impl MachineList {
    pub fn all(&self) -> NodeSet {
        self.by_location[0] | self.by_location[1] | self.by_location[2]
    }

    pub fn at(&self, location: Location) -> NodeSet {
        self.by_location[place(location)]
    }

    pub fn had_joined(&self, node: NodeId, version: u64) -> bool {
        self.all().has(node) && (self.last_joined <= version || self[&node].since <= version)
    }

    pub fn insert(&mut self, node: NodeId, machine: Machine) {
        self.by_id.insert(node, machine);
        *self = std::mem::take(&mut self.by_id).into();
    }

    pub fn remove(&mut self, node: &NodeId) {
        self.by_id.remove(node);
        *self = std::mem::take(&mut self.by_id).into();
    }
}

fn place(location: Location) -> usize {
    match location {
        Location::Site(site) => site as usize,
        Location::Witness => 2,
    }
}

impl From<ById> for MachineList {
    fn from(by_id: ById) -> Self {
        let (mut by_location, mut last_joined) = ([NodeSet::EMPTY; 3], 0);
        for (&node, machine) in by_id.range(NodeId(1)..=NodeId(NODES_MAX as u8)) {
            let nodes = &mut by_location[place(machine.location)];
            (*nodes, last_joined) = (nodes.with(node), machine.since.max(last_joined));
        }
        Self { by_id, by_location, last_joined }
    }
}

impl From<MachineList> for ById {
    fn from(list: MachineList) -> Self {
        list.by_id
    }
}

impl Deref for MachineList {
    type Target = ById;

    fn deref(&self) -> &ById {
        &self.by_id
    }
}
