//! Dispatches each message and disk result to the part of the node that handles it.

use ledger::{AuditLog, CallRef, Command, Executor, Partition, PartitionId};
use replication::{LogId, NodeId};

use super::fetches::WantedFetch;
use super::{ExecutionStage, hosted};
use crate::batch::Batch;
use crate::disk::{Done, Job, LookupResult};
use crate::gateway_handover::GatewayNews;
use crate::handover::News;
use crate::message::{
    EpochGoals, Message, Progress, Response, first_origin, gateway_of, scattered,
};
use crate::outbox::Barriers;
use crate::proxy::ReplicatorProxy;
use crate::{Effect, Input, Time, ToExecution, group};

impl ExecutionStage {
    /// Takes an input that [is for execution](Input::is_for_execution). Call [`Self::poll`] after any number of steps, to get their effects.
    pub fn step(&mut self, now: Time, input: Input) {
        self.outbox.now = now;
        self.input(input);
    }

    /// Takes replication's next batch. A poll must follow.
    pub fn take(&mut self, now: Time, batch: ToExecution) {
        self.outbox.now = now;
        let incarnation = self.replicator.incarnation();
        let items = self.replicator.take(batch);
        // A process that was reverted with its memory would otherwise take the barriers that it replays for new ones.
        if self.replicator.incarnation() != incarnation {
            let first = first_origin(self.config.me, scattered(self.replicator.incarnation()));
            self.outbox.barriers = Barriers::new(first);
        }
        self.fallbacks.follow_grant(&self.replicator, &mut self.outbox);
        for news in items {
            match news {
                News::Committed(group, entry) => self.replicator.push_committed(group, entry),
                News::Message(from, message) => self.receive(from, message),
                News::Input(input) => self.input(input),
                News::InputTaken => self.gateway.news.push(GatewayNews::InputTaken),
                News::Fetched(ledger, position) => self.fetched(*ledger, position),
                News::Fetch { partition, from, may_defer_history } => {
                    self.state_transfers.begin(partition, now);
                    self.wanted_fetches.push(WantedFetch { partition, from, may_defer_history });
                }
                News::Hold(partition) => self.outbox.disk(Job::Hold(partition)),
                News::Release(partition) => self.leaving.push(partition),
                News::Reply(call, reply) => {
                    self.gateway.news.push(GatewayNews::Reply(call, reply.into()))
                }
                News::Overview(call, overview, reply) => {
                    let status = self.status(*overview, self.replicator.topology());
                    self.gateway.news.push(GatewayNews::Reply(call, reply(status.into()).into()));
                }
            }
        }
    }

    fn input(&mut self, input: Input) {
        match input {
            Input::Reconnected(peer) => {
                let outbox = &self.outbox;
                let uses_peer = |&it: &PartitionId| {
                    [outbox.leader(it), outbox.nearest[it.index()], outbox.answering(it)]
                        .contains(&Some(peer))
                };
                let partitions = self.config.placement.all().filter(uses_peer).collect();
                self.gateway.news.push(GatewayNews::Reconnected(partitions));
            }
            Input::Cut(tag) => self.outbox.log(AuditLog::ADMIN_PARTITION, Command::Cut(tag)),
            Input::StandbyCut(_) if !self.resumption.gives_cuts(self.outbox.now) => {}
            Input::StandbyCut(tag) => {
                self.outbox.log(AuditLog::ADMIN_PARTITION, Command::StandbyCut(tag))
            }
            Input::Verify(id) => self.outbox.log(AuditLog::ADMIN_PARTITION, Command::Verify(id)),
            Input::Upgrade(to) => self.outbox.log(AuditLog::ADMIN_PARTITION, Command::Upgrade(to)),
            Input::StandbyReport(report) => self.hear_standby(&report),
            Input::Disk(done) => self.disk_done(done),
            Input::DiskSpace(space) => {
                let Self { reserve, replicator, outbox, .. } = self;
                let counts = !replicator.is_draining() || replicator.is_out_for_slowness();
                reserve.announce(space, counts, replicator.topology(), outbox)
            }
            other => unreachable!("{other:?} is for another stage"),
        }
    }

    /// Whether this node takes no message, even from its own gateway or for it.
    pub(super) fn is_deaf(&self) -> bool {
        self.replicator.is_retired() || self.replicator.holds_lost_commits()
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        if self.is_deaf() {
            return;
        }
        let Self { replicator, replicas, outbox, .. } = self;
        match message {
            Message::Replication(_) => unreachable!("replication keeps its packets for itself"),
            Message::Commands(to, commands, check) => {
                self.check_timing(to, Batch::Plain(commands, check))
            }
            Message::PackedCommands(to, packed) => self.check_timing(to, Batch::Packed(packed)),
            // They are taken in the poll, where their cache misses overlap.
            Message::Queries(messages) => outbox.local.extend(messages.into_iter().map(Into::into)),
            // The gateway compares the check value.
            Message::Response(origin, it, check) if !matches!(it, Response::Barrier(_)) => {
                outbox.responses.push((origin, it, check))
            }
            // The machine that is at fault may be the other one, so this one does not halt.
            _ if message.is_corrupt_query() => {
                tracing::warn!("dropped a corrupt request or response; check the machines' memory")
            }
            Message::Request(partition, request, _) => {
                let Some(replica) = replicas.get_mut(&partition) else { return };
                // A scan that met the archive's gap would fail, and cost its call a resend.
                if request.query.is_scan()
                    && replicator.lacks_history(group(partition))
                    && let Some(next) =
                        next_replica(replicator, partition, request.origin, outbox.me)
                {
                    return outbox.forward(next, partition, request);
                }
                replica.receive_request(request, outbox);
            }
            Message::EpochStarted(epoch) => {
                self.exchange.goals.raise(EpochGoals { logged: epoch, ..EpochGoals::default() });
                if epoch.get() <= self.exchange.goals.logged.get() {
                    self.announced = self.announced.max(epoch.get());
                }
            }
            Message::Deliveries(deliveries) => {
                for delivery in deliveries {
                    self.exchange.receive_delivery(from, delivery, replicas, outbox);
                }
            }
            Message::Progress(progress, clock) => {
                self.clocks.receive(from, clock, outbox.now);
                self.receive_progress(from, *progress)
            }
            Message::Clock(answer) if from == replicator.topology().witness() => {
                self.clocks.receive_answer(answer, outbox.now)
            }
            Message::Clock(question) if outbox.me == replicator.topology().witness() => {
                if let Some(answer) = self.clocks.answer(from, question, outbox.now) {
                    outbox.send(from, Message::Clock(answer))
                }
            }
            Message::Clock(_) => {}
            Message::ClockProbe(probe) => {
                if let Some(time) = self.clocks.time_for_a_probe(outbox.now) {
                    outbox.send(from, Message::ProbeAnswer(probe, time))
                }
            }
            Message::ProbeAnswer(probe, time) => {
                self.clocks.receive_probe_answer(from, probe, time, outbox.now)
            }
            Message::Response(barrier, Response::Barrier(epoch), _) => {
                outbox.barrier_committed(barrier, epoch)
            }
            Message::Response(..) => unreachable!("it has gone to the gateway"),
            Message::FeedNews(of, news) => self.gateway.news.push(GatewayNews::Feeds(of, news)),
            Message::DiskSpace(it) => self.reserve.heard(from, it, replicator.topology(), outbox),
            Message::FeedPlaces(places) => {
                self.feed_watch.hear(places, replicator.topology(), outbox)
            }
            Message::History(status) => self.offloading.heard(from, status, outbox.now),
            Message::Copying(progress) => self.state_transfers.heard(from, progress, outbox.now),
            Message::SiteEvidence(site, evidence) => self.fallbacks.receive(site, evidence),
        }
    }

    fn check_timing(&mut self, partition: PartitionId, batch: Batch) {
        if let Some(it) =
            self.unchecked_steps.pass((partition, batch), &self.clocks, self.outbox.now)
        {
            self.receive_commands(it);
        }
    }

    pub(super) fn receive_commands(&mut self, (partition, batch): (PartitionId, Batch)) {
        match self.replicas.get_mut(&partition) {
            Some(replica) => replica.receive_commands(batch, &mut self.outbox),
            None => self.outbox.dropped(&batch.into_commands()),
        }
    }

    fn receive_progress(&mut self, from: NodeId, progress: Progress) {
        for reported in &progress.replicas {
            if self.replicas.is_empty() {
                self.reported_rules = self.reported_rules.max(Some(reported.rules));
            }
            if let Some(replica) = self.replicas.get_mut(&reported.partition) {
                replica.receive_progress(from, reported, self.outbox.now);
            }
        }
        for (partition, replica) in &mut self.replicas {
            replica.set_answering(from, progress.answers_from.contains(partition));
        }
        self.resumption.hear(from, &progress.resumed, self.outbox.now);
        self.exchange.receive(from, progress, self.outbox.now);
    }

    fn disk_done(&mut self, done: Done) {
        let Self { replicator, replicas, outbox, .. } = self;
        match done {
            Done::Archived(partition, end) => {
                // A replica may be dropped while its last batches are still being written.
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.archived(end);
                }
            }
            Done::Held(partition) => self.start_replica(partition),
            Done::LookedUp(results) => {
                for (lookup, result) in results.open() {
                    let (me, partition) = (outbox.me, lookup.partition);
                    let choose = match result {
                        LookupResult::Unreachable => replica_in_other_site,
                        LookupResult::Expired => relief,
                        _ => next_replica,
                    };
                    let next = |origin| choose(replicator, partition, origin, me);
                    hosted(replicas, partition).looked_up(lookup, result, next, outbox);
                }
            }
            Done::ArchiveRead(results) => {
                for scan in results {
                    hosted(replicas, scan.read.0.partition).scan_finished(scan, outbox);
                }
            }
            Done::Checkpointed { partition, .. } => {
                hosted(replicas, partition).checkpoint_written()
            }
            Done::Fetching { partition, bytes_done, bytes_total } => {
                self.state_transfers.progress(partition, bytes_done, bytes_total)
            }
            Done::Offloaded(outcome) => self.offloading.finished(outcome, replicas, outbox),
            Done::FetchFailed(partition) | Done::FetchContradicted(partition, _) => {
                self.state_transfers.end(partition)
            }
            other => unreachable!("replication keeps {other:?} for itself"),
        }
    }

    fn fetched(&mut self, ledger: Partition, position: Option<LogId>) {
        let replica = hosted(&mut self.replicas, ledger.id());
        self.state_transfers.end(ledger.id());
        if let Some(position) = position {
            self.replicator.restart_at(group(ledger.id()), position);
            replica.install(ledger, &mut self.outbox);
        } else {
            replica.note_unused_fetch(ledger.epoch());
            self.outbox.effects.push(Effect::Discard(Box::new(Executor::new(ledger))));
        }
    }
}

/// The replica that comes after `me`, by distance from the gateway. The last has none, so a request
/// that no replica can answer does not circle.
///
/// It must be caught up. The lookups of one that is far behind are too old to show that an ID is new.
fn next_replica(
    replicator: &ReplicatorProxy,
    partition: PartitionId,
    origin: CallRef,
    me: NodeId,
) -> Option<NodeId> {
    let replicas = replicator.topology().replicas_by_distance(gateway_of(origin), group(partition));
    let mut further = replicas.into_iter().skip_while(|&node| node != me).skip(1);
    further.find(|&node| replicator.is_caught_up(node, group(partition)))
}

/// A site's replicas reach the object stores by the same network, so one in each site is enough to ask.
fn replica_in_other_site(
    replicator: &ReplicatorProxy,
    partition: PartitionId,
    origin: CallRef,
    me: NodeId,
) -> Option<NodeId> {
    let topology = replicator.topology();
    let is_first = topology.location(me) == topology.location(gateway_of(origin));
    replicator.caught_up_elsewhere(group(partition), me).next().filter(|_| is_first)
}

/// The replica that takes a lookup for which the disk of `me` has no time. The others take turns, so
/// every disk is used wherever the members connect. Only the gateway's nearest replica passes a lookup
/// on, so one that no disk has time for is refused promptly.
fn relief(
    replicator: &ReplicatorProxy,
    partition: PartitionId,
    origin: CallRef,
    me: NodeId,
) -> Option<NodeId> {
    let replicas = replicator.topology().replicas_by_distance(gateway_of(origin), group(partition));
    let mut others = (replicas.strip_prefix(&[me])?.iter().copied())
        .filter(|&it| replicator.is_alive(it) && replicator.is_caught_up(it, group(partition)));
    others.nth((origin.0 as usize).checked_rem(others.clone().count())?)
}
