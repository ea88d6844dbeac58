//! Keeps the cluster file's list of nodes in step with the cluster, which has the last word on it.

use service::{NodeStatus, Status};

use crate::node::check_layout;
use crate::{Cluster, Error, LedgerChanged, Loss, Node, NodePlan, Predecessor};

impl Cluster {
    /// Takes the machines from a status, unless that is older than this. It saves nothing.
    ///
    /// A machine that is here already keeps its entry, and a replacement keeps the paths.
    pub fn follow(&mut self, status: &Status) -> Result<(), Error> {
        if status.topology_version > self.topology_version {
            *self = self.with_machines_of(status)?;
        }
        Ok(())
    }

    /// Takes the ID of the ledger that has replaced this one, and the machines from a status of
    /// that ledger. Its topology may have a lower version, since a restore begins again at 0. It
    /// saves nothing.
    pub fn adopt(&mut self, change: LedgerChanged, status: &Status) -> Result<(), Error> {
        let LedgerChanged { old, new, loss } = change;
        let predecessor = (loss != Loss::Unknown).then_some(Predecessor { ledger: old, loss });
        *self = Self { id: new, predecessor, ..self.with_machines_of(status)? };
        Ok(())
    }

    fn with_machines_of(&self, status: &Status) -> Result<Self, Error> {
        // After a recovery, a machine that this file no longer lists may have to be removed a
        // second time.
        let is_gone = |node: &&NodeStatus| node.machine.leaving && self.node(&node.name).is_err();
        let nodes =
            status.nodes.iter().filter(|node| !is_gone(node)).map(|node| self.entry_for(node));
        let nodes = nodes.collect::<Result<_, _>>()?;
        let next = Self { nodes, topology_version: status.topology_version, ..self.clone() };
        check_layout(&next.nodes, next.partitions).map(|()| next)
    }

    fn entry_for(
        &self,
        NodeStatus { name, site, machine, .. }: &NodeStatus,
    ) -> Result<Node, Error> {
        let known = self.node(name);
        let (Some(api), Some(peer), Ok(site)) =
            (machine.api.clone(), machine.peer.clone(), site.parse())
        else {
            return known.map(|known| Node { since: machine.since, ..known.clone() });
        };
        let new = NodePlan { name: name.clone(), site, api, peer }.lay_out(&self.file);
        Ok(match known.cloned() {
            Ok(known) if known.since == machine.since => known,
            Ok(Node { cert, key, data, .. }) => {
                Node { since: machine.since, cert, key, data, ..new }
            }
            Err(_) => Node { since: machine.since, ..new },
        })
    }
}
