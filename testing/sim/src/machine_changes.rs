//! Replacing, adding and removing machines. A simulated operator asks for these changes, and the
//! simulator installs or retires a machine once the cluster's topology says so.

use std::mem;

use std::time::Duration;

use ledger::PartitionId;
use replication::{Address, Change, ChangeRefused, Location, NodeId, Topology};
use service::{Call, Caller, MachineChange, Reply};

use crate::coverage::Seen;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::invariants::NodeView;
use crate::machine::Machine;
use crate::nodes::{self, A, ALL, B, Nodes, name};
use crate::trace::say;
use crate::world::World;
use crate::zombie::Zombie;

/// The partition whose log decides the topology.
const TOPOLOGY_PARTITION: PartitionId = PartitionId(0);

impl World<'_> {
    pub fn replacement_of(&mut self, node: Nodes) -> Change {
        let stopped =
            (self.setup.nodes - self.running()).iter().map(|it| name(it).into()).collect();
        let (name, since) = self.identify(node.id());
        Change::Replace { name, since, address: self.new_address(), stopped }
    }

    /// Returns a change that adds a machine. The machine is named after the lowest free node ID,
    /// because that is the ID that the cluster will give it.
    pub fn addition(&mut self) -> Option<Change> {
        let node = (self.setup.possible_nodes - self.setup.nodes).iter().next()?;
        let Location::Site(site) = nodes::location(node) else { return None };
        Some(Change::Add { name: name(node).to_owned(), site, address: self.new_address() })
    }

    pub fn removal_of(&self, node: Nodes) -> Change {
        let (name, since) = self.identify(node.id());
        Change::Remove { name, since }
    }

    /// Asks the replicator of each of these nodes for the change, once and directly, so that a
    /// script can see exactly why it is refused.
    pub fn ask(&mut self, nodes: Nodes, change: &Change) -> Result<(), ChangeRefused> {
        say!(self, Events, "an operator ASKS {} for {change:?}", nodes & self.running());
        self.changes.push(change.clone());
        let now = self.now;
        for node in ((nodes & self.running()) - self.outsiders()).iter() {
            let process = self.machine_mut(node).process.as_mut().expect("it runs");
            process.wake(now);
            process.node.replication.replicator_mut().change_machines(change)?;
        }
        Ok(())
    }

    /// Asks for a new change, or for an earlier one again with the arguments that it had then.
    pub fn change_at_random(&mut self, node: NodeId) {
        let one = Nodes::from(node);
        if !self.ledgers.machines_may_change() {
            return;
        }
        let change = match self.rng.within(0..4) {
            0 => Some(self.put_out_of_contact(one)),
            1 => self.addition(),
            2 if !self.changes.is_empty() => {
                self.trace.coverage.note(Seen::MachineChangeRepeated);
                Some(self.changes[self.rng.within(0..self.changes.len())].clone())
            }
            _ => Some(self.removal_of(one)),
        };
        let Some(change) = change else { return };
        self.changes.push(change.clone());
        // The real command tries one node after another until it has a final answer. This one may
        // give up sooner, as if it had been killed.
        for _ in 0..self.rng.pick(&[1, 1, 3, 10]) {
            let nodes = self.some_running_nodes();
            say!(self, Events, "an operator CALLS {nodes} for {change:?}");
            if nodes.iter().any(|node| self.call_for_change(node, &change)) {
                return;
            }
            self.wait(0..=30);
        }
    }

    /// Kills a machine, cuts it off from everyone, or cuts it off from partition 0's leader alone.
    /// Returns the change that replaces it.
    fn put_out_of_contact(&mut self, node: Nodes) -> Change {
        let replacement = self.replacement_of(node);
        match self.rng.within(0..3) {
            0 => self.kill(node),
            1 => self.cut(node, ALL),
            _ => self.cut(node, self.leader(TOPOLOGY_PARTITION).into_iter().collect()),
        }
        self.wait(100..=400);
        replacement
    }

    /// Makes the call and has the node answer it at once. Returns whether the answer is final.
    fn call_for_change(&mut self, node: NodeId, change: &Change) -> bool {
        if !self.ledgers.machines_may_change() || self.outsiders().has(node) {
            return false;
        }
        // The node handles its other inputs first, so that its topology cannot change between
        // `may_ask` and the call.
        if !self.run_iteration_if_awake(node)
            || self.node(node).is_none()
            || !self.may_ask(node, change)
        {
            return false;
        }
        let decides = self.replica(node, TOPOLOGY_PARTITION).is_some_and(|it| it.leads);
        let call =
            self.call(node, Caller::Operator, Call::ChangeMachines(Box::new(on_the_wire(change))));
        self.run_iteration_if_awake(node);
        match self.clients.reply(call) {
            Some(Reply::MachinesChanged(_)) => true,
            Some(Reply::MachinesRefused(_)) => {
                self.trace.coverage.note(Seen::MachineChangeRefused);
                true
            }
            _ if decides => {
                self.being_replaced = self.being_replaced | self.replaced_by(change);
                false
            }
            _ => false,
        }
    }

    fn run_iteration_if_awake(&mut self, node: NodeId) -> bool {
        let now = self.now;
        // The second iteration brings the answer from replication back to execution.
        (0..2).all(|_| {
            let process = self.machine_mut(node).process.as_mut();
            let is_awake = process.is_some_and(|process| process.wake_unless_paused(now));
            if is_awake {
                self.run_iteration_with(node, Duration::ZERO);
                self.follow_topology(node);
            }
            is_awake
        })
    }

    /// Whether the simulator can ask this node for the change and still expect every promise to
    /// hold.
    fn may_ask(&self, asked: NodeId, change: &Change) -> bool {
        let topology = self.replicator(asked).topology();
        match change {
            // A replacement loses the old machine's disk.
            Change::Replace { .. } => {
                let victim = self.replaced_by(change);
                let has_no_data = victim.iter().all(|it| !self.is_of_active(it));
                has_no_data || self.may_lose_disk(victim)
            }
            // In the simulator a machine's name and site follow from its node ID, and a new machine
            // gets the lowest free ID.
            Change::Add { name: added, .. } => {
                let free =
                    self.setup.possible_nodes.iter().find(|&node| topology.machine(node).is_none());
                topology.find(added).is_some() || free.is_some_and(|node| name(node) == added)
            }
            Change::Remove { .. } => true,
        }
    }

    /// Returns the machine in the present topology that the change would replace, if there is one.
    fn replaced_by(&self, change: &Change) -> Nodes {
        let Change::Replace { name, since, .. } = change else { return Nodes::default() };
        self.setup.nodes.those(|node| {
            self.topology.machine(node).is_some_and(|it| (&it.name, it.since) == (name, *since))
        })
    }

    /// Checks that each replacement and removal in the next topology was asked for. In particular,
    /// a repeated request must not affect a later machine with the same name.
    fn check_changes(&self, next: &Topology) {
        for node in self.setup.nodes.iter() {
            let Some((was, is)) = self.topology.machine(node).zip(next.machine(node)) else {
                continue;
            };
            let replaces = |change| self.replaced_by(change).has(node);
            let is_asked_for = match (is.since != was.since, is.leaving && !was.leaving) {
                (true, _) => self.changes.iter().any(replaces),
                (_, true) => self.changes.contains(&self.removal_of(node.into())),
                _ => true,
            };
            check!(is_asked_for, "nobody has asked to replace or remove this {}", name(node));
        }
    }

    fn identify(&self, node: NodeId) -> (String, u64) {
        (name(node).to_owned(), self.topology.machine(node).expect("it is in the cluster").since)
    }

    pub fn new_address(&mut self) -> Address {
        let host = self.rng.nonce();
        Address { api: format!("{host:x}:1"), peer: format!("{host:x}:2") }
    }

    /// Checks that a node's topology equals every other node's topology of the same version. If the
    /// version is new, installs and retires machines to match it.
    pub fn follow_topology(&mut self, node: NodeId) {
        let Some(topology) = self.node(node).map(|it| it.replicator().topology().clone()) else {
            return;
        };
        let first = self
            .invariants
            .topologies
            .entry(topology.version())
            .or_insert_with(|| topology.clone());
        check!(
            *first == topology,
            "{} disagrees with another node about version {} of the topology",
            name(node),
            topology.version()
        );
        if topology.version() <= self.topology.version() {
            return;
        }
        self.check_changes(&topology);
        let before = mem::replace(&mut self.topology, Topology::clone(&topology));
        say!(self, Events, "the topology is at version {}", topology.version());
        let moved =
            topology.groups().any(|group| before.replicas(group) != topology.replicas(group));
        self.trace.coverage.note_if(moved, Seen::ReplicaMoved);
        for node in self.setup.possible_nodes.those(|_| self.ledgers.machines_may_change()).iter() {
            let [was, is] =
                [&before, &*topology].map(|it| it.machine(node).map(|machine| machine.since));
            if was != is {
                self.swap_machine(node, was.is_some(), is.is_some());
            }
        }
    }

    /// Retires the machine with this node ID if `goes`, and installs a new one if `comes`. A
    /// retired machine is not switched off, but becomes the [`Zombie`].
    fn swap_machine(&mut self, node: NodeId, goes: bool, comes: bool) {
        let (one, blank) =
            (Nodes::from(node), Machine::new(node, &self.setup, self.topology.clone(), false));
        let mut blank = Machine { ledger: self.ledgers.current, ..blank };
        // Settlement times never go back, so a retired machine's wrong clock still explains them.
        blank.wall_clock.lead_max_ms = self.machine(node).wall_clock.lead_max_ms;
        if self.outsiders().has(node) {
            self.swap_disk(node, BadDisk::Empty);
            self.machine_mut(node).ledger = self.ledgers.current;
        }
        let seen = match (goes, comes) {
            (true, true) => Seen::MachineReplaced,
            (true, false) => Seen::MachineRemoved,
            (false, _) => Seen::MachineAdded,
        };
        say!(self, Events, "{one}: {seen:?}");
        self.trace.coverage.note(seen);
        self.setup.nodes = if comes { self.setup.nodes | one } else { self.setup.nodes - one };
        self.being_replaced = self.being_replaced - one;
        if goes {
            self.remove_zombie();
        }
        let (old, view): (_, NodeView) =
            (mem::replace(self.machine_mut(node), blank), self.take_view(node));
        if goes && comes {
            self.machine_mut(node).lost = old.disks_as_lost();
        }
        if goes {
            let reachable = self.setup.nodes.those(|other| self.network.connects(node, other));
            self.zombie = Some(Zombie::new(old, view, reachable));
        }
        // The new machine's links all work, except that they do not bridge a cut between the sites.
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
        self.reconnect(one, ALL - beyond);
        self.start(one);
    }
}

fn on_the_wire(change: &Change) -> MachineChange {
    match change.clone() {
        Change::Replace { name, since, address: Address { api, peer }, stopped } => {
            MachineChange::Replace { name, since, api, peer, stopped }
        }
        Change::Add { name, site, address: Address { api, peer } } => {
            MachineChange::Add { name, site: site.to_string(), api, peer }
        }
        Change::Remove { name, since } => MachineChange::Remove { name, since },
    }
}
