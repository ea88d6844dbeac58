//! Runs the node's execution stage. Each turn takes what has arrived, polls the stage, and carries out
//! its effects. `placement` says which thread gives it those turns.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use config::Policy;
use ledger::Timestamp;
use node::disk::{Done, Job, Lookup, LookupResult};
use node::{Effect, ExecutionStage, Input, Scope, Time};
use store::Store;

use crate::gateway_loop::Gateway;
use crate::inbox::{Arrival, Inboxes, Work};
use crate::peers::Peers;
use crate::receipt_packer::ReceiptPacker;
use crate::verifier::Verifier;

const ASK_CLOCK_EVERY: Time = Time::from_millis(100);

pub(crate) struct ExecutionLoop {
    stage: ExecutionStage,
    started: Instant,
    inboxes: Arc<Inboxes>,
    store: Arc<Store>,
    gateway: Gateway,
    /// Whether the stage has needed a thread of its own.
    pub is_busy: bool,
    verifier: Verifier,
    receipt_packer: ReceiptPacker,
    standby: Arc<api::StandbyLink>,
    peers: Peers,
    /// The policy that the stage was last told of.
    followed: Arc<Policy>,
    /// The version of the topology by whose IDs it was last told the releases.
    releases_told_for: Option<u64>,
    /// When to ask whether the clock is synchronized. Once it has been, nobody is asked again.
    ask_clock_at: Time,
    /// These two are empty between turns, and are kept for their memory.
    work: Vec<Work>,
    effects: Vec<Effect>,
}

impl ExecutionLoop {
    /// All the stages must count their time from the same `started`.
    pub fn new(
        stage: ExecutionStage,
        started: Instant,
        store: Arc<Store>,
        gateway: Gateway,
        verifier: Verifier,
        standby: Arc<api::StandbyLink>,
        peers: Peers,
    ) -> Self {
        Self {
            stage,
            started,
            inboxes: peers.0.inbox.clone(),
            store,
            gateway,
            is_busy: false,
            verifier,
            receipt_packer: ReceiptPacker::start(),
            standby,
            peers,
            followed: Arc::default(),
            releases_told_for: None,
            ask_clock_at: Time::ZERO,
            work: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub fn inboxes(&self) -> &Inboxes {
        &self.inboxes
    }

    /// How long it can wait for its next turn if nothing arrives.
    pub fn rest(&self) -> Time {
        self.stage.wake_at().saturating_sub(self.started.elapsed())
    }

    /// Does nothing unless something has arrived or is due.
    pub fn turn(&mut self) -> Result<()> {
        let mut work = std::mem::take(&mut self.work);
        self.inboxes.execution.take(&mut work);
        let now = self.started.elapsed();
        let has_input =
            work.iter().any(|it| !matches!(it, Work::FromGateway(it) if !it.is_urgent()));
        work.drain(..).for_each(|work| self.take(work, now));
        self.work = work;
        if !has_input && self.stage.wake_at() > now {
            return Ok(());
        }
        self.follow_policy();
        self.follow_releases();
        self.watch_the_clock(now);
        if has_input && self.stage.has_epochs_to_execute() {
            self.iterate(Scope::Intake)?;
        }
        self.iterate(Scope::Full)?;
        self.inboxes.first_catch_up.follow_execution(|| {
            let topology = self.peers.0.directory.topology();
            let groups = topology.iter().flat_map(|it| it.groups());
            groups.filter_map(|it| self.stage.executor(ledger::PartitionId(it.0))).collect()
        });
        self.publish_two_person_rule();
        self.stage.note_turn(self.started.elapsed() - now);
        Ok(())
    }

    /// A new ledger's policy has no later word to outweigh the past, so "off" waits for the first catch-up.
    fn publish_two_person_rule(&self) {
        let Some((epoch, is_on)) = self.stage.two_person_rule() else { return };
        let ledger = uuid::Uuid::from_u128(self.stage.ledger_id());
        let seen = config::TwoPersonRule { ledger, epoch: epoch.0, is_on };
        if self.followed.is_outdated_by(seen) && (is_on || self.inboxes.first_catch_up.is_done()) {
            let news = config::Policy { two_person: Some(seen), ..Default::default() };
            self.peers.0.gossip.merge(news);
        }
    }

    fn watch_the_clock(&mut self, now: Time) {
        if now < self.ask_clock_at {
            return;
        }
        let answer = crate::is_clock_synchronized();
        let is_synchronized = matches!(answer, Ok(true));
        if !is_synchronized && self.ask_clock_at == Time::ZERO {
            let error = answer.err().map(tracing::field::display);
            tracing::warn!(
                error,
                "this machine's clock is not synchronized, and confirms no time until it is"
            );
        }
        self.stage.note_synchronization(is_synchronized);
        self.ask_clock_at = if is_synchronized { Time::MAX } else { now + ASK_CLOCK_EVERY };
    }

    fn take(&mut self, work: Work, now: Time) {
        match work {
            Work::FromGateway(batch) => self.stage.take_from_gateway(now, batch),
            Work::Batch(batch) => self.stage.take(now, batch),
            Work::Input(input) => self.stage.step(now, input),
            Work::SnapshotWanted(partition, reply) => {
                let snapshot = self.stage.backup_cut(partition).cloned();
                snapshot.into_iter().for_each(|snapshot| drop(reply.send(snapshot)));
            }
        }
    }

    fn follow_policy(&mut self) {
        let policy = self.peers.0.gossip.policy();
        if !Arc::ptr_eq(&policy, &std::mem::replace(&mut self.followed, policy.clone())) {
            let ledger = uuid::Uuid::from_u128(self.stage.ledger_id());
            self.stage.expect_standby(policy.standby_of(ledger).is_some());
        }
    }

    fn follow_releases(&mut self) {
        let (releases, topology) = (&self.peers.0.releases, self.stage.topology());
        let is_new = self.releases_told_for.replace(topology.version()) != Some(topology.version());
        if releases.take_news() || is_new {
            self.stage.note_releases(releases.by_age(topology));
        }
    }

    /// Polls the stage and carries out its effects. Most ID lookups are answered from memory, so
    /// their results are fed back at once instead of in the next turn.
    fn iterate(&mut self, mut scope: Scope) -> Result<()> {
        // Both clocks are read after the inputs, because the process may have been paused since the
        // turn began.
        let now = self.started.elapsed();
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let wall_clock = Timestamp(since_1970.as_millis() as u64);
        loop {
            if let Some(batch) = self.stage.poll(now, wall_clock, scope, &mut self.effects) {
                self.inboxes.replication.push(Arrival::Batch(batch));
            }
            self.stage.known_rules().into_iter().for_each(|it| self.store.raise_version(it));
            let findings = self.carry_out()?;
            if findings.is_empty() {
                break;
            }
            self.stage.step(now, Input::Disk(Done::LookedUp(findings.into())));
            scope = Scope::Intake;
        }
        if let Some(batch) = self.stage.hand_over_to_gateway() {
            self.gateway.hand_over(batch, !self.is_busy);
        }
        self.receipt_packer.submit();
        Ok(())
    }

    /// Returns the lookups that were answered at once.
    fn carry_out(&mut self) -> Result<Vec<(Lookup, LookupResult)>> {
        let (mut findings, patience) = (Vec::new(), self.stage.tuning().disk_patience());
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Reply(..) | Effect::FeedsGrew(_) => unreachable!("these are the gateway's"),
                Effect::Send(..) => unreachable!("execution sends by way of replication"),
                Effect::Disk(Job::LookUp(mut lookups)) => {
                    findings.reserve(lookups.len());
                    lookups.retain(|&lookup| {
                        self.store
                            .look_up_at_once(&lookup)
                            .map(|it| findings.push((lookup, it)))
                            .is_none()
                    });
                    if !lookups.is_empty() {
                        self.store.submit_within(Job::LookUp(lookups), patience);
                    }
                }
                Effect::Disk(job) => self.store.submit_within(job, patience),
                Effect::VerifyImage(sample) => self.verifier.take(sample),
                Effect::StandbyCut(cut) => self.standby.keep(*cut),
                Effect::PackReceipt(packing) => self.receipt_packer.gather(packing),
                Effect::Discard(ledger) => crate::spawn("discard", move || drop(ledger)),
                Effect::Halt(partition, divergence) => return Err(halt(partition, divergence)),
            }
        }
        Ok(findings)
    }
}

pub(crate) fn halt(
    partition: ledger::PartitionId,
    divergence: ledger::Divergence,
) -> anyhow::Error {
    anyhow::Error::from(divergence).context(format!(
        "stopping, as this node's replica of partition {} may be corrupt; see \
         \"When a node halts\" in docs/runbook.md",
        partition.0
    ))
}
