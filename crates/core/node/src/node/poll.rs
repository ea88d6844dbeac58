//! One iteration of a node: the order in which its parts run, after the inputs have been taken.

use std::mem;

use ledger::PartitionId;

use super::{Effect, Node, hosted};
use crate::disk::Job;
use crate::replica::Replica;
use crate::{Message, Time, group};

impl Node {
    /// Runs one iteration, and appends the effects of that iteration and of the steps before it.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.outbox.now = now;
        self.unfinished = false;
        self.replicate();
        self.follow_topology();
        self.apply();
        self.follow_routes();
        if now >= self.next_tick {
            self.tick();
        }
        // Local messages are delivered before the leaders propose, so that a request for a
        // partition that this node leads gets into this iteration's entry.
        self.deliver_local();
        for replica in self.replicas.values_mut() {
            replica.reconcile_role(&mut self.replicator, &self.config, &mut self.outbox);
            if let Some((leader, ledger)) = replica.leading() {
                leader.begin_reads(ledger, &self.replicator, &mut self.outbox);
                leader.propose(ledger.id(), &mut self.replicator, &self.config, now);
            }
        }
        self.checkpoint();
        // Followers give up their ledgers only now, so that the requests above did not have to wait
        // for an apply task.
        self.start_async_apply();
        self.replicate();
        self.deliver_local();
        if !self.outbox.lookups.is_empty() {
            let lookups = mem::take(&mut self.outbox.lookups);
            self.outbox.disk(Job::LookUp(lookups));
        }
        self.submit_scans();
        effects.append(&mut self.outbox.effects);
    }

    /// Returns the time at which [`Self::poll`] is next due if no input comes.
    pub fn wake_at(&self) -> Time {
        if self.unfinished {
            return self.outbox.now;
        }
        let replicas =
            self.replicas.values().filter_map(|it| it.wake_at(&self.replicator, self.outbox.now));
        replicas.fold(self.next_tick.min(self.replicator.wake_at()), Time::min)
    }

    /// Runs replication, and turns its effects into the node's.
    fn replicate(&mut self) {
        let Self { replicator, replicas, config, outbox, .. } = self;
        replicator.poll(outbox.now, &mut self.replication_effects);
        for effect in self.replication_effects.drain(..) {
            match effect {
                replication::Effect::Send(to, packet) => {
                    outbox.send(to, Message::Replication(packet))
                }
                replication::Effect::WriteLog(write) => outbox.disk(Job::WriteLog(write)),
                replication::Effect::ReadLog(read) => outbox.disk(Job::ReadLog(read)),
                replication::Effect::FetchCheckpoint { group, from } => {
                    self.state_transfers.begin(PartitionId(group.0), outbox.now);
                    outbox.disk(Job::Fetch { partition: PartitionId(group.0), from });
                }
                replication::Effect::Hold(group) => outbox.disk(Job::Hold(PartitionId(group.0))),
                replication::Effect::Release(group) => self.leaving.push(PartitionId(group.0)),
                replication::Effect::ReadsConfirmed { group, through } => {
                    let replica = hosted(replicas, PartitionId(group.0));
                    replica.reconcile_role(replicator, config, outbox);
                    replica.reads_confirmed(through, outbox);
                }
            }
        }
    }

    /// Applies committed entries in the partitions that this node leads.
    fn apply(&mut self) {
        let Self { replicator, gateway, config, outbox, .. } = self;
        for replica in self.replicas.values_mut() {
            replica.reconcile_role(replicator, config, outbox);
            self.unfinished |= replica.apply(replicator, config, outbox, |notice, outbox| {
                gateway.decided(notice, outbox)
            });
        }
    }

    /// Starts an apply task for each follower that has committed entries to apply.
    fn start_async_apply(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.start_async_apply(&mut self.replicator, &self.config, &mut self.outbox);
            // A new leader is ready once it has applied the entry that opened its term.
            self.unfinished |= replica.is_due_to_lead(&self.replicator);
        }
    }

    /// Notices changes of leader, and has the requests that may have been lost sent again.
    fn follow_routes(&mut self) {
        let mut changed = Vec::new();
        for partition in self.config.placement.all() {
            let route = self.replicator.route(group(partition));
            if mem::replace(&mut self.outbox.routes[partition.index()], route) != route {
                changed.push(partition);
            }
        }
        if changed.is_empty() {
            return;
        }
        self.find_nearest();
        for (leader, ledger) in self.replicas.values_mut().filter_map(Replica::leading) {
            leader.routes_changed(&changed, ledger, &mut self.outbox);
        }
        self.gateway.routes_changed(&changed, self.outbox.now);
    }

    /// Chooses for each partition the replica that is asked when any replica will do.
    pub(super) fn find_nearest(&mut self) {
        for partition in self.config.placement.all() {
            let replicas = self
                .replicator
                .topology()
                .replicas_by_distance(self.config.me, group(partition))
                .into_iter();
            let caught_up =
                replicas.filter(|&node| self.replicator.is_caught_up(node, group(partition)));
            self.outbox.nearest[partition.index()] =
                caught_up.min_by_key(|&node| self.replicator.drain_state(node));
        }
    }

    fn tick(&mut self) {
        self.next_tick = self.outbox.now + self.config.tuning.tick;
        self.advance_shutdown();
        self.find_nearest();
        self.gateway.tick(&self.config, &mut self.outbox);
        self.state_transfers.announce(self.replicator.topology(), &mut self.outbox);
        self.replicas.values_mut().for_each(|replica| replica.tick(&self.config, &mut self.outbox));
    }

    /// Starts the most urgent checkpoint, if it is due and no other is being written.
    fn checkpoint(&mut self) {
        let urgency =
            |replica: &Replica| replica.checkpoint_urgency(&self.replicator, &self.config);
        let most_urgent = self.replicas.values_mut().max_by_key(|replica| urgency(replica));
        if let Some(replica) = most_urgent
            && urgency(replica) >= self.checkpoint_at
            && self.checkpointing.is_none()
        {
            self.checkpointing = Some(replica.id);
            replica.checkpoint(&self.replicator, &mut self.outbox);
        }
    }

    fn submit_scans(&mut self) {
        if !self.outbox.scans.is_empty() {
            let scans = mem::take(&mut self.outbox.scans);
            self.outbox.disk(Job::ReadArchive(scans));
        }
    }

    /// Starts queued calls and delivers this node's messages to itself, until neither is left to
    /// do.
    fn deliver_local(&mut self) {
        loop {
            self.gateway.start_waiting_calls(&self.config, &mut self.outbox);
            if self.outbox.local.is_empty() {
                return;
            }
            self.replicas.values().for_each(|replica| replica.prefetch(&self.outbox.local));
            for _ in 0..self.outbox.local.len() {
                let message =
                    self.outbox.local.pop_front().expect("only this loop removes local messages");
                self.receive(self.config.me, message);
            }
        }
    }
}
