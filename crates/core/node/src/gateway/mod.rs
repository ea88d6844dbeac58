//! The gateway routes each client's call to the partitions that it needs, and gives it exactly one
//! reply, however the leaders change.
//!
//! Every step of a call is idempotent, so all losses have the same remedy: the gateway starts the
//! call again when one of its routes changes, or when it has had no response for a while. The steps
//! are in `task`.
//!
//! The gateway also sheds load. Only a limited number of calls run at a time, and the rest wait in
//! the `fair_queue`. If all of them ran, they would slow the cluster until every call looked lost,
//! and the retries would then keep it overloaded. A call that has been queued for too long is
//! refused, since work that starts just before its deadline is wasted.

mod calls;
mod concurrency_limit;
mod fair_queue;
mod queries;
mod task;
#[cfg(test)]
mod tests;

use ledger::{CallRef, DecisionNotice, PartitionId, TransferId};
use replication::{NodeId, Route};
use service::{Call, Caller, Reply, RetryReason};
use smallvec::SmallVec;

use self::calls::Calls;
use self::concurrency_limit::ConcurrencyLimit;
use self::fair_queue::{FairQueue, Kind, QueueId};
use self::task::{Step, Task};
use crate::message::Response;
use crate::outbox::Outbox;
use crate::{CallId, Config, Effect, Map, Message, Time};

/// The search for late calls pauses for one tick for each this many calls that it has visited, up
/// to ten ticks.
const CALLS_SEARCHED_PER_TICK: u64 = 4096;

pub(crate) struct Gateway {
    calls: Calls<Pending>,
    fair_queue: FairQueue,
    limit: ConcurrencyLimit,
    /// For each transfer ID, the calls that wait for its decision. A call is listed only once its
    /// caller is known to be allowed to debit the account.
    listeners: Map<TransferId, SmallVec<[CallRef; 2]>>,
    /// The sum of the weights of all the calls, running or not.
    total_weight: usize,
    /// When to search for late calls again. In an overload many calls are late, and searching them
    /// on every tick would add to the load.
    next_search: Time,
}

struct Pending {
    call: CallId,
    caller: Caller,
    queue: QueueId,
    arrived: Time,
    stage: Stage,
    weight: usize,
    task: Task,
    /// A response about the ID that came before the caller's permission was known. It is delivered
    /// again once the caller is permitted.
    early: Option<Box<Message>>,
}

#[derive(Clone, Copy)]
enum Stage {
    Queued {
        since: Time,
    },
    /// The call is neither queued nor running. It is waiting for a leader, or it has just finished.
    Inactive,
    Running {
        since: Time,
    },
    /// The call has been retried. It no longer counts against the concurrency limit, or the calls
    /// to one stuck partition could block all others.
    Overdue {
        since: Time,
    },
}

impl Gateway {
    pub fn new(me: NodeId, incarnation: u64) -> Self {
        Self {
            calls: Calls::new(me, incarnation),
            fair_queue: FairQueue::default(),
            limit: ConcurrencyLimit::default(),
            listeners: Map::default(),
            total_weight: 0,
            next_search: Time::ZERO,
        }
    }

    /// Queues a new call, or replies at once if the call needs no work or the gateway is full.
    pub fn call(
        &mut self,
        id: CallId,
        caller: Caller,
        call: Call,
        config: &Config,
        outbox: &mut Outbox,
    ) {
        let reply = match Task::new(call, caller, config) {
            Ok(task) if self.total_weight < config.tuning.calls_max => {
                let weight = task.weight();
                self.total_weight += weight;
                let kind = if task.transfer().is_some() { Kind::Transfers } else { Kind::Reads };
                let queue = self.fair_queue.queue_of(caller, kind);
                let origin = self.calls.push(Pending {
                    call: id,
                    caller,
                    queue,
                    arrived: outbox.now,
                    stage: Stage::Queued { since: outbox.now },
                    weight,
                    task,
                    early: None,
                });
                return self.fair_queue.push(queue, origin);
            }
            Ok(_) => Reply::Retry(RetryReason::Overloaded),
            Err(reply) => reply,
        };
        outbox.effects.push(Effect::Reply(id, reply));
    }

    pub fn is_idle(&self) -> bool {
        self.total_weight == 0
    }

    /// Starts queued calls while the concurrency limit allows.
    ///
    /// A call starts only once all its partitions have leaders. Otherwise an outage of one
    /// partition would fill the others with claims and reservations that cannot finish.
    pub fn start_waiting_calls(&mut self, config: &Config, outbox: &mut Outbox) {
        let least = config.tuning.concurrency_min;
        while let Some(origin) =
            self.fair_queue.next(self.limit.len(least), least, |it| self.calls.get(it).is_some())
        {
            let pending = self.calls.get(origin).expect("the fair queue skips finished calls");
            let any = |route| {
                pending.task.involves(|partition| outbox.routes[partition.index()] == route)
            };
            if any(Route::OtherSiteServes) {
                self.finish(origin, Reply::Retry(RetryReason::OtherSiteServes), outbox);
            } else if any(Route::NoQuorum) {
                self.finish(origin, Reply::Retry(RetryReason::NoQuorum), outbox);
            } else if any(Route::Pending) {
                pending.enter(Stage::Inactive, &mut self.fair_queue);
            } else {
                pending.enter(Stage::Running { since: outbox.now }, &mut self.fair_queue);
                pending.task.start(origin, outbox);
            }
        }
    }

    pub fn on_response(&mut self, origin: CallRef, response: Response, outbox: &mut Outbox) {
        if let Some(pending) =
            self.calls.get(origin).filter(|pending| pending.task.is_early(&response))
        {
            pending.early = Some(Box::new(Message::Response(origin, response)));
            return;
        }
        if let Response::Decided(notice) = response {
            return self.decided(notice, outbox);
        }
        let Some(Pending { task, caller, early, .. }) = self.calls.get(origin) else { return };
        match task.on_response(response, origin, *caller, outbox) {
            Step::Wait => {}
            Step::Permitted(id) => {
                self.listeners.entry(id).or_default().push(origin);
                outbox.local.extend(early.take().map(|message| *message));
            }
            Step::Reply(reply) => self.finish(origin, reply, outbox),
        }
    }

    /// Replies to the calls that wait for this decision. A decision never changes, so it may come
    /// from a leader, from a follower on this node or from an archive.
    ///
    /// A call that used the ID for a different transfer gets a conflict.
    pub fn decided(
        &mut self,
        DecisionNotice { decision, origin: first_call }: DecisionNotice,
        outbox: &mut Outbox,
    ) {
        for origin in self.listeners.swap_remove(&decision.transfer.id).unwrap_or_default() {
            let asked = self.calls.get(origin).and_then(|pending| pending.task.transfer());
            let asked = asked.expect("a listener is a transfer that has not been answered");
            let reply = if asked == decision.transfer {
                Reply::Decided { outcome: decision.outcome, replayed: first_call != Some(origin) }
            } else {
                Reply::Conflict
            };
            self.finish(origin, reply, outbox);
        }
    }

    /// Queues again, in their order of arrival, the calls that involve a changed partition and the
    /// calls that have not started.
    pub fn routes_changed(&mut self, changed: &[PartitionId], now: Time) {
        let mut cursor = self.calls.oldest();
        self.fair_queue.clear_queues();
        while let Some((origin, pending)) = self.calls.next_from(&mut cursor) {
            let waits = matches!(pending.stage, Stage::Queued { .. } | Stage::Inactive);
            if waits || pending.task.involves(|partition| changed.contains(&partition)) {
                pending.enter(Stage::Queued { since: now }, &mut self.fair_queue);
                self.fair_queue.push(pending.queue, origin);
            }
        }
    }

    /// Retries the calls that have had no response, and refuses those that are past a deadline.
    pub fn tick(&mut self, Config { tuning, .. }: &Config, outbox: &mut Outbox) {
        self.limit.tick();
        let (now, oldest) = (outbox.now, self.calls.oldest());
        if now < self.next_search {
            return;
        }
        let mut cursor = oldest;
        while let Some((origin, pending)) = self.calls.next_from(&mut cursor)
            && now >= pending.arrived + tuning.resend_after.min(tuning.call_deadline)
        {
            if now >= pending.arrived + tuning.call_deadline {
                self.finish(origin, Reply::Retry(RetryReason::OutcomeUnknown), outbox);
            } else if let Stage::Queued { since } = pending.stage
                && now >= since + tuning.queue_deadline()
            {
                self.finish(origin, Reply::Retry(RetryReason::Overloaded), outbox);
            } else if let Stage::Running { since } | Stage::Overdue { since } = pending.stage
                && now >= since + tuning.resend_after
                && pending.task.is_cheap_to_repeat()
            {
                pending.enter(Stage::Overdue { since: now }, &mut self.fair_queue);
                pending.task.start(origin, outbox);
            }
        }
        self.next_search =
            now + tuning.tick * ((cursor.0 - oldest.0) / CALLS_SEARCHED_PER_TICK).min(10) as u32;
    }

    /// Sends the call's one reply, and forgets the call.
    fn finish(&mut self, origin: CallRef, reply: Reply, outbox: &mut Outbox) {
        let mut pending = self.calls.remove(origin);
        if matches!(pending.stage, Stage::Running { .. }) {
            self.limit.note_finished();
        }
        pending.enter(Stage::Inactive, &mut self.fair_queue);
        self.total_weight -= pending.weight;
        if let Some(transfer) = pending.task.transfer()
            && let indexmap::map::Entry::Occupied(mut listeners) = self.listeners.entry(transfer.id)
        {
            listeners.get_mut().retain(|&mut listener| listener != origin);
            if listeners.get().is_empty() {
                listeners.swap_remove();
            }
        }
        assert!(!self.is_idle() || self.listeners.is_empty(), "a listener outlived its call");
        outbox.effects.push(Effect::Reply(pending.call, reply));
    }
}

impl Pending {
    /// Changes the stage, and keeps the fair queue's count of running calls in step.
    fn enter(&mut self, stage: Stage, fair_queue: &mut FairQueue) {
        let weight_in =
            |stage| if matches!(stage, Stage::Running { .. }) { self.weight } else { 0 };
        fair_queue.recount(self.queue, weight_in(self.stage), weight_in(stage));
        self.stage = stage;
    }
}
