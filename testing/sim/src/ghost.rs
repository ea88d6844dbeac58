//! A machine that has been replaced or removed, and has not been told.
//!
//! It has the ID of its successor, so its friends' packets for that ID reach both, and they hear
//! both. For each of its turns it takes the successor's place in the world, so that every check
//! applies to it too.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use node::{Input, Time};
use replication::NodeId;

use crate::audit::View;
use crate::dice::ms;
use crate::disk::Contents;
use crate::machine::Machine;
use crate::network::Envelope;
use crate::nodes::{A, B, Nodes, name};
use crate::tally::Seen;
use crate::trace::say;
use crate::volumes::BadDisk;
use crate::world::World;

const DELAY: Duration = ms(1);

pub struct Ghost {
    machine: Machine,
    view: View,
    friends: Nodes,
    /// Whether it has changed places with its successor just now.
    walks: bool,
    /// To and from it, each with when it arrives.
    mail: VecDeque<(Time, Envelope)>,
}

impl Ghost {
    pub fn new(machine: Machine, view: View, friends: Nodes) -> Self {
        Self { machine, view, friends, walks: false, mail: VecDeque::new() }
    }

    pub fn due(&self) -> Time {
        let mail = self.mail.front().map_or(Time::MAX, |&(arrives, _)| arrives);
        mail.min(self.machine.disk.due()).min(self.machine.turn_due())
    }
}

impl World<'_> {
    /// From now on the ghost reaches these and no others. If it was dead, it starts again from its
    /// old disk.
    pub fn haunt(&mut self, friends: Nodes) {
        let Some(ghost) = &mut self.ghost else { return };
        ghost.friends = friends;
        let node = ghost.machine.id;
        say!(self, Story, "the old {} HAUNTS {}", name(node), friends & self.setup.nodes);
        self.as_ghost(|world| {
            if world.node(node).is_none() && world.machine(node).can_start() {
                world.boot(node);
            }
        });
    }

    /// Kills the ghost, and gives it an empty disk or any that it has had.
    pub fn swap_ghosts_disk(&mut self) {
        let Some(Ghost { machine, view, .. }) = &mut self.ghost else { return };
        // `kill` passes over a machine that has been removed from the cluster.
        (machine.process, *view) = (None, View::default());
        machine.disk.crash(&mut self.dice);
        let (node, any) =
            (machine.id, BadDisk::Earlier(self.dice.within(0..machine.volumes.len())));
        let bad = self.dice.pick(&[BadDisk::Empty, any]);
        say!(self, Story, "the next disk to be swapped is that of the old {}", name(node));
        self.as_ghost(|world| world.spoil_disk(node, bad));
    }

    pub fn lay_ghost(&mut self) {
        if let Some(Ghost { machine, .. }) = self.ghost.take() {
            let lost = &mut self.machine_mut(machine.id).lost;
            if !lost.is_empty() {
                lost.extend(machine.disks().cloned());
            }
        }
    }

    /// Every disk that has served as this node's in the active ledger, and still counts.
    pub fn disks_of(&self, node: NodeId) -> impl Iterator<Item = &Contents> {
        let ghost =
            self.ghost.iter().map(|ghost| &ghost.machine).filter(move |machine| machine.id == node);
        let disks = ghost.chain([self.machine(node)]).flat_map(Machine::disks);
        disks.filter(|disk| disk.label.ledger == Some(self.ledgers.active))
    }

    pub fn ghost_acts(&mut self) {
        let Some(ghost) = &mut self.ghost else { return };
        let (node, now) = (ghost.machine.id, self.now);
        match ghost.mail.pop_front_if(|(arrives, _)| *arrives <= now) {
            Some((_, Envelope { from, to, message, .. })) if to == node => {
                ghost.machine.give(Input::Message(from, message), now);
            }
            Some((_, Envelope { from, to, message, .. })) => {
                if self.is_of_active(to) {
                    self.trace.tally.note(Seen::GhostSpoke);
                    self.give(to, Input::Message(from, message));
                }
            }
            None if ghost.machine.disk.due() <= now => {
                self.as_ghost(|world| world.finish_disk_task(node))
            }
            None => self.as_ghost(|world| world.turn(node)),
        }
    }

    /// Returns whether the packet is the ghost's own, and so none of the network's business.
    pub fn divert(&mut self, envelope: &Envelope) -> bool {
        let Some(ghost) = &mut self.ghost else { return false };
        let crosses = envelope.goes(A, B) || envelope.goes(B, A);
        let friend = if ghost.walks { envelope.to } else { envelope.from };
        if (ghost.walks || envelope.to == ghost.machine.id)
            && envelope.ledger == self.ledgers.current
            && ghost.friends.has(friend)
            && !(crosses && self.network.sites_are_cut())
        {
            ghost.mail.push_back((self.now + DELAY, envelope.clone()));
        }
        ghost.walks
    }

    fn as_ghost(&mut self, act: impl FnOnce(&mut Self)) {
        self.change_places();
        act(self);
        self.change_places();
    }

    fn change_places(&mut self) {
        let mut ghost = self.ghost.take().expect("nothing lays a ghost while it walks");
        let node = ghost.machine.id;
        mem::swap(&mut ghost.machine, self.machine_mut(node));
        mem::swap(&mut ghost.view, self.view_mut(node));
        ghost.walks = !ghost.walks;
        self.ghost = Some(ghost);
    }
}
