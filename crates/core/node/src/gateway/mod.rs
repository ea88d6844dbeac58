//! Sees each call through to one reply, wherever the leaders are and however they change.
//!
//! Every step of a call is safe to repeat, so there is one cure for every loss: start the call
//! again, when one of its routes changes or it has been quiet for a while. The steps are in `task`.
//!
//! Only so many calls run at a time, and the rest wait here for their `fair_queue`, which costs
//! nothing. Let into the cluster, they would slow it until every call looked lost, and the repeats
//! would keep it slow for good. A call whose turn is long in coming is refused. Started at the last
//! moment, it would only waste the work.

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
use self::fair_queue::{FairQueue, Kind, LineId};
use self::task::{Step, Task};
use crate::message::Response;
use crate::outbox::Outbox;
use crate::{CallId, Config, Effect, Map, Message, Time};

const SEARCHED_A_SWEEP: u64 = 4096;

pub(crate) struct Gateway {
    calls: Calls<Pending>,
    turns: FairQueue,
    window: ConcurrencyLimit,
    /// The calls that may hear a transfer's ruling, whoever brought it about.
    listeners: Map<TransferId, SmallVec<[CallRef; 2]>>,
    /// The weight of all the calls.
    held: usize,
    /// When to look for late calls again. In an overload many are late, and time is short.
    next_search: Time,
}

struct Pending {
    call: CallId,
    caller: Caller,
    line: LineId,
    arrived: Time,
    stage: Stage,
    weight: usize,
    task: Task,
    /// It is delivered again later, as any message may be.
    early: Option<Box<Message>>,
}

#[derive(Clone, Copy)]
enum Stage {
    InLine {
        since: Time,
    },
    /// It neither runs nor is in line, as while it waits for a leader.
    Aside,
    Running {
        since: Time,
    },
    /// It has been repeated. It no longer counts as running, or one stuck partition could stop them
    /// all.
    Overdue {
        since: Time,
    },
}

impl Gateway {
    pub fn new(me: NodeId, boot: u64) -> Self {
        Self {
            calls: Calls::new(me, boot),
            turns: FairQueue::default(),
            window: ConcurrencyLimit::default(),
            listeners: Map::default(),
            held: 0,
            next_search: Time::ZERO,
        }
    }

    pub fn call(
        &mut self,
        id: CallId,
        caller: Caller,
        call: Call,
        config: &Config,
        mail: &mut Outbox,
    ) {
        let reply = match Task::new(call, caller, config) {
            Ok(task) if self.held < config.tuning.calls_max => {
                let weight = task.weight();
                self.held += weight;
                let kind = if task.transfer().is_some() { Kind::Transfers } else { Kind::Reads };
                let line = self.turns.line(caller, kind);
                let origin = self.calls.push(Pending {
                    call: id,
                    caller,
                    line,
                    arrived: mail.now,
                    stage: Stage::InLine { since: mail.now },
                    weight,
                    task,
                    early: None,
                });
                return self.turns.join(line, origin);
            }
            Ok(_) => Reply::Retry(RetryReason::Overloaded),
            Err(reply) => reply,
        };
        mail.effects.push(Effect::Reply(id, reply));
    }

    pub fn is_idle(&self) -> bool {
        self.held == 0
    }

    /// A call waits until all its partitions have leaders, so that an outage leaves no half-done
    /// work.
    pub fn start_waiting_calls(&mut self, config: &Config, mail: &mut Outbox) {
        let least = config.tuning.concurrency_min;
        while let Some(origin) =
            self.turns.next(self.window.len(least), least, |it| self.calls.get(it).is_some())
        {
            let pending = self.calls.get(origin).expect("a call that has ended gets no turn");
            let any =
                |route| pending.task.involves(|partition| mail.routes[partition.index()] == route);
            if any(Route::OtherSiteServes) {
                self.finish(origin, Reply::Retry(RetryReason::OtherSiteServes), mail);
            } else if any(Route::NoQuorum) {
                self.finish(origin, Reply::Retry(RetryReason::NoQuorum), mail);
            } else if any(Route::Pending) {
                pending.enter(Stage::Aside, &mut self.turns);
            } else {
                pending.enter(Stage::Running { since: mail.now }, &mut self.turns);
                pending.task.start(origin, mail);
            }
        }
    }

    pub fn answer(&mut self, origin: CallRef, answer: Response, mail: &mut Outbox) {
        if let Some(pending) =
            self.calls.get(origin).filter(|pending| pending.task.is_early(&answer))
        {
            pending.early = Some(Box::new(Message::Response(origin, answer)));
            return;
        }
        if let Response::Decided(ruling) = answer {
            return self.ruled(ruling, mail);
        }
        let Some(Pending { task, caller, early, .. }) = self.calls.get(origin) else { return };
        match task.hear(answer, origin, *caller, mail) {
            Step::Wait => {}
            Step::Permitted(id) => {
                self.listeners.entry(id).or_default().push(origin);
                mail.local.extend(early.take().map(|message| *message));
            }
            Step::Reply(reply) => self.finish(origin, reply, mail),
        }
    }

    /// A ruling is final wherever it comes from: a leader, a replica here, or an archive.
    pub fn ruled(
        &mut self,
        DecisionNotice { decision, origin: cause }: DecisionNotice,
        mail: &mut Outbox,
    ) {
        for origin in self.listeners.swap_remove(&decision.transfer.id).unwrap_or_default() {
            let asked = self.calls.get(origin).and_then(|pending| pending.task.transfer());
            let reply = if asked == Some(decision.transfer) {
                Reply::Decided { outcome: decision.outcome, replayed: cause != Some(origin) }
            } else {
                Reply::Conflict
            };
            self.finish(origin, reply, mail);
        }
    }

    pub fn routes_changed(&mut self, changed: &[PartitionId], now: Time) {
        let mut cursor = self.calls.oldest();
        self.turns.empty_the_lines();
        while let Some((origin, pending)) = self.calls.next_from(&mut cursor) {
            let waits = matches!(pending.stage, Stage::InLine { .. } | Stage::Aside);
            if waits || pending.task.involves(|partition| changed.contains(&partition)) {
                pending.enter(Stage::InLine { since: now }, &mut self.turns);
                self.turns.join(pending.line, origin);
            }
        }
    }

    pub fn sweep(&mut self, Config { tuning, .. }: &Config, mail: &mut Outbox) {
        self.window.sweep();
        let (now, oldest) = (mail.now, self.calls.oldest());
        if now < self.next_search {
            return;
        }
        let mut cursor = oldest;
        while let Some((origin, pending)) = self.calls.next_from(&mut cursor)
            && now >= pending.arrived + tuning.resend_after.min(tuning.call_deadline)
        {
            if now >= pending.arrived + tuning.call_deadline {
                self.finish(origin, Reply::Retry(RetryReason::OutcomeUnknown), mail);
            } else if let Stage::InLine { since } = pending.stage
                && now >= since + tuning.turn_deadline()
            {
                self.finish(origin, Reply::Retry(RetryReason::Overloaded), mail);
            } else if let Stage::Running { since } | Stage::Overdue { since } = pending.stage
                && now >= since + tuning.resend_after
                && pending.task.is_cheap_to_repeat()
            {
                pending.enter(Stage::Overdue { since: now }, &mut self.turns);
                pending.task.start(origin, mail);
            }
        }
        self.next_search =
            now + tuning.tick * ((cursor.0 - oldest.0) / SEARCHED_A_SWEEP).min(10) as u32;
    }

    fn finish(&mut self, origin: CallRef, reply: Reply, mail: &mut Outbox) {
        let mut pending = self.calls.remove(origin);
        if matches!(pending.stage, Stage::Running { .. }) {
            self.window.note_finished();
        }
        pending.enter(Stage::Aside, &mut self.turns);
        self.held -= pending.weight;
        if let Some(transfer) = pending.task.transfer()
            && let indexmap::map::Entry::Occupied(mut listeners) = self.listeners.entry(transfer.id)
        {
            listeners.get_mut().retain(|&mut listener| listener != origin);
            if listeners.get().is_empty() {
                listeners.swap_remove();
            }
        }
        mail.effects.push(Effect::Reply(pending.call, reply));
    }
}

impl Pending {
    fn enter(&mut self, stage: Stage, turns: &mut FairQueue) {
        let weight_in =
            |stage| if matches!(stage, Stage::Running { .. }) { self.weight } else { 0 };
        turns.recount(self.line, weight_in(self.stage), weight_in(stage));
        self.stage = stage;
    }
}
