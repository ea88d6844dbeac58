//! Updates the cluster file's list of nodes from the running cluster's topology, which is the
//! source of truth.

use service::{NodeStatus, Status};

use crate::node::check_layout;
use crate::{Cluster, Error, LedgerChanged, Node, NodePlan, Takeover};

impl Cluster {
    /// Takes the list of machines from `status`, if its topology is newer than this file's. It does
    /// not save the file.
    ///
    /// A machine that is already listed keeps its entry, and a replacement machine keeps the paths
    /// of the machine that it replaced.
    pub fn follow(&mut self, status: &Status) -> Result<(), Error> {
        if status.lost_ledger > self.lost_ledger() {
            self.lost_ledger = status.lost_ledger;
        }
        if status.topology_version > self.topology_version {
            *self = self.with_machines_of(status)?;
        }
        self.recoveries.extend(&status.recoveries);
        Ok(())
    }

    /// Switches to the ledger that has replaced this one, and takes the machines from a status of
    /// that ledger. The new topology may have a lower version, because a restore starts again at 0.
    /// It does not save the file.
    pub fn adopt(&mut self, change: LedgerChanged, status: &Status) -> Result<(), Error> {
        *self = self.with_machines_of(status)?;
        let LedgerChanged { new, loss, .. } = change;
        self.succeed(new, Takeover::Heard { loss, lost_ledger: status.lost_ledger });
        self.recoveries.extend(&status.recoveries);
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
