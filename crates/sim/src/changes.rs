//! An operator who replaces, adds and removes machines, and the hardware that follows what the cluster decides.

use std::mem;

use replication::{Address, Change, ChangeRefused, Location, NodeId, Topology};

use crate::audit::View;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::ghost::Ghost;
use crate::machine::Machine;
use crate::nodes::{self, A, ALL, B, Nodes, name};
use crate::tally::Seen;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    pub fn replacement_of(&mut self, node: Nodes) -> Change {
        let (name, since) = self.identify(node.id());
        Change::Replace { name, since, address: self.new_address() }
    }

    /// Of the machine whose ID is the lowest that is free, since that is the one that it will get.
    pub fn addition(&mut self) -> Option<Change> {
        let node = (self.setup.room - self.setup.nodes).iter().next()?;
        let Location::Site(site) = nodes::location(node) else { return None };
        Some(Change::Add { name: name(node).to_owned(), site, address: self.new_address() })
    }

    pub fn removal_of(&self, node: Nodes) -> Change {
        let (name, since) = self.identify(node.id());
        Change::Remove { name, since }
    }

    /// Asks each of these nodes once.
    pub fn ask(&mut self, nodes: Nodes, change: &Change) -> Result<(), ChangeRefused> {
        say!(self, Story, "an operator ASKS {} for {change:?}", nodes & self.running());
        let now = self.now;
        for node in ((nodes & self.running()) - self.strangers()).iter() {
            let process = self.machine_mut(node).process.as_mut().expect("it runs");
            process.turn_at = now;
            process.node.replicator_mut().change_machines(change)?;
        }
        Ok(())
    }

    pub fn change_at_random(&mut self, node: NodeId) {
        let one = Nodes::from(node) & self.setup.nodes;
        // A machine's name and site follow from its ID here, so the free IDs must not change under an addition.
        let is_steady =
            self.setup.nodes.iter().all(|it| self.topology.machine(it).is_some_and(|it| !it.leaving));
        match self.dice.within(0..3) {
            _ if one.is_empty() || !self.ledgers.machines_may_change() => {}
            0 => self.replace_if_survivable(one),
            1 if is_steady => self.addition().into_iter().for_each(|addition| _ = self.ask(ALL, &addition)),
            _ => _ = self.ask(ALL, &self.removal_of(one)),
        }
    }

    /// The machine may be dead, or only out of the leader's sight.
    fn replace_if_survivable(&mut self, node: Nodes) {
        match self.dice.within(0..3) {
            0 => self.kill(node),
            1 => self.cut(node, ALL),
            _ => self.cut(node, self.leader(ledger::PartitionId(0)).into_iter().collect()),
        }
        self.wait(150..=400);
        let has_no_data = self.strangers().has(node.id()) && !self.is_of_active(node.id());
        if (has_no_data || self.may_lose_disk(node)) && !(node & self.setup.nodes).is_empty() {
            let replacement = self.replacement_of(node);
            if self.ask(ALL, &replacement).is_ok() {
                self.doomed = self.doomed | node;
            }
        }
    }

    fn identify(&self, node: NodeId) -> (String, u64) {
        (name(node).to_owned(), self.topology.machine(node).expect("it is in the cluster").since)
    }

    fn new_address(&mut self) -> Address {
        let host = self.dice.nonce();
        Address { api: format!("{host:x}:1"), peer: format!("{host:x}:2") }
    }

    /// Holds a node's topology against every other's, and brings in the machines that it is the first to name.
    pub fn follow_topology(&mut self, node: NodeId) {
        let Some(topology) = self.node(node).map(|it| it.replicator().topology().clone()) else { return };
        let first = self.audit.topologies.entry(topology.version()).or_insert_with(|| topology.clone());
        check!(
            *first == topology,
            "{} has another version {} of the topology",
            name(node),
            topology.version()
        );
        if topology.version() <= self.topology.version() {
            return;
        }
        let before = mem::replace(&mut self.topology, Topology::clone(&topology));
        say!(self, Story, "the topology is at version {}", topology.version());
        let moved = topology.groups().any(|group| before.replicas(group) != topology.replicas(group));
        self.trace.tally.note_if(moved, Seen::ReplicaMoved);
        for node in self.setup.room.those(|_| self.ledgers.machines_may_change()).iter() {
            let [was, is] = [&before, &*topology].map(|it| it.machine(node).map(|machine| machine.since));
            if was != is {
                self.swap_machine(node, was.is_some(), is.is_some());
            }
        }
    }

    /// The one that goes is not switched off: it haunts whom it can still reach.
    fn swap_machine(&mut self, node: NodeId, goes: bool, comes: bool) {
        let (one, blank) = (Nodes::from(node), Machine::new(node, &self.setup, self.topology.clone(), false));
        let blank = Machine { ledger: self.ledgers.current, ..blank };
        if self.strangers().has(node) {
            self.spoil_disk(node, BadDisk::Empty);
            self.machine_mut(node).ledger = self.ledgers.current;
        }
        let seen = match (goes, comes) {
            (true, true) => Seen::MachineReplaced,
            (true, false) => Seen::MachineRemoved,
            (false, _) => Seen::MachineAdded,
        };
        say!(self, Story, "{one}: {seen:?}");
        self.trace.tally.note(seen);
        self.setup.nodes = if comes { self.setup.nodes | one } else { self.setup.nodes - one };
        self.doomed = self.doomed - one;
        if goes {
            self.lay_ghost();
        }
        let (old, view): (_, View) = (mem::replace(self.machine_mut(node), blank), self.take_view(node));
        if goes && comes {
            self.machine_mut(node).lost = old.disks().cloned().collect();
        }
        if goes {
            let friends = self.setup.nodes.those(|other| self.network.connects(node, other));
            self.ghost = Some(Ghost::new(old, view, friends));
        }
        // A new machine has new cables, but does not bridge a cut between the sites.
        let beyond = if self.network.sites_are_cut() {
            if A.has(node) {
                B
            } else if B.has(node) {
                A
            } else {
                Nodes(0)
            }
        } else {
            Nodes(0)
        };
        self.join(one, ALL - beyond);
        self.start(one);
    }
}
