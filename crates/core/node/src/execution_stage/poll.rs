//! One iteration of the execution stage: the order in which its parts run, after the inputs have been taken.

use std::borrow::Borrow;
use std::mem;

use ledger::{PartitionId, Rules, Timestamp};
use replication::{Location, NodeSet};
use smallvec::SmallVec;

use super::ExecutionStage;
use crate::disk::Job;
use crate::gateway_handover::GatewayNews;
use crate::handover::Order;
use crate::replica::{self, Halt, Replica};
use crate::trial::Roll;
use crate::{Effect, Message, Query, Time, ToReplication, group};

/// How much of the stage a poll runs.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Scope {
    /// Only the requests and the leaders, which take little time. What they send is then on its way while
    /// the replicas execute. Such a poll never replaces a full one.
    Intake,
    Full,
}

impl ExecutionStage {
    /// Runs one iteration. Appends the effects of that and of the steps before it, and returns the
    /// batch for replication, if there is one. After an [`Effect::Halt`] nothing else leaves the stage.
    ///
    /// `now` is a monotonic clock, which drives every timer. `wall_clock` is used only for the
    /// settlement time, and may jump in either direction.
    pub fn poll(
        &mut self,
        now: Time,
        wall_clock: Timestamp,
        scope: Scope,
        effects: &mut Vec<Effect>,
    ) -> Option<ToReplication> {
        self.outbox.now = now;
        if !self.is_held_up() {
            if let Err((partition, divergence)) = self.iterate(now, wall_clock, scope) {
                effects.push(Effect::Halt(partition, divergence));
                return None;
            }
            self.outbox.send_queries();
            for effect in self.outbox.effects.drain(..) {
                match effect {
                    Effect::Send(to, message) => self.replicator.order(Order::Send(to, message)),
                    other => effects.push(other),
                }
            }
        }
        // Without a batch, replication pauses too.
        (!self.awaits_the_gateway()).then(|| self.replicator.hand_over(self.gateway.has_calls))?
    }

    /// Whether the last poll did nothing, because the view was too old or the gateway too far behind.
    pub fn is_held_up(&self) -> bool {
        self.outbox.now > self.replicator.made_at() + self.config.tuning.stage_lead
            || self.awaits_the_gateway()
    }

    fn iterate(&mut self, now: Time, wall_clock: Timestamp, scope: Scope) -> Result<(), Halt> {
        (self.outbox.now, self.outbox.wall_clock) = (now, wall_clock);
        self.read_clocks();
        self.review_trial();
        self.reserve.review(self.replicator.witness_room(), &mut self.outbox);
        match scope {
            Scope::Intake => self.check_memory()?,
            Scope::Full => {
                self.local_budget = self.config.tuning.bounds.local_messages;
                self.execute()?
            }
        }
        self.follow_routes();
        if scope == Scope::Full && now >= self.next_tick {
            self.tick();
        }
        // Local messages are delivered before the leaders propose, so that a command for a
        // partition that this node leads gets into this iteration's entry.
        self.deliver_local();
        self.outbox.send_batches();
        self.deliver_local();
        self.check_steps();
        self.propose()?;
        for replica in self.replicas.values() {
            self.replicator.want_applied(group(replica.id), replica.awaits_applied());
        }
        self.submit_archive_reads();
        Ok(())
    }

    /// Whether a full poll may take long, so that one with [`Scope::Intake`] should come first.
    pub fn has_epochs_to_execute(&self) -> bool {
        self.unfinished || self.outbox.is_apart || self.replicator.has_waiting_entries()
    }

    /// Returns the time at which [`Self::poll`] is next due if no input comes.
    pub fn wake_at(&self) -> Time {
        if self.is_held_up() {
            return Time::MAX;
        } else if self.unfinished || !self.outbox.local.is_empty() {
            return self.outbox.now;
        }
        self.epoch_due().filter(|_| !self.lacks_time).into_iter().fold(self.next_tick, Time::min)
    }

    fn read_clocks(&mut self) {
        let (me, topology) = (self.config.me, self.replicator.topology());
        let location = topology.location(me);
        let serves_alone = self.replicator.grant_holder().map(Location::Site) == Some(location);
        self.clocks.note_sites(topology.at(location), !serves_alone);
        self.clocks.note_own(me, self.outbox.wall_clock, self.outbox.now);
    }

    fn review_trial(&mut self) {
        let Self { config, replicator, outbox, .. } = self;
        if !outbox.trial.is_mixed() {
            return;
        }
        let other_site = replicator.grant_holder().map(|holder| Location::Site(holder.other()));
        outbox.trial.excluded =
            other_site.map_or(NodeSet::EMPTY, |it| replicator.topology().at(it));
        for partition in config.placement.all() {
            let replicas: NodeSet =
                replicator.topology().replicas(group(partition)).into_iter().collect();
            let alive = replicas.those(|it| replicator.is_alive(it));
            let caught_up = replicas.those(|it| replicator.is_caught_up(it, group(partition)));
            outbox.trial.review(partition, Roll { replicas, alive, caught_up }, outbox.now);
        }
    }

    fn check_steps(&mut self) {
        self.unchecked_steps
            .expire(self.outbox.now.saturating_sub(self.config.tuning.call_deadline));
        while let Some(batch) = self.unchecked_steps.release(&self.clocks) {
            self.receive_commands(batch);
        }
        let witness = self.replicator.topology().witness();
        for (to, question) in self.unchecked_steps.questions(&self.clocks, witness, self.outbox.now)
        {
            self.outbox.send(to, question);
        }
    }

    fn check_memory(&self) -> Result<(), Halt> {
        self.replicas.values().try_for_each(|it| it.check_memory().map_err(|why| (it.id, why)))
    }

    fn execute(&mut self) -> Result<(), Halt> {
        self.follow_topology();
        let Self { replicas, replicator, config, outbox, .. } = self;
        outbox.is_apart = replicas.len() < outbox.routes.len();
        self.unfinished =
            replica::execute(replicas, replicator, &config.tuning, self.run_side_by_side, outbox)?;
        self.exchange.deliver(replicas, outbox);
        self.exchange.confirm_results(
            replicas,
            replicator,
            &mut self.clocks,
            &config.tuning,
            outbox,
        );
        self.start_fetches();
        Ok(())
    }

    /// When a leader on this node should start a new epoch, if the clocks then give a time.
    fn epoch_due(&self) -> Option<Time> {
        let Self { config, exchange, replicator, .. } = self;
        let apart = self.outbox.is_apart;
        let due = |it: &Replica| it.epoch_due(exchange.goals, apart, &config.tuning, replicator);
        self.replicas.values().filter_map(due).min()
    }

    /// Has the leaders on this node log the latest epoch, or start the next one if that is due.
    fn propose(&mut self) -> Result<(), Halt> {
        for replica in self.replicas.values_mut() {
            replica.reconcile_role(&self.replicator);
            replica.note_turnaround(self.outbox.now);
            self.exchange.goals.raise(replica.goals(&self.config.tuning));
        }
        let now = self.outbox.now;
        self.lacks_time = false;
        if !self.propose_latest_epoch()? && self.epoch_due().is_some_and(|it| it <= now) {
            if self.clocks.entry_time(now).is_none() {
                self.lacks_time = true;
                return Ok(());
            }
            self.exchange.goals.logged = self.exchange.goals.logged.get().next().into();
            self.propose_latest_epoch()?;
        }
        Ok(())
    }

    /// Returns whether any leader on this node had yet to log the latest epoch.
    fn propose_latest_epoch(&mut self) -> Result<bool, Halt> {
        let (epoch, mut has_proposed) = (self.exchange.goals.logged.get(), false);
        let Self { replicas, clocks, config, replicator, outbox, .. } = self;
        for replica in replicas.values_mut() {
            let proposed = replica.propose(epoch, clocks, config, replicator, outbox);
            has_proposed |= proposed.map_err(|divergence| (replica.id, divergence))?;
        }
        if has_proposed && epoch > self.announced {
            self.announced = epoch;
            let leaders = self.config.placement.all().filter_map(|it| self.outbox.leader(it));
            for leader in leaders.collect::<NodeSet>().without(self.config.me).iter() {
                self.outbox.send(leader, Message::EpochStarted(epoch.into()));
            }
        }
        Ok(has_proposed)
    }

    /// The gateway's view shows each change of leader, and it then sends again what may have been lost.
    fn follow_routes(&mut self) {
        for partition in self.config.placement.all() {
            self.outbox.routes[partition.index()] = self.replicator.route(group(partition));
        }
    }

    fn tick(&mut self) {
        self.next_tick = self.outbox.now + self.config.tuning.tick;
        self.clocks.expire(self.outbox.now);
        let times = self.replicas.values().map(|replica| replica.ledger().time());
        self.clocks.note_ledger_time(times.max().unwrap_or_default());
        self.clocks
            .note_leaders(self.config.placement.all().any(|it| self.outbox.leader(it).is_some()));
        if let Some(question) = self.clocks.review(self.outbox.now) {
            self.outbox.send(self.replicator.topology().witness(), Message::Clock(question));
        }
        self.outbox.doubt = self.clocks.doubt_for_steps(self.outbox.now);
        let leads = self.replicas.values().any(|replica| replica.last_proposed().is_some());
        self.clocks.note_role(leads, self.outbox.now);
        self.clocks.warn_of_skew(self.config.me, self.outbox.now);
        let load = self.utilisation.take_load(self.outbox.now);
        self.review_resumption();
        if self.known_rules() >= Some(Rules::V10) {
            self.replicator.order(Order::ShareFormerMachines);
        }
        self.feed_watch.review(self.ledger_time(), self.outbox.now);
        let service = self.service();
        let Self { replicas, replicator, config, outbox, .. } = self;
        replicas.values_mut().for_each(|replica| {
            replica.tick(replicator, &self.clocks, load, service, &config.tuning, outbox)
        });
        if config.me != replicator.topology().witness() && !replicator.holds_lost_commits() {
            replicas
                .values()
                .for_each(|replica| self.exchange.goals.raise(replica.goals(&config.tuning)));
            let changed =
                self.exchange.tick(replicas, replicator, &mut self.clocks, &config.tuning, outbox);
            if !changed.is_empty() {
                self.gateway.news.push(GatewayNews::NearestChanged(changed));
            }
            self.fallbacks.tick(replicas, replicator, &self.state_transfers, outbox);
            if let Some(settings) = &config.tuning.offloading {
                self.offloading.tick(settings, config.ledger_id, replicas, replicator, outbox);
            }
        }
        outbox.barriers.expire(outbox.now.saturating_sub(config.tuning.call_deadline));
        self.gateway.news.push(GatewayNews::Tick(outbox.now));
        self.state_transfers.announce(replicator.topology(), outbox);
        self.checkpoint();
    }

    /// Starts the most urgent checkpoint, if it is due and no other is under way.
    fn checkpoint(&mut self) {
        if self.replicas.values().any(Replica::is_checkpointing)
            || self.fallbacks.is_in_a_gap(self.outbox.now)
        {
            return;
        }
        let (tuning, held, outbox) = (&self.config.tuning, self.replicas.len(), &self.outbox);
        let urgency =
            |replica: &Replica| replica.checkpoint_urgency(&self.replicator, tuning, held, outbox);
        let most_urgent = self.replicas.values_mut().max_by_key(|replica| urgency(replica));
        if let Some(replica) = most_urgent.filter(|it| urgency(it) >= self.checkpoint_at) {
            replica.begin_checkpoint(outbox.now);
        }
    }

    fn submit_archive_reads(&mut self) {
        if !self.outbox.lookups.is_empty() {
            let lookups = mem::take(&mut self.outbox.lookups);
            self.outbox.disk(Job::LookUp(lookups));
        }
        if !self.outbox.scans.is_empty() {
            let scans = mem::take(&mut self.outbox.scans);
            self.outbox.disk(Job::ReadArchive(scans));
        }
    }

    /// Lets the cache misses of these requests to this node's replicas overlap.
    pub(super) fn prefetch(
        &self,
        requests: impl Iterator<Item = (PartitionId, impl Borrow<Query>)>,
    ) {
        let mut requests: SmallVec<[_; 64]> = requests.collect();
        requests.sort_unstable_by_key(|&(partition, _)| partition);
        for of_one in requests.chunk_by(|one, other| one.0 == other.0).filter(|it| it.len() > 1) {
            if let Some(replica) = self.replicas.get(&of_one[0].0) {
                replica.prefetch(of_one.iter().map(|(_, query)| query.borrow()));
            }
        }
    }

    /// Delivers this node's messages to itself, until none is left or the budget is spent.
    fn deliver_local(&mut self) {
        loop {
            let len = self.outbox.local.len().min(self.local_budget);
            if len == 0 {
                return;
            }
            self.local_budget -= len;
            self.prefetch(self.outbox.local.iter().take(len).filter_map(|message| match message {
                Message::Request(partition, request, _) => Some((*partition, &request.query)),
                _ => None,
            }));
            for _ in 0..len {
                let message =
                    self.outbox.local.pop_front().expect("only this loop removes local messages");
                self.receive(self.config.me, message);
            }
        }
    }
}
