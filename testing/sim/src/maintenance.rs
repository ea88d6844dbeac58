//! What operators do on purpose: stop a process, drain nodes, evict a site, and ask for a backup
//! cut or a verification.
//!
//! The gossip that spreads drains and evictions is not simulated. Instead any machine may miss any
//! update, which is a harsher test.

use node::Input;
use std::time::Duration;

use replication::{Displaced, Maintenance, NodeId, Site, Vouches};

use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::{ALL, DATA, Nodes, name};
use crate::rng::Purpose;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    /// Sends SIGTERM. Each process decides for itself when to exit.
    pub fn stop(&mut self, nodes: Nodes) {
        let nodes = nodes & self.running();
        say!(self, Events, "STOP {nodes}");
        for node in nodes.iter() {
            self.machine_mut(node)
                .process
                .iter_mut()
                .for_each(|process| process.is_stopping = true);
            self.give(node, Input::Stop);
        }
    }

    pub fn stopping(&self) -> Nodes {
        self.setup
            .nodes
            .those(|node| self.machine(node).process.as_ref().is_some_and(|it| it.is_stopping))
    }

    pub fn exit_if_stopped(&mut self, node: NodeId) {
        if let Some(why) = self.node(node).and_then(|node| node.replicator().displaced()) {
            say!(self, Events, "{} stops: {why:?}", name(node));
            self.kill(node.into());
            if why == Displaced::ForItsFormerLog {
                return self.start(node.into());
            }
            check!(self.duplicated.has(node), "{} stops for no reason: {why:?}", name(node));
        } else if self.node(node).is_some_and(|node| node.replication.has_stopped()) {
            say!(self, Events, "{} has stopped", name(node));
            self.trace.coverage.note(Seen::Stopped);
            self.kill(node.into());
        }
    }

    /// Gives one node or several a request that is tagged with the present time. Some requests
    /// repeat an earlier tag instead, as a command that was left running would. Nothing waits for
    /// the outcome.
    pub fn ask_some_nodes(&mut self, what: &str, request: impl Fn(u64) -> Input) {
        if self.tags.is_empty() || self.rng.percent(75) {
            self.tags.push(self.now.as_nanos() as u64);
        } else {
            self.tags.push(self.rng.pick(&self.tags));
        }
        let (tag, nodes) = (self.tags[self.tags.len() - 1], self.some_running_nodes());
        say!(self, Events, "an operator ASKS {nodes} for {what} with the tag {tag}");
        nodes.iter().for_each(|node| self.give(node, request(tag)));
    }

    /// Returns one of the running nodes, a random set of them, or all of them.
    pub fn some_running_nodes(&mut self) -> Nodes {
        let running = self.running();
        let one =
            running.iter().nth(self.rng.within(0..running.count().max(1))).into_iter().collect();
        let several = running & Nodes(self.rng.nonce());
        self.rng.pick(&[one, several, running])
    }

    /// Two operators vouch for the present starts of these nodes, and every running node hears of it.
    pub fn vouch(&mut self, nodes: Nodes) {
        let vouches = self.starts_of(nodes);
        self.tell_of_vouches(&vouches);
    }

    /// Vouches for all the nodes that have forgotten nothing, or for some of them. That must never cost a commit.
    pub fn vouch_truthfully(&mut self) {
        let rng = self.streams.of(Purpose::Vouches);
        let some = Nodes(rng.nonce());
        let nodes = rng.pick(&[ALL, some]);
        self.vouch(nodes - self.bad_disks() - self.duplicated);
    }

    pub fn starts_of(&self, nodes: Nodes) -> Vouches {
        let start = |node| (name(node).to_owned(), self.replicator(node).incarnation());
        (nodes & self.running()).iter().map(start).collect()
    }

    pub fn tell_of_vouches(&mut self, vouches: &Vouches) {
        say!(self, Events, "operators VOUCH for {vouches:?}");
        self.running().iter().for_each(|node| self.give(node, Input::Vouches(vouches.clone())));
    }

    pub fn drain(&mut self, nodes: Nodes) {
        self.set_maintenance(ALL, nodes, None);
    }

    pub fn evict(&mut self, site: Site) {
        self.set_maintenance(ALL, Nodes::default(), Some(site));
    }

    pub fn clear_maintenance(&mut self) {
        if self.machines.iter().any(|machine| machine.maintenance != Maintenance::default()) {
            self.amend(ALL, |maintenance| *maintenance = Maintenance::default());
        }
    }

    /// Sets how slow commits must stay before the witness evicts a site. `None` forbids that.
    pub fn set_eviction_threshold(&mut self, threshold: Option<Duration>) {
        self.amend(ALL, |maintenance| maintenance.eviction_threshold = threshold);
    }

    /// Replaces the drains and the eviction that the `recipients` know of. No combination is
    /// refused here, even one that makes no sense.
    pub fn set_maintenance(&mut self, recipients: Nodes, drained: Nodes, evicted: Option<Site>) {
        let drained = drained & DATA & self.setup.nodes;
        self.amend(recipients, |maintenance| {
            maintenance.drained = drained.iter().map(|node| name(node).to_owned()).collect();
            maintenance.evicted = evicted;
        });
    }

    fn amend(&mut self, recipients: Nodes, change: impl Fn(&mut Maintenance)) {
        for node in (recipients & self.setup.nodes).iter() {
            change(&mut self.machine_mut(node).maintenance);
            let maintenance = self.machine(node).maintenance.clone();
            say!(self, Events, "MAINTENANCE at {}: {maintenance}", name(node));
            self.give(node, Input::Maintenance(maintenance));
        }
    }
}
