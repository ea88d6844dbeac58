//! The records that the simulator keeps for each ledger.
//!
//! The world's own fields hold the records of one ledger, called the *active* one, which is
//! normally the current ledger. For each iteration of a node that belongs to another ledger, that
//! ledger's records are swapped in. Every check therefore applies to every ledger.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;

use recovery::{Roster, Step};
use replication::{NodeId, Topology};
use uuid::Uuid;

use super::command::roster;
use super::succession::Origin;
use crate::clients::Sent;
use crate::disk::Contents;
use crate::faults::BadDisk;
use crate::invariants::{Invariants, voters};
use crate::machine::Machine;
use crate::nodes::{Nodes, name};
use crate::readers::Readers;
use crate::trace::say;
use crate::world::World;

pub const FIRST_LEDGER: Uuid = Uuid::nil();

pub struct Ledgers {
    /// The newest ledger whose recovery plan has been stored on some machine, unless
    /// `forget_lost_plan` has gone back to an earlier one.
    pub current: Uuid,
    /// The ledger whose records are in the world's fields at this moment.
    pub active: Uuid,
    pub(super) parked: BTreeMap<Uuid, Records>,
    pub(super) origins: BTreeMap<Uuid, Origin>,
    pub(super) last_id: Uuid,
    /// The ledger of the plan that the command last began to carry out.
    pub(super) planned: Uuid,
    /// Every version of the operator's cluster file, the newest last.
    pub(super) files: Vec<Roster>,
    /// True if the command has changed some machine since a recovery last finished.
    pub(super) is_unfinished: bool,
    /// The survivors of unfinished recoveries. They may have the only copy of a log.
    pub(super) converting: Nodes,
    /// Steps that were on their way to a machine when the command was killed.
    pub(super) late_steps: Vec<(NodeId, Step)>,
    /// A witness that has been installed for a recovery, and has not been started yet.
    pub(super) new_witness: Option<Machine>,
    /// The witness that a new one most recently replaced.
    pub(super) lost_witness: Option<Machine>,
}

/// The records of a ledger that is not active. `activate` swaps each field with the world's.
pub(super) struct Records {
    pub invariants: Invariants,
    pub topology: Topology,
    pub nodes: Nodes,
    pub being_replaced: Nodes,
    pub calls: Vec<Sent>,
    pub readers: Readers,
    /// Indexed by machine.
    pub lost: Vec<Vec<Rc<Contents>>>,
}

impl Ledgers {
    pub fn new(topology: &Topology) -> Self {
        Self {
            current: FIRST_LEDGER,
            active: FIRST_LEDGER,
            parked: BTreeMap::new(),
            origins: BTreeMap::new(),
            last_id: FIRST_LEDGER,
            planned: FIRST_LEDGER,
            files: vec![roster(FIRST_LEDGER, topology)],
            is_unfinished: false,
            converting: Nodes::default(),
            late_steps: Vec::new(),
            new_witness: None,
            lost_witness: None,
        }
    }

    /// Whether a recovery has made the active ledger.
    pub fn is_successor(&self) -> bool {
        self.active != FIRST_LEDGER
    }

    /// Whether machines may be installed or removed. No operator does that for a ledger that is
    /// being given up.
    pub fn machines_may_change(&self) -> bool {
        self.active == self.current && self.planned <= self.current
    }
}

impl World<'_> {
    /// Makes this ledger the active one for the duration of `act`.
    pub fn within<T>(&mut self, ledger: Uuid, act: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.ledgers.active;
        if ledger == before {
            return act(self);
        }
        self.activate(ledger);
        let result = act(self);
        self.activate(before);
        result
    }

    /// The first broken invariant of any ledger.
    pub fn first_breach(&self) -> Option<String> {
        let mut all_invariants = self
            .ledgers
            .parked
            .values()
            .map(|records| &records.invariants)
            .chain([&self.invariants]);
        all_invariants.find_map(|invariants| invariants.protocol.first_breach.clone())
    }

    pub fn ledger_of(&self, node: NodeId) -> Uuid {
        let machine = self.machine(node);
        machine.disk.contents.metadata.ledger.unwrap_or(machine.ledger)
    }

    /// Returns the machines whose data directory or cluster file belongs to a ledger other than the
    /// active one, or whose directory is sealed.
    pub fn outsiders(&self) -> Nodes {
        let belongs =
            |machine: &Machine| machine.ledger == self.ledgers.active && machine.can_start();
        self.setup.nodes.those(|node| !belongs(self.machine(node)))
    }

    /// Returns the machines that have stored the plan of the current ledger.
    pub fn holders_of_the_plan(&self) -> Nodes {
        self.setup.nodes.those(|node| self.stored_plan(node) == Some(self.ledgers.current))
    }

    /// Returns to the newest plan that a machine still has, if every copy of a later one has been
    /// lost before its ledger had a leader. A real operator would never hear of that one again.
    pub(super) fn forget_lost_plan(&mut self) {
        let stored = self.setup.nodes.iter().filter_map(|node| self.stored_plan(node)).max();
        if let Some(earlier) = stored.filter(|&stored| stored < self.ledgers.current)
            && !self.invariants.any_leader_was_elected()
        {
            self.move_on_to(earlier);
        }
    }

    /// Returns the ledger ID in the plan that this machine has stored.
    fn stored_plan(&self, node: NodeId) -> Option<Uuid> {
        self.machine(node).disk.contents.metadata.plan.as_ref().map(|plan| plan.ledger)
    }

    /// Returns the machines whose disks `may_lose_disk` does not allow to be lost, because its
    /// limits do not cover them.
    pub fn protected_disks(&self) -> Nodes {
        self.outsiders() | self.ledgers.converting
    }

    /// Whether every replica of a recovered ledger knows its group's present voters. A recovery may
    /// leave a site with one voter. Such a group survives the loss of the other site only once its
    /// replicas have heard that a second voter has joined, which is one heartbeat after the leader
    /// knows.
    pub fn every_replica_knows_the_voters(&self) -> bool {
        let knows = |node, partition| {
            self.replica(node, partition)
                .is_some_and(|it| !it.joint && Some(voters(it)) == self.voters(partition))
        };
        self.ledgers.active == FIRST_LEDGER
            || self.partitions().all(|partition| {
                self.replicas_of(partition).iter().all(|node| knows(node, partition))
            })
    }

    /// Stops these machines, empties their data directories, and gives them the current ledger's
    /// cluster file.
    pub fn rejoin(&mut self, nodes: Nodes) {
        for node in (nodes & self.topology.nodes().collect()).iter() {
            self.swap_disk(node, BadDisk::Empty);
            say!(
                self,
                Events,
                "{} is given the cluster file of ledger {}",
                name(node),
                self.ledgers.current.as_u128()
            );
            let (ledger, topology) = (self.ledgers.current, self.topology.clone());
            let machine = self.machine_mut(node);
            (machine.ledger, machine.topology) = (ledger, topology);
            machine.lost.push(Rc::default());
        }
    }

    /// Makes this ledger the current one.
    pub(super) fn move_on_to(&mut self, ledger: Uuid) {
        say!(self, Events, "ledger {} is now the current one", ledger.as_u128());
        self.remove_zombie();
        self.kill(self.setup.nodes - self.ledgers.parked[&ledger].nodes);
        self.activate(ledger);
        self.ledgers.current = ledger;
        self.install_listed_machines();
        if self.losses() > 0 && self.clients.confirm_blocks {
            self.confirm_blocks();
        }
    }

    /// Installs the machines that the topology lists, and stops any others. They can differ from
    /// the present machines, because a recovery may lose a change of machines.
    pub(super) fn install_listed_machines(&mut self) {
        let topology = self.topology.clone();
        let listed = topology.nodes().collect();
        self.kill(self.setup.nodes - listed);
        self.setup.nodes = listed;
        for node in topology.nodes() {
            let since = topology.machine(node).map(|machine| machine.since);
            let awaits_start = |new: &Machine| new.id == node && new.since() == since;
            if self.machine(node).since() != since
                && !self.ledgers.new_witness.as_ref().is_some_and(awaits_start)
            {
                self.swap_disk(node, BadDisk::Empty);
                let (ledger, lost) =
                    (self.ledgers.current, mem::take(&mut self.machine_mut(node).lost));
                let machine = Machine::new(node, &self.setup, topology.clone(), false);
                *self.machine_mut(node) = Machine { ledger, lost, ..machine };
            }
        }
    }

    fn activate(&mut self, ledger: Uuid) {
        let mut records =
            self.ledgers.parked.remove(&ledger).expect("the ledger has been registered");
        mem::swap(&mut records.invariants, &mut self.invariants);
        mem::swap(&mut records.topology, &mut self.topology);
        mem::swap(&mut records.nodes, &mut self.setup.nodes);
        mem::swap(&mut records.being_replaced, &mut self.being_replaced);
        mem::swap(&mut records.calls, &mut self.clients.calls);
        mem::swap(&mut records.readers, &mut self.readers);
        for (lost, machine) in records.lost.iter_mut().zip(&mut self.machines) {
            mem::swap(lost, &mut machine.lost);
        }
        self.ledgers.parked.insert(mem::replace(&mut self.ledgers.active, ledger), records);
    }
}
