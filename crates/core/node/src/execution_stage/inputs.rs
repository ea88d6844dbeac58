//! Dispatches each call, message and disk result to the part of the node that handles it.

use ledger::{AuditLog, CallRef, Command, Executor, Partition, PartitionId};
use replication::{Location, LogId, NodeId};
use service::{Call, Caller, Reply, RetryReason};

use super::fetches::WantedFetch;
use super::{ExecutionStage, hosted};
use crate::disk::{Done, Job, LookupResult};
use crate::handover::{News, Order, Question};
use crate::message::{EpochGoals, Message, Progress, Response, gateway_of};
use crate::proxy::ReplicatorProxy;
use crate::{CallId, CheckValue, Effect, Input, Time, ToExecution, group};

impl ExecutionStage {
    /// Takes one input. Call [`Self::poll`] after any number of steps, to get their effects.
    pub fn step(&mut self, now: Time, input: Input) {
        self.outbox.now = now;
        if let Input::Abandon(calls) = input {
            self.abandon(calls);
        } else if let Some(deferred) = &mut self.deferred {
            deferred.push((now, input));
        } else if input.is_for_execution() && !input.affects_later_calls() {
            self.input(input);
        } else {
            self.replicator.order(Order::Input(input));
            self.deferred = Some(Vec::new());
        }
    }

    /// Takes replication's next batch. A poll must follow.
    pub fn take(&mut self, now: Time, batch: ToExecution) {
        self.outbox.now = now;
        let items = self.replicator.take(batch);
        self.fallbacks.follow_grant(&self.replicator, &mut self.outbox);
        self.gateway.follow(&self.replicator, &mut self.outbox);
        for news in items {
            match news {
                News::Committed(group, entry) => self.replicator.push_committed(group, entry),
                News::Message(from, message) => self.receive(from, message),
                News::Input(input) => self.input(input),
                News::InputTaken => {
                    let deferred = self.deferred.take().into_iter().flatten();
                    deferred.for_each(|(arrived, input)| self.step(arrived, input));
                    self.outbox.now = now;
                }
                News::Fetched(ledger, position) => self.fetched(*ledger, position),
                News::Fetch { partition, from, may_defer_history } => {
                    self.state_transfers.begin(partition, now);
                    self.wanted_fetches.push(WantedFetch { partition, from, may_defer_history });
                }
                News::Hold(partition) => self.outbox.disk(Job::Hold(partition)),
                News::Release(partition) => self.leaving.push(partition),
                News::Reply(call, reply) => self.outbox.effects.push(Effect::reply(call, reply)),
                News::Overview(call, overview, reply) => {
                    let status = self.status(*overview, self.replicator.topology());
                    self.outbox.effects.push(Effect::reply(call, reply(status.into())));
                }
            }
        }
    }

    /// The gateway has not seen these calls, so it cannot keep their deadline.
    pub(super) fn refuse_overdue_deferred_calls(&mut self) {
        let (outbox, deadline) = (&mut self.outbox, self.config.tuning.call_deadline);
        let Some(deferred) = &mut self.deferred else { return };
        deferred.retain(|(arrived, input)| match input {
            Input::Call(id, ..) if outbox.now >= *arrived + deadline => {
                let refusal = Reply::Retry(RetryReason::Overloaded);
                outbox.effects.push(Effect::reply(*id, refusal));
                false
            }
            _ => true,
        });
    }

    fn input(&mut self, input: Input) {
        match input {
            Input::Call(id, caller, call, check) => self.call(id, caller, call, check),
            Input::Abandon(calls) => self.abandon(calls),
            Input::Reconnected(peer) => self.gateway.reconnected(peer, &self.outbox),
            Input::Cut(tag) => self.outbox.log(AuditLog::ADMIN_PARTITION, Command::Cut(tag)),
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
            other => unreachable!("replication keeps {other:?} for itself"),
        }
    }

    /// This is never deferred, because the next poll could start the calls.
    fn abandon(&mut self, mut calls: Vec<CallId>) {
        calls.sort_unstable_by_key(|call| call.0);
        if let Some(deferred) = &mut self.deferred {
            deferred.retain(|(_, input)| match *input {
                Input::Call(id, ..) if calls.binary_search_by_key(&id.0, |it| it.0).is_ok() => {
                    let reply = Reply::Retry(RetryReason::OutcomeUnknown);
                    self.outbox.effects.push(Effect::reply(id, reply));
                    false
                }
                _ => true,
            });
        }
        self.gateway.abandon(&calls, &mut self.outbox);
    }

    fn call(&mut self, id: CallId, caller: Caller, call: Call, check: CheckValue) {
        let reply = match call {
            // The gateway checks the other calls.
            Call::Status | Call::ChangeMachines(_) if !caller.may(call.operation()) => {
                Reply::Forbidden
            }
            Call::Status => return self.replicator.order(Order::Ask(id, Question::Status)),
            Call::ChangeMachines(change) => {
                return self.replicator.order(Order::Ask(id, Question::ChangeMachines(change)));
            }
            _ if self.replicator.is_retired() => Reply::Retry(RetryReason::Draining),
            _ if self.replicator.topology().location(self.config.me) == Location::Witness => {
                Reply::Retry(RetryReason::Witness)
            }
            // A drained node still serves backups, which would otherwise stay out of the audit log.
            _ if self.replicator.is_draining() && !matches!(call, Call::Note(_)) => {
                Reply::Retry(RetryReason::Draining)
            }
            _ if CheckValue::of_call(&call) != check => {
                tracing::warn!("refused a corrupt call; check this machine's memory");
                Reply::Retry(RetryReason::OutcomeUnknown)
            }
            call => {
                let Self { gateway, replicator, config, outbox, .. } = self;
                let round = || replicator.round_of_arrival();
                return gateway.call(id, caller, call, round, config, outbox);
            }
        };
        self.outbox.effects.push(Effect::reply(id, reply));
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let Self { replicator, replicas, outbox, .. } = self;
        match message {
            // This holds for its own gateway's requests too.
            _ if replicator.is_retired() || replicator.holds_lost_commits() => {}
            Message::Replication(_) => unreachable!("replication keeps its packets for itself"),
            Message::Commands(partition, batch, check) => {
                let batch = (partition, batch, check);
                if let Some(batch) = self.unchecked_steps.pass(batch, &self.clocks, outbox.now) {
                    self.receive_commands(batch);
                }
            }
            // They are taken in the poll, where their cache misses overlap.
            Message::Queries(messages) => outbox.local.extend(messages.into_iter().map(Into::into)),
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
                    self.exchange.receive_delivery(from, delivery, replicas, outbox.now);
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
            Message::Response(origin, response, _) => {
                self.gateway.on_response(origin, response, outbox)
            }
            Message::FeedNews(partition, news) => self.gateway.live_feeds.take(partition, news),
            Message::DiskSpace(it) => self.reserve.heard(from, it, replicator.topology(), outbox),
            Message::History(status) => self.offloading.heard(from, status, outbox.now),
            Message::Copying(progress) => self.state_transfers.heard(from, progress, outbox.now),
            Message::SiteEvidence(site, evidence) => self.fallbacks.receive(site, evidence),
        }
    }

    pub(super) fn receive_commands(&mut self, (partition, batch, check): crate::clocks::Batch) {
        match self.replicas.get_mut(&partition) {
            Some(replica) => replica.receive_commands(batch, check, &mut self.outbox),
            None => self.outbox.dropped(&batch),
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
        self.resumption.hear(&progress.resumed);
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
                for (read, scanned) in results.open() {
                    hosted(replicas, read.partition).scan_finished(read, scanned, outbox);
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
