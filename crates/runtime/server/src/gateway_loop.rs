//! Runs the node's gateway stage, as a task on the API's thread. Each turn takes the calls and the batches that have
//! arrived, polls the stage, and hands the replies to their connections.
//!
//! That thread is awake for each call and each reply anyway, so the stage adds no hop and no wake-up. The exception is
//! a call that needs lookups before it can be logged. So while execution has time to spare, its thread gives the stage
//! the turns in between: see [`Gateway::hand_over`].

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Instant;

use api::Responder;
use config::Policy;
use node::{CallId, CheckValue, Effect, FullQueues, GatewayStage, Input, Sealed, Time, ToGateway};
use service::{Call, Caller, Operation, Reply, RetryReason, Standing};
use slab::Slab;
use store::Store;

use crate::batch_interval::BatchInterval;
use crate::inbox::{GatewayWork, Inboxes, Work};
use crate::peers::Peers;

#[derive(Clone)]
pub(crate) struct Gateway {
    turns: Arc<Mutex<GatewayLoop>>,
    inboxes: Arc<Inboxes>,
    interval: Arc<BatchInterval>,
}

struct GatewayLoop {
    stage: GatewayStage,
    started: Instant,
    inboxes: Arc<Inboxes>,
    store: Arc<Store>,
    responders: Slab<Responder>,
    standby: Arc<api::StandbyLink>,
    peers: Peers,
    /// It decides which calls are started and answered. It is read after a turn's inputs have been taken, so a
    /// cut that is asked for after the ledger has been closed has all that any answer has shown.
    standing: Standing,
    /// The policy against which the pending calls were last checked.
    enforced: Arc<Policy>,
    /// What the API was last told.
    full_queues: FullQueues,
    /// These two are empty between turns, and are kept for their memory.
    work: Vec<GatewayWork>,
    effects: Vec<Effect>,
}

impl Gateway {
    /// All the stages must count their time from the same `started`.
    pub fn new(
        stage: GatewayStage,
        started: Instant,
        store: Arc<Store>,
        standby: Arc<api::StandbyLink>,
        peers: Peers,
        interval: Arc<BatchInterval>,
    ) -> Self {
        let inboxes = peers.0.inbox.clone();
        let turns = GatewayLoop {
            stage,
            started,
            inboxes: inboxes.clone(),
            store,
            responders: Slab::new(),
            standby,
            peers,
            standing: Standing::Serving,
            enforced: Arc::default(),
            full_queues: FullQueues::default(),
            work: Vec::new(),
            effects: Vec::new(),
        };
        Self { turns: Arc::new(turns.into()), inboxes, interval }
    }

    /// It has one turn each time that it is woken, so the connections get theirs in between.
    pub fn run(self) -> impl Future<Output = ()> {
        std::future::poll_fn(move |context| {
            self.inboxes.gateway.wake_when_pushed(context.waker());
            self.interval.forget_replies();
            let mut turns = self.turns.lock().expect("a panic ends the process");
            turns.turn();
            self.interval.note_load(turns.responders.len(), turns.stage.serves_alone());
            Poll::Pending
        })
    }

    /// Gives the stage execution's next batch. It never waits.
    pub fn hand_over(&self, batch: ToGateway, has_time: bool) {
        let is_worth_a_turn = has_time && batch.continues_a_call();
        match is_worth_a_turn.then(|| self.turns.try_lock()) {
            Some(Ok(mut turns)) => {
                self.inboxes.gateway.push_quietly(GatewayWork::Batch(batch));
                if turns.turn() {
                    self.interval.note_load(turns.responders.len(), turns.stage.serves_alone());
                    self.interval.note_replies();
                }
            }
            _ if batch.is_urgent() => {
                self.inboxes.gateway.push(GatewayWork::Batch(batch));
                self.interval.note_replies();
            }
            _ => self.inboxes.gateway.push_quietly(GatewayWork::Batch(batch)),
        }
    }
}

impl GatewayLoop {
    /// Returns whether it has given the connections anything to send.
    fn turn(&mut self) -> bool {
        let mut work = std::mem::take(&mut self.work);
        self.inboxes.gateway.take(&mut work);
        let now = self.started.elapsed();
        // A node that was out of touch may have accepted calls with a certificate that its peers had
        // already revoked. It learns that before it has a route again, and must not start them. So the
        // policy is read after the batches that could bring such a route have left the inbox.
        let policy = self.peers.0.gossip.policy();
        self.standing = self.peers.0.supersession.standing(&policy);
        for work in work.drain(..) {
            match work {
                GatewayWork::Calls(by, calls) => self.take_calls(by.open(), calls, &policy, now),
                GatewayWork::Batch(batch) => self.stage.take(now, batch),
                GatewayWork::Input(input) => self.stage.step(now, input),
            }
        }
        self.work = work;
        self.abandon_revoked_calls(policy, now);
        // The clock is read again, because the process may have been paused since the turn began.
        let rule_out = |partition, key| self.store.rule_out(partition, key);
        match self.stage.poll(self.started.elapsed(), &rule_out, &mut self.effects) {
            Some(it) if it.is_urgent() => self.inboxes.execution.push(Work::FromGateway(it)),
            Some(it) => self.inboxes.execution.push_quietly(Work::FromGateway(it)),
            None => {}
        }
        let has_replied = !self.effects.is_empty();
        self.carry_out();
        self.publish_full_queues();
        if self.stage.is_unfinished() {
            self.inboxes.gateway.wake();
        }
        has_replied
    }

    fn take_calls(
        &mut self,
        caller: Caller,
        calls: Vec<(Call, CheckValue, Responder)>,
        policy: &Policy,
        now: Time,
    ) {
        for (call, check, responder) in calls {
            if policy.is_revoked(responder.serial()) {
                continue;
            }
            if !self.standing.allows(call.operation()) {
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

    fn abandon_revoked_calls(&mut self, policy: Arc<Policy>, now: Time) {
        if Arc::ptr_eq(&policy, &std::mem::replace(&mut self.enforced, policy.clone())) {
            return;
        }
        let revoked = self.responders.iter().filter(|(_, it)| policy.is_revoked(it.serial()));
        let calls: Vec<_> = revoked.map(|(id, _)| call_in(id)).collect();
        if !calls.is_empty() {
            self.stage.step(now, Input::Abandon(calls));
        }
    }

    fn carry_out(&mut self) {
        let mut effects = std::mem::take(&mut self.effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Reply(id, reply) => {
                    let reply = self.amend(reply);
                    self.responders.remove(slot_of(id)).send(reply);
                }
                Effect::FeedsGrew(members) => self.inboxes.feed_bells.ring(&members),
                other => unreachable!("{other:?} does not come from the gateway"),
            }
        }
        self.effects = effects;
    }

    /// Adds what only the runtime knows.
    fn amend(&self, reply: Sealed<Reply>) -> Sealed<Reply> {
        match reply.unchecked() {
            Reply::Status(status) => {
                let mut status = status.clone();
                status.lost_ledger = self.peers.0.lost_ledger;
                self.peers.0.releases.add_to(&mut status);
                self.peers.0.contact.add_to(&mut status);
                status.waiting_for.extend(telemetry::stuck_log(&status.seen_by));
                status.recoveries.clone_from(&self.peers.0.gossip.recoveries);
                self.standby.add_to(&mut status, &self.peers.0.gossip.policy());
                self.peers.0.supersession.known().iter().for_each(|it| it.add_to(&mut status));
                status.judge();
                Reply::Status(status).into()
            }
            Reply::Noted if self.standing.allows(Operation::Note) => reply,
            _ if self.standing == Standing::Serving => reply,
            // The call was started before the ledger was closed.
            _ => Reply::Retry(RetryReason::OutcomeUnknown).into(),
        }
    }

    fn publish_full_queues(&mut self) {
        let full = self.stage.full_queues();
        if full != self.full_queues {
            self.inboxes.full_queues.write().expect("a panic ends the process").clone_from(&full);
            self.full_queues = full;
        }
    }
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
