//! Keeps the cluster file's list of nodes in step with the cluster, which has the last word on it.

use service::{NodeStatus, Status};

use crate::authority::Authority;
use crate::node::check_layout;
use crate::{Cluster, Error, Node, NodePlan};

impl Cluster {
    /// Takes the machines from a status, unless that is older than this. It saves nothing.
    ///
    /// A machine that is here already keeps its entry, and a replacement keeps the paths.
    pub fn follow(&mut self, status: &Status) -> Result<(), Error> {
        if status.topology_version > self.topology_version {
            // After a recovery, a machine that this file no longer lists may have to be removed a second time.
            let is_gone = |node: &&NodeStatus| node.machine.leaving && self.node(&node.name).is_err();
            let nodes = status.nodes.iter().filter(|node| !is_gone(node)).map(|node| self.entry_for(node));
            let nodes = nodes.collect::<Result<_, _>>()?;
            let next = Self { nodes, topology_version: status.topology_version, ..self.clone() };
            *self = check_layout(&next).map(|()| next)?;
        }
        Ok(())
    }

    /// Fails unless this machine could join, in place of any of its name, and be given a certificate here.
    pub fn check_newcomer(&self, plan: &NodePlan) -> Result<(), Error> {
        let mut next = self.clone();
        next.nodes.retain(|node| node.name != plan.name);
        next.nodes.push(plan.clone().lay_out(&self.file));
        check_layout(&next).and_then(|()| Authority::load(self).map(drop))
    }

    fn entry_for(&self, NodeStatus { name, site, machine, .. }: &NodeStatus) -> Result<Node, Error> {
        let known = self.node(name);
        let (Some(api), Some(peer), Ok(site)) = (machine.api.clone(), machine.peer.clone(), site.parse())
        else {
            return known.cloned();
        };
        let new = NodePlan { name: name.clone(), site, api, peer }.lay_out(&self.file);
        Ok(match known.cloned() {
            Ok(known) if known.since == machine.since => known,
            Ok(Node { cert, key, data, .. }) => Node { since: machine.since, cert, key, data, ..new },
            Err(_) => Node { since: machine.since, ..new },
        })
    }
}
