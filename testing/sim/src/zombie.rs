//! A zombie: a machine that has been replaced, removed or cloned, but does not know it and keeps
//! running.
//!
//! The zombie has the same node ID as its successor. Packets for that ID from the peers that the
//! zombie can reach go to both machines, and those peers hear from both. For each of its iterations
//! the zombie is swapped into its successor's place in the world, so that every check applies to it
//! too.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use node::{Input, Time};
use recovery::Plan;
use replication::NodeId;

use crate::clock::ms;
use crate::coverage::Seen;
use crate::disk::Contents;
use crate::invariants::NodeView;
use crate::machine::Machine;
use crate::network::Envelope;
use crate::nodes::{A, B, Nodes, W, name};
use crate::recovery::Metadata;
use crate::rng::Purpose;
use crate::trace::say;
use crate::volumes::BadDisk;
use crate::world::World;

const DELAY: Duration = ms(1);

pub struct Zombie {
    machine: Machine,
    view: NodeView,
    reachable: Nodes,
    /// True while the zombie is in its successor's place in the world.
    is_swapped_in: bool,
    /// Whether it has started since its successor last did.
    has_started_last: bool,
    /// The packets to and from the zombie, each with the time at which it arrives.
    packets: VecDeque<(Time, Envelope)>,
}

impl Zombie {
    pub fn new(machine: Machine, view: NodeView, reachable: Nodes) -> Self {
        let packets = VecDeque::new();
        Self { machine, view, reachable, is_swapped_in: false, has_started_last: false, packets }
    }

    pub fn note_start(&mut self, node: NodeId) {
        if node == self.machine.id {
            self.has_started_last = self.is_swapped_in;
        }
    }

    pub fn due(&self) -> Time {
        let packets = self.packets.front().map_or(Time::MAX, |&(arrives, _)| arrives);
        packets.min(self.machine.disk.due()).min(self.machine.iteration_due())
    }
}

impl World<'_> {
    /// Starts a second machine under this node's name, without a replacement, on a copy of its disk or
    /// on an empty one. The original becomes the zombie, and reaches only the nodes in `reachable`.
    pub fn clone_machine(&mut self, node: NodeId, is_empty: bool, reachable: Nodes) {
        self.remove_zombie();
        say!(self, Events, "{} is CLONED, and its disk is empty: {is_empty}", name(node));
        self.trace.coverage.note(Seen::MachineCloned);
        self.duplicated = self.duplicated | node.into();
        let original = self.machine(node);
        let blank = Machine::new(node, &self.setup, original.topology.clone(), false);
        let mut clone = Machine {
            ledger: original.ledger,
            backup: original.backup.clone(),
            volumes: original.volumes.clone(),
            maintenance: original.maintenance.clone(),
            lost: original.disks_as_lost(),
            ..blank
        };
        clone.wall_clock.lead_max_ms = original.wall_clock.lead_max_ms;
        if !is_empty {
            clone.disk.contents = original.disk.contents.clone();
            clone.disk.contents.reopen();
            clone.disk.contents.metadata.is_earlier_copy = true;
        }
        let (original, view) = (mem::replace(self.machine_mut(node), clone), self.take_view(node));
        self.zombie = Some(Zombie::new(original, view, reachable));
        self.start(node.into());
    }

    pub fn zombie_runs(&self) -> bool {
        self.zombie.as_ref().is_some_and(|zombie| zombie.machine.process.is_some())
    }

    /// The node that has two machines at present, if any.
    pub fn cloned(&self) -> Nodes {
        let machines = self.zombie.iter().map(|zombie| &zombie.machine);
        machines.filter(|it| it.since() == self.machine(it.id).since()).map(|it| it.id).collect()
    }

    /// Whether one of the plan's survivors has an earlier copy of a disk, because its twin has started
    /// since, and no surviving data node has heard of that start. No recovery can detect that.
    pub fn has_unknown_twin(&mut self, plan: &Plan) -> bool {
        let Some(node) = self.cloned().iter().next() else { return false };
        let Some(disk) = plan.survivors.get(name(node)) else { return false };
        let own = disk.claims.of(node);
        let mut twins = own;
        self.as_zombie(|world| twins = world.inspect_directory(node).disk.claims.of(node));
        let peers = plan
            .survivors
            .iter()
            .filter(|(it, _)| ![name(node), name(W.id())].contains(&it.as_str()));
        let mut known = peers.map(|(_, disk)| disk.claims.of(node));
        // A twin that was outbid stores the survivor's number too, without having started again.
        let has_started_last = self.zombie.as_ref().is_some_and(|it| it.has_started_last);
        let is_later = twins.may_follow(own) && (has_started_last || !own.may_follow(twins));
        is_later && !known.any(|claim| claim > own || claim == twins)
    }

    /// Lets the zombie reach these nodes and no others. If its process is down, starts it from its
    /// old disk.
    pub fn connect_zombie(&mut self, reachable: Nodes) {
        let Some(zombie) = &mut self.zombie else { return };
        zombie.reachable = reachable;
        let node = zombie.machine.id;
        say!(self, Events, "the old {} can REACH {}", name(node), reachable & self.setup.nodes);
        self.as_zombie(|world| {
            if world.node(node).is_none() && world.machine(node).can_start() {
                world.start_process(node);
            }
        });
    }

    /// Kills the zombie, and gives it an empty disk or any disk that it has had before.
    pub fn swap_zombies_disk(&mut self) {
        let Some(Zombie { machine, view, .. }) = &mut self.zombie else { return };
        // `kill` would skip a machine that has been removed from the cluster.
        (machine.process, *view) = (None, NodeView::default());
        machine.disk.crash(self.streams.of(Purpose::PowerLoss(machine.id)));
        let (node, any) = (machine.id, BadDisk::Earlier(self.rng.within(0..machine.volumes.len())));
        let bad = self.rng.pick(&[BadDisk::Empty, any]);
        say!(self, Events, "the next disk to be swapped is that of the old {}", name(node));
        self.as_zombie(|world| world.swap_disk(node, bad));
    }

    /// Switches the zombie off for good. Its disks count towards P1 until its successor has caught
    /// up. If the two were clones, the other is restarted, as the runbook says.
    pub fn remove_zombie(&mut self) {
        let cloned = self.cloned();
        if let Some(Zombie { machine, .. }) = self.zombie.take() {
            let other = self.machine_mut(machine.id);
            if !other.lost.is_empty() || !cloned.is_empty() {
                // A clone has its original's lost disks already, and each round would double them.
                let mut disks = machine.disks_as_lost();
                disks.retain(|disk| !other.lost.iter().any(|it| Rc::ptr_eq(it, disk)));
                other.lost.extend(disks);
            }
            other.disk.contents.metadata.is_earlier_copy |= !cloned.is_empty();
        }
        self.restart(cloned & self.running());
    }

    /// Returns every disk that this node ID has had in the active ledger and that still counts
    /// towards P1.
    pub fn disks_of(&self, node: NodeId) -> impl Iterator<Item = &Contents> {
        let zombie = self
            .zombie
            .iter()
            .map(|zombie| &zombie.machine)
            .filter(move |machine| machine.id == node);
        let disks = zombie.chain([self.machine(node)]).flat_map(Machine::disks);
        // A conversion writes the next ledger's entries before it changes the ledger ID. They may
        // have the same index and term as different entries of this ledger.
        disks.filter(|disk| {
            let Metadata { ledger, plan, .. } = &disk.metadata;
            *ledger == Some(self.ledgers.active)
                && plan.as_ref().is_none_or(|plan| plan.old_ledger != self.ledgers.active)
        })
    }

    pub fn run_zombie(&mut self) {
        let Some(zombie) = &mut self.zombie else { return };
        let (node, now) = (zombie.machine.id, self.now);
        match zombie.packets.pop_front_if(|(arrives, _)| *arrives <= now) {
            Some((_, Envelope { from, to, message, .. })) if to == node => {
                zombie.machine.give(Input::Message(from, message), now);
            }
            Some((_, Envelope { from, to, message, .. })) => {
                if self.is_of_active(to) {
                    self.trace.coverage.note(Seen::ZombieSentPacket);
                    self.give(to, Input::Message(from, message));
                }
            }
            None if zombie.machine.disk.due() <= now => {
                self.as_zombie(|world| world.finish_disk_task(node))
            }
            None => self.as_zombie(|world| world.run_iteration(node)),
        }
    }

    /// Copies a packet into the zombie's queue if the zombie sends it or should receive it. Returns
    /// true if the zombie sent it, in which case the network must not carry it.
    pub fn intercept_for_zombie(&mut self, envelope: &Envelope) -> bool {
        let Some(zombie) = &mut self.zombie else { return false };
        let crosses = envelope.goes(A, B) || envelope.goes(B, A);
        let peer = if zombie.is_swapped_in { envelope.to } else { envelope.from };
        if (zombie.is_swapped_in || envelope.to == zombie.machine.id)
            && envelope.ledger == self.ledgers.current
            && zombie.reachable.has(peer)
            && !(crosses && self.network.sites_are_cut())
        {
            zombie.packets.push_back((self.now + DELAY, envelope.clone()));
        }
        zombie.is_swapped_in
    }

    fn as_zombie(&mut self, act: impl FnOnce(&mut Self)) {
        self.swap_with_successor();
        act(self);
        self.swap_with_successor();
    }

    fn swap_with_successor(&mut self) {
        let mut zombie =
            self.zombie.take().expect("the zombie is not removed during its own iteration");
        let node = zombie.machine.id;
        // Either machine's clock may have been this node's word on the time.
        let lead_max_ms = &mut self.machine_mut(node).wall_clock.lead_max_ms;
        *lead_max_ms = zombie.machine.wall_clock.lead_max_ms.max(*lead_max_ms);
        zombie.machine.wall_clock.lead_max_ms = *lead_max_ms;
        mem::swap(&mut zombie.machine, self.machine_mut(node));
        mem::swap(&mut zombie.view, self.view_mut(node));
        zombie.is_swapped_in = !zombie.is_swapped_in;
        self.zombie = Some(zombie);
    }
}
