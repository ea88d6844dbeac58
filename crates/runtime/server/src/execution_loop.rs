//! Runs the node's execution stage. Each turn takes what has arrived, polls the stage, and carries out
//! its effects. `placement` says which thread gives it those turns.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use api::Responder;
use config::Policy;
use ledger::Timestamp;
use node::disk::{Done, Job, Lookup, LookupResult};
use node::{CallId, CheckValue, Effect, ExecutionStage, FullQueues, Input, Scope, Sealed, Time};
use service::{Call, Caller, Reply, RetryReason};
use slab::Slab;
use store::Store;

use crate::api_workers::Replies;
use crate::inbox::{Arrival, Inboxes, Work};
use crate::peers::Peers;
use crate::receipt_packer::ReceiptPacker;
use crate::supersession::Superseded;
use crate::verifier::Verifier;

const ASK_CLOCK_EVERY: Time = Time::from_millis(100);

pub(crate) struct ExecutionLoop {
    stage: ExecutionStage,
    started: Instant,
    inboxes: Arc<Inboxes>,
    store: Arc<Store>,
    responders: Slab<Responder>,
    replies: Replies,
    verifier: Verifier,
    receipt_packer: ReceiptPacker,
    standby: Arc<api::StandbyLink>,
    peers: Peers,
    /// While this is set, the node answers nothing but its status.
    superseded: Option<Superseded>,
    /// While this is set, it answers only its status and notes for the audit log. It is read after a turn's inputs
    /// have been taken, so a cut that is asked for after the closure has all that any answer has shown.
    is_closed: bool,
    /// The policy against which the pending calls were last checked.
    enforced: Arc<Policy>,
    /// When to ask whether the clock is synchronized. Once it has been, nobody is asked again.
    ask_clock_at: Time,
    /// What the API was last told.
    full_queues: FullQueues,
    /// These two are empty between turns, and are kept for their memory.
    work: Vec<Work>,
    effects: Vec<Effect>,
}

impl ExecutionLoop {
    /// Both stages must count their time from the same `started`.
    pub fn new(
        stage: ExecutionStage,
        started: Instant,
        store: Arc<Store>,
        replies: Replies,
        verifier: Verifier,
        standby: Arc<api::StandbyLink>,
        peers: Peers,
    ) -> Self {
        Self {
            stage,
            started,
            inboxes: peers.0.inbox.clone(),
            store,
            responders: Slab::new(),
            replies,
            verifier,
            receipt_packer: ReceiptPacker::start(),
            standby,
            peers,
            superseded: None,
            is_closed: false,
            enforced: Arc::default(),
            ask_clock_at: Time::ZERO,
            full_queues: FullQueues::default(),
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
        if work.is_empty() && !self.rest().is_zero() {
            self.work = work;
            return Ok(());
        }
        let now = self.started.elapsed();
        self.superseded = self.peers.0.supersession.known();
        self.is_closed = self.standby.is_closed(&self.peers.0.gossip.policy());
        let has_input = !work.is_empty();
        work.drain(..).for_each(|work| self.take(work, now));
        self.work = work;
        self.follow_policy(now);
        self.watch_the_clock(now);
        if has_input {
            self.iterate(Scope::Intake)?;
        }
        self.iterate(Scope::Full)?;
        self.publish_full_queues();
        self.inboxes.lets_one_operator_act.store(self.stage.lets_one_operator_act(), Relaxed);
        self.inboxes.first_catch_up.follow_execution(|| {
            let topology = self.peers.0.directory.topology();
            let groups = topology.iter().flat_map(|it| it.groups());
            groups.filter_map(|it| self.stage.executor(ledger::PartitionId(it.0))).collect()
        });
        self.peers.0.releases.require(self.stage.known_rules());
        self.stage.note_turn(self.started.elapsed() - now);
        Ok(())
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

    fn publish_full_queues(&mut self) {
        let full = self.stage.full_queues();
        if full != self.full_queues {
            self.inboxes.full_queues.write().expect("a panic ends the process").clone_from(&full);
            self.full_queues = full;
        }
    }

    fn take(&mut self, work: Work, now: Time) {
        match work {
            Work::Calls(caller, calls) => self.take_calls(caller.open(), calls, now),
            Work::Batch(batch) => self.stage.take(now, batch),
            Work::Input(input) => self.stage.step(now, input),
            Work::SnapshotWanted(partition, reply) => {
                let snapshot = self.stage.backup_cut(partition).cloned();
                snapshot.into_iter().for_each(|snapshot| drop(reply.send(snapshot)));
            }
        }
    }

    fn take_calls(&mut self, caller: Caller, calls: Vec<(Call, CheckValue, Responder)>, now: Time) {
        let policy = self.peers.0.gossip.policy();
        for (call, check, responder) in calls {
            if policy.is_revoked(responder.serial()) {
                continue;
            }
            let is_closed_to_it = self.is_closed && !matches!(call, Call::Note(_));
            if (self.superseded.is_some() || is_closed_to_it) && call != Call::Status {
                responder.send(Reply::Retry(RetryReason::NoQuorum));
                continue;
            }
            if let Call::ChangeMachines(change) = &call
                && let Err(refusal) = self.peers.0.directory.check_addresses(change)
            {
                responder.send(Reply::MachinesRefused(refusal.to_string().into()));
                continue;
            }
            let id = call_in(self.responders.insert(responder));
            self.stage.step(now, Input::Call(id, caller, call, check));
        }
    }

    /// A node that was out of touch may have accepted calls with a certificate that its peers had
    /// already revoked. It learns that before it has a route again, and must not start them. So the
    /// policy is read after the batches that could bring such a route have been taken.
    fn follow_policy(&mut self, now: Time) {
        let policy = self.peers.0.gossip.policy();
        if Arc::ptr_eq(&policy, &std::mem::replace(&mut self.enforced, policy.clone())) {
            return;
        }
        self.stage.expect_standby(
            policy.standby_of(uuid::Uuid::from_u128(self.stage.ledger_id())).is_some(),
        );
        let revoked = self.responders.iter().filter(|(_, it)| policy.is_revoked(it.serial()));
        let calls: Vec<_> = revoked.map(|(id, _)| call_in(id)).collect();
        if !calls.is_empty() {
            self.stage.step(now, Input::Abandon(calls));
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
        let mut replies = Vec::new();
        loop {
            if let Some(batch) = self.stage.poll(now, wall_clock, scope, &mut self.effects) {
                self.inboxes.replication.push(Arrival::Batch(batch));
            }
            let findings = self.carry_out(&mut replies)?;
            if findings.is_empty() {
                break;
            }
            self.stage.step(now, Input::Disk(Done::LookedUp(findings.into())));
            scope = Scope::Intake;
        }
        if !replies.is_empty() {
            let _ = self.replies.send(replies);
        }
        self.receipt_packer.submit();
        Ok(())
    }

    /// Returns the lookups that were answered at once.
    fn carry_out(
        &mut self,
        replies: &mut Vec<(Responder, Sealed<Reply>)>,
    ) -> Result<Vec<(Lookup, LookupResult)>> {
        let (mut findings, patience) = (Vec::new(), self.stage.tuning().disk_patience());
        replies.reserve(self.effects.iter().filter(|it| matches!(it, Effect::Reply(..))).count());
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Reply(id, mut reply) => {
                    if let Reply::Status(status) = reply.unchecked() {
                        let mut status = status.clone();
                        status.lost_ledger = self.peers.0.lost_ledger;
                        self.peers.0.releases.add_to(&mut status);
                        self.peers.0.contact.add_to(&mut status);
                        status.waiting_for.extend(telemetry::stuck_log(&status.seen_by));
                        status.recoveries.clone_from(&self.peers.0.gossip.recoveries);
                        self.standby.add_to(&mut status, &self.peers.0.gossip.policy());
                        self.superseded.iter().for_each(|it| it.add_to(&mut status));
                        reply = Reply::Status(status).into();
                    } else if self.superseded.is_some()
                        || self.is_closed && !matches!(reply.unchecked(), Reply::Noted)
                    {
                        reply = Reply::Retry(RetryReason::OutcomeUnknown).into();
                    }
                    replies.push((self.responders.remove(slot_of(id)), reply));
                }
                Effect::FeedsGrew(members) => self.inboxes.feed_bells.ring(&members),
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

/// A call's ID has its responder's slot twice, so that a flipped bit sends no reply to another caller.
fn call_in(slot: usize) -> CallId {
    CallId((slot as u64) << 32 | slot as u64)
}

fn slot_of(id: CallId) -> usize {
    let slot = id.0 as u32 as usize;
    assert!(id == call_in(slot), "this node's memory is corrupt");
    slot
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_in_a_calls_id_sends_its_reply_to_another_caller() {
        assert_eq!(slot_of(call_in(5)), 5);
        for bit in 0..64 {
            let corrupt = CallId(call_in(5).0 ^ 1 << bit);
            assert!(std::panic::catch_unwind(|| slot_of(corrupt)).is_err(), "bit {bit}");
        }
    }
}
