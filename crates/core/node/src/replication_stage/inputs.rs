//! Takes the inputs that concern replication and execution's batches, and passes the rest on.

use replication::{Address, Change, Location, NodeId, Site};
use service::{MachineChange, Reply, RetryReason};

use super::ReplicationStage;
use crate::disk::{Checkpoint, Done};
use crate::handover::{News, Order, Question, ToReplication};
use crate::{CallId, Effect, Input, Message, Time, entry, group};

impl ReplicationStage {
    /// Takes one input. Call [`Self::poll`] after any number of steps, to get their effects.
    pub fn step(&mut self, now: Time, input: Input) {
        self.now = now;
        match input {
            Input::Message(from, message) => self.receive(from, message),
            Input::ConnectionRefused(peer) => self.replicator.connection_refused(peer),
            Input::Vouches(vouches) => self.replicator.set_vouches(vouches),
            Input::Maintenance(maintenance) => self.replicator.set_maintenance(maintenance),
            Input::Topology(topology) => self.replicator.learn_topology(topology),
            Input::Stop => self.begin_shutdown(),
            Input::Disk(done) => self.disk_done(done),
            Input::DiskSpace(space) => {
                self.replicator.set_short_of_space(space.is_in_reserve());
                self.news.push(News::Input(input));
            }
            other => self.news.push(News::Input(other)),
        }
    }

    /// Takes execution's next batch. A poll must follow, unless this stage is still held up.
    pub fn take(&mut self, now: Time, batch: ToReplication) {
        (self.echo, self.has_calls, self.demands) = (batch.echo, batch.has_calls, batch.demands);
        if let Some(round) = batch.arrivals {
            self.rounds.note(round, &mut self.replicator);
        }
        for order in batch.items {
            match order {
                Order::Send(to, message) => self.effects.push(Effect::Send(to, message)),
                Order::Propose(proposal) => self.proposals.push(proposal),
                Order::Health(group, health) => self.replicator.set_execution(group, health),
                Order::Ask(call, Question::Status) => self.askers.push((call, Reply::Status)),
                Order::Ask(call, Question::ChangeMachines(it)) => self.change_machines(call, *it),
                Order::ProveLoss(proof) => self.replicator.prove_loss(proof),
                Order::ShareFormerMachines => self.replicator.share_former_machines(),
                Order::Input(input) => {
                    self.step(now, input);
                    self.news.push(News::InputTaken);
                }
            }
        }
    }

    fn receive(&mut self, from: NodeId, mut message: Message) {
        let replicator = &mut self.replicator;
        match message {
            Message::Replication(it) if it.payloads().any(|it| entry::is_beyond_repair(it.1)) => {
                tracing::warn!(
                    peer = from.0,
                    "dropped a corrupt entry; check both machines' memory"
                );
                return;
            }
            Message::Replication(packet) => return replicator.receive(self.now, from, *packet),
            _ if replicator.has_diverged_from(from) => return,
            Message::Clock(_) => {}
            Message::DiskSpace(report) if from == replicator.topology().witness() => {
                replicator.set_witness_short_of_space(report.space.is_in_reserve())
            }
            // The witness runs at a less trusted location, so it may take part in replication but
            // must never read or change the ledger.
            _ if replicator.topology().location(from) == Location::Witness => return,
            _ if replicator.believes_epochs_of(from) => {}
            Message::EpochStarted(_) | Message::SiteEvidence(..) => return,
            // What it asks for is harmless, and a gateway without replicas has nobody to vouch for it.
            Message::Progress(ref mut progress, _) => {
                (progress.goals, progress.replicas, progress.resumed) = Default::default()
            }
            _ => {}
        }
        self.news.push(News::Message(from, message));
    }

    fn disk_done(&mut self, done: Done) {
        let (replicator, now) = (&mut self.replicator, self.now);
        match done {
            Done::LogWritten(took) => return replicator.log_written(now, took),
            Done::LogFull => return replicator.log_full(now),
            Done::LogRead(read, entries) => return replicator.log_read(read, entries),
            Done::Released(partition) => return replicator.released(group(partition)),
            // Execution starts a replica only if the topology still assigns it to this node.
            Done::Held(partition) if !replicator.held(group(partition)) => return,
            Done::Checkpointed { partition, index } => {
                replicator.checkpointed(group(partition), index)
            }
            Done::FetchFailed(partition) => replicator.fetch_failed(now, group(partition)),
            Done::FetchContradicted(partition, source) => {
                replicator.fetch_contradicted(now, group(partition), source)
            }
            Done::MissingHistory(partition, bytes) => {
                return replicator.set_missing_history(group(partition), bytes);
            }
            Done::Fetched(checkpoint) => return self.fetched(*checkpoint),
            _ => {}
        }
        self.news.push(News::Input(Input::Disk(done)));
    }

    fn fetched(&mut self, Checkpoint { applied, ledger }: Checkpoint) {
        let group = group(ledger.id());
        let is_used = self.replicator.checkpoint_fetched(self.now, group, applied);
        let position = is_used.then(|| self.replicator.applied_position(group));
        self.news.push(News::Fetched(ledger.into(), position));
    }

    /// Handles a request to add, replace or remove a machine.
    ///
    /// Only the leader of partition 0 can propose the change, and the request is not forwarded. The
    /// reply is `retry` until this node sees that the change is made, so the caller tries one node
    /// after another.
    fn change_machines(&mut self, call: CallId, change: MachineChange) {
        let reply = match parse(change) {
            _ if self.replicator.is_retired() => Reply::Retry(RetryReason::Draining),
            None => Reply::MachinesRefused("the new machine's site must be a or b".into()),
            Some(change) if change.is_made(self.replicator.topology()) => {
                return self.askers.push((call, Reply::MachinesChanged));
            }
            Some(change) => match self.replicator.change_machines(&change) {
                Ok(()) => Reply::Retry(RetryReason::OutcomeUnknown),
                Err(refusal) => Reply::MachinesRefused(refusal.to_string().into()),
            },
        };
        self.news.push(News::Reply(call, reply));
    }
}

/// Returns `None` if the change names no site.
fn parse(change: MachineChange) -> Option<Change> {
    Some(match change {
        MachineChange::Replace { name, since, api, peer, stopped } => {
            Change::Replace { name, since, address: Address { api, peer }, stopped }
        }
        MachineChange::Add { name, site, api, peer } => {
            let site = Site::BOTH.into_iter().find(|it| it.to_string() == site)?;
            Change::Add { name, site, address: Address { api, peer } }
        }
        MachineChange::Remove { name, since } => Change::Remove { name, since },
    })
}
