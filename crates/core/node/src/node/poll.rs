//! One iteration of a node: the order in which its parts run, once the inputs are in.

use std::mem;

use ledger::PartitionId;

use super::{Effect, Node, held};
use crate::disk::Job;
use crate::replica::Replica;
use crate::{Message, Time, group};

impl Node {
    /// Runs one turn, and yields all that it and the steps before it have caused.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.mail.now = now;
        self.unfinished = false;
        self.replicate();
        self.follow_topology();
        self.apply();
        self.follow_routes();
        if now >= self.next_sweep {
            self.sweep();
        }
        // Local mail goes first, so that work for a partition led here catches this turn's entry.
        self.deliver_local();
        for replica in self.replicas.values_mut() {
            replica.follow_role(&mut self.replicator, &self.config, &mut self.mail);
            if let Some((leader, ledger)) = replica.leading() {
                leader.begin_reads(ledger, &self.replicator, &mut self.mail);
                leader.propose(ledger.id(), &mut self.replicator, &self.config, now);
            }
        }
        self.checkpoint();
        // Only now, so that this turn's questions have found the ledgers at home.
        self.lend();
        self.replicate();
        self.deliver_local();
        if !self.mail.lookups.is_empty() {
            let lookups = mem::take(&mut self.mail.lookups);
            self.mail.disk(Job::LookUp(lookups));
        }
        self.begin_readings();
        effects.append(&mut self.mail.effects);
    }

    /// When [`Self::poll`] is next due if no input comes.
    pub fn wake_at(&self) -> Time {
        if self.unfinished {
            return self.mail.now;
        }
        let replicas =
            self.replicas.values().filter_map(|it| it.wake_at(&self.replicator, self.mail.now));
        replicas.fold(self.next_sweep.min(self.replicator.wake_at()), Time::min)
    }

    fn replicate(&mut self) {
        let Self { replicator, replicas, config, mail, .. } = self;
        replicator.poll(mail.now, &mut self.replication_effects);
        for effect in self.replication_effects.drain(..) {
            match effect {
                replication::Effect::Send(to, packet) => {
                    mail.send(to, Message::Replication(packet))
                }
                replication::Effect::WriteLog(write) => mail.disk(Job::WriteLog(write)),
                replication::Effect::ReadLog(read) => mail.disk(Job::ReadLog(read)),
                replication::Effect::FetchCheckpoint { group, from } => {
                    self.copies.begin(PartitionId(group.0), mail.now);
                    mail.disk(Job::Fetch { partition: PartitionId(group.0), from });
                }
                replication::Effect::Hold(group) => mail.disk(Job::Hold(PartitionId(group.0))),
                replication::Effect::Release(group) => self.leaving.push(PartitionId(group.0)),
                replication::Effect::ReadsConfirmed { group, through } => {
                    let replica = held(replicas, PartitionId(group.0));
                    replica.follow_role(replicator, config, mail);
                    replica.reads_confirmed(through, mail);
                }
            }
        }
    }

    fn apply(&mut self) {
        let Self { replicator, gateway, config, mail, .. } = self;
        for replica in self.replicas.values_mut() {
            replica.follow_role(replicator, config, mail);
            self.unfinished |=
                replica.apply(replicator, config, mail, |ruling, mail| gateway.ruled(ruling, mail));
        }
    }

    fn lend(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.lend(&mut self.replicator, &self.config, &mut self.mail);
            // A new leader is ready once it has applied the entry that opened its term.
            self.unfinished |= replica.is_due_to_lead(&self.replicator);
        }
    }

    fn follow_routes(&mut self) {
        let mut changed = Vec::new();
        for partition in self.config.placement.all() {
            let route = self.replicator.route(group(partition));
            if mem::replace(&mut self.mail.routes[partition.index()], route) != route {
                changed.push(partition);
            }
        }
        if changed.is_empty() {
            return;
        }
        self.find_nearest();
        for (leader, ledger) in self.replicas.values_mut().filter_map(Replica::leading) {
            leader.routes_changed(&changed, ledger, &mut self.mail);
        }
        self.gateway.routes_changed(&changed, self.mail.now);
    }

    pub(super) fn find_nearest(&mut self) {
        for partition in self.config.placement.all() {
            let replicas = self
                .replicator
                .topology()
                .replicas_by_distance(self.config.me, group(partition))
                .into_iter();
            let level =
                replicas.filter(|&node| self.replicator.is_caught_up(node, group(partition)));
            self.mail.nearest[partition.index()] =
                level.min_by_key(|&node| self.replicator.drain_state(node));
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = self.mail.now + self.config.tuning.tick;
        self.follow_departure();
        self.find_nearest();
        self.gateway.sweep(&self.config, &mut self.mail);
        self.copies.announce(self.replicator.topology(), &mut self.mail);
        self.replicas.values_mut().for_each(|replica| replica.sweep(&self.config, &mut self.mail));
    }

    fn checkpoint(&mut self) {
        let urgency =
            |replica: &Replica| replica.checkpoint_urgency(&self.replicator, &self.config);
        let most_urgent = self.replicas.values_mut().max_by_key(|replica| urgency(replica));
        if let Some(replica) = most_urgent
            && urgency(replica) >= self.checkpoint_at
            && self.checkpointing.is_none()
        {
            self.checkpointing = Some(replica.id);
            replica.checkpoint(&self.replicator, &mut self.mail);
        }
    }

    fn begin_readings(&mut self) {
        if !self.mail.readings.is_empty() {
            let readings = mem::take(&mut self.mail.readings);
            self.mail.disk(Job::ReadArchive(readings));
        }
    }

    fn deliver_local(&mut self) {
        loop {
            self.gateway.start_waiting_calls(&self.config, &mut self.mail);
            if self.mail.local.is_empty() {
                return;
            }
            self.replicas.values().for_each(|replica| replica.prefetch(&self.mail.local));
            for _ in 0..self.mail.local.len() {
                let message = self.mail.local.pop_front().expect("only this loop takes any");
                self.receive(self.config.me, message);
            }
        }
    }
}
