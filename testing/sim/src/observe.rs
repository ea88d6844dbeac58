//! Functions with which scripts and checks observe the state of the cluster.

use std::ops::RangeInclusive;

use ledger::PartitionId;
use replication::simulation::ReplicaProbe;
use replication::{NodeId, Replicator, Route, Site};

use crate::invariants::{group, voters};
use crate::nodes::{Nodes, W, name};
use crate::rng::Purpose;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    /// Lets a random number of milliseconds pass.
    pub fn wait(&mut self, millis: RangeInclusive<u64>) {
        let span = self.streams.of(Purpose::Waits).millis(millis);
        self.run(span);
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        self.setup.placement.all()
    }

    /// Returns the six nodes that hold the partition's data.
    pub fn replicas_of(&self, partition: PartitionId) -> Nodes {
        self.topology.replicas(group(partition)).into_iter().collect()
    }

    /// Returns the partition's voters in a healthy cluster: two in each site, and the witness.
    pub fn usual_voters(&self, partition: PartitionId) -> Nodes {
        let replicas = self.topology.replicas(group(partition));
        replicas.chunks(3).flat_map(|site| &site[..2]).copied().collect::<Nodes>() | W
    }

    pub fn replicator(&self, node: NodeId) -> &Replicator {
        self.node(node).expect("it is running").replicator()
    }

    /// Returns `None` if the node is down or is not in the partition's group.
    pub fn replica(&self, node: NodeId, partition: PartitionId) -> Option<&ReplicaProbe> {
        self.view(node).replicas.get(partition.index())?.as_ref()
    }

    /// Of the nodes that believe that they lead the partition, returns the one with the latest
    /// term.
    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        let term =
            |node| self.replica(node, partition).filter(|it| it.leads).map(|it| (it.term, node));
        self.setup.nodes.iter().filter_map(term).max().map(|(_, node)| node)
    }

    /// Returns the voters according to the leader, or `None` if there is no leader or the voters
    /// are changing.
    pub fn voters(&self, partition: PartitionId) -> Option<Nodes> {
        self.replica(self.leader(partition)?, partition).filter(|leader| !leader.joint).map(voters)
    }

    /// Whether the node knows of a leader for every partition.
    pub fn serves(&self, node: NodeId) -> bool {
        self.partitions()
            .all(|it| matches!(self.replicator(node).route(group(it)), Route::Leader { .. }))
    }

    pub fn any_grant_is_held(&self) -> bool {
        Site::BOTH.into_iter().any(|site| self.may_hold_grant(site))
    }

    /// Whether any node or disk says that this site holds the grant.
    pub fn may_hold_grant(&self, site: Site) -> bool {
        self.machines.iter().any(|machine| {
            let disks =
                machine.disks().filter(|disk| disk.metadata.ledger == Some(self.ledgers.active));
            let mut grants = disks.map(|disk| disk.grant()).chain([self.view(machine.id).grant]);
            grants.any(|grant| grant.holder() == Some(site))
        })
    }

    /// Writes the state of every replica to the trace, to help in finding out why a run is stuck.
    pub fn describe(&mut self) {
        for node in self.running().iter() {
            let status = self.node(node).expect("it is running").status();
            let grant = self.view(node).grant;
            say!(
                self,
                Events,
                "{}: {:?}, {grant:?}, waiting for {:?}",
                name(node),
                status.mode,
                status.waiting_for
            );
        }
        for partition in self.partitions() {
            let reference = self.invariants.reference(partition);
            let (last, logged, receipted) =
                (reference.last_index(), reference.logged(), reference.receipted());
            say!(
                self,
                Events,
                "p{}: {last} entries are committed, through epoch {logged} and receipt {receipted}",
                partition.0
            );
            for node in self.setup.nodes.iter() {
                if let Some(replica) = self.replica(node, partition).cloned() {
                    say!(self, Events, "p{}: {} is {replica:?}", partition.0, name(node));
                }
                let progress = self
                    .executor(node, partition)
                    .map(|it| (it.logged(), it.sent(), it.partition().epoch(), it.stable()));
                if let Some((logged, sent, finished, stable)) = progress {
                    say!(
                        self,
                        Events,
                        "p{}: {} has taken epoch {logged}, finished {finished}, is at {sent:?}, and knows {stable} to be stable",
                        partition.0,
                        name(node)
                    );
                }
            }
        }
    }
}
