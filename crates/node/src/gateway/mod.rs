//! Sees each call through to one reply, wherever the leaders are and however they change.
//!
//! Every step of a call is safe to repeat, so there is one cure for every loss: start the call again,
//! when one of its routes changes or it has been quiet for a while. The steps are in `task`.
//! Invariant: every call in `calls` is in `quiet_since` once, so none outlives its deadline.

mod task;

use std::collections::VecDeque;

use ledger::{Origin, PartitionId, Ruling, TransferId};
use replication::Route;
use service::{Call, Caller, Reply, RetryReason};

use self::task::{Step, Task};
use crate::mail::Mail;
use crate::message::{self, Answer};
use crate::{CallId, Config, Effect, Map, Time};

pub(crate) struct Gateway {
    calls: Map<Origin, Pending>,
    /// The calls that may hear a transfer's ruling, whoever brought it about.
    listeners: Map<TransferId, Vec<Origin>>,
    quiet_since: VecDeque<(Time, Origin)>,
    count: u64,
    weight: usize,
}

struct Pending {
    call: CallId,
    caller: Caller,
    arrived: Time,
    weight: usize,
    task: Task,
}

impl Gateway {
    pub fn new(boot: u64) -> Self {
        Self {
            calls: Map::default(),
            listeners: Map::default(),
            quiet_since: VecDeque::new(),
            count: boot,
            weight: 0,
        }
    }

    pub fn call(&mut self, id: CallId, caller: Caller, call: Call, config: &Config, mail: &mut Mail) {
        let task = match Task::new(call, caller, &config.placement) {
            Ok(task) if self.weight < config.tuning.calls_max => task,
            Ok(_) => return mail.effects.push(Effect::Reply(id, Reply::Retry(RetryReason::Overloaded))),
            Err(reply) => return mail.effects.push(Effect::Reply(id, reply)),
        };
        self.count = self.count.wrapping_add(1);
        let (origin, weight) = (message::origin(mail.me, self.count), task.weight());
        self.weight += weight;
        self.calls.insert(origin, Pending { call: id, caller, arrived: mail.now, weight, task });
        self.quiet_since.push_back((mail.now, origin));
        self.start(origin, mail);
    }

    /// A call is held until all its partitions have leaders, so that an outage leaves no half-done work.
    fn start(&mut self, origin: Origin, mail: &mut Mail) {
        let Pending { task, .. } = &self.calls[&origin];
        let any = |route| task.involves(|partition| mail.routes[partition.index()] == route);
        if any(Route::OtherSiteServes) {
            self.finish(origin, Reply::Retry(RetryReason::OtherSiteServes), mail);
        } else if any(Route::NoQuorum) {
            self.finish(origin, Reply::Retry(RetryReason::NoQuorum), mail);
        } else if !any(Route::Pending) {
            task.start(origin, mail);
        }
    }

    pub fn answer(&mut self, origin: Origin, answer: Answer, mail: &mut Mail) {
        if let Answer::Ruled(ruling) = answer {
            return self.ruled(ruling, mail);
        }
        let Some(Pending { task, caller, .. }) = self.calls.get_mut(&origin) else { return };
        match task.hear(answer, origin, *caller, mail) {
            Step::Wait => {}
            Step::Permitted(id) => {
                self.listeners.entry(id).or_default().push(origin);
                self.start(origin, mail);
            }
            Step::Reply(reply) => self.finish(origin, reply, mail),
        }
    }

    /// A ruling is final wherever it comes from: a leader, a replica here, or an archive.
    pub fn ruled(&mut self, ruling: Ruling, mail: &mut Mail) {
        for origin in self.listeners.swap_remove(&ruling.decision.transfer.id).unwrap_or_default() {
            let reply = if self.calls[&origin].task.transfer() == Some(ruling.decision.transfer) {
                Reply::Decided { outcome: ruling.decision.outcome, replayed: ruling.origin != Some(origin) }
            } else {
                Reply::Conflict
            };
            self.finish(origin, reply, mail);
        }
    }

    pub fn routes_changed(&mut self, changed: &[PartitionId], mail: &mut Mail) {
        let affected =
            self.calls.iter().filter(|(_, pending)| pending.task.involves(|it| changed.contains(&it)));
        let mut affected: Vec<_> = affected.map(|(&origin, pending)| (pending.arrived, origin)).collect();
        affected.sort_by_key(|&(arrived, _)| arrived);
        for (_, origin) in affected {
            self.start(origin, mail);
        }
    }

    pub fn sweep(&mut self, config: &Config, mail: &mut Mail) {
        let now = mail.now;
        while let Some((_, origin)) =
            self.quiet_since.pop_front_if(|(since, _)| *since + config.tuning.resend_after <= now)
        {
            let Some(pending) = self.calls.get(&origin) else { continue };
            if now >= pending.arrived + config.tuning.call_deadline {
                self.finish(origin, Reply::Retry(RetryReason::OutcomeUnknown), mail);
                continue;
            }
            self.quiet_since.push_back((now, origin));
            if pending.task.is_cheap_to_repeat() {
                self.start(origin, mail);
            }
        }
    }

    fn finish(&mut self, origin: Origin, reply: Reply, mail: &mut Mail) {
        let Pending { call, weight, task, .. } = self.calls.swap_remove(&origin).expect("a call ends once");
        self.weight -= weight;
        if let Some(transfer) = task.transfer()
            && let indexmap::map::Entry::Occupied(mut listeners) = self.listeners.entry(transfer.id)
        {
            listeners.get_mut().retain(|&listener| listener != origin);
            if listeners.get().is_empty() {
                listeners.swap_remove();
            }
        }
        mail.effects.push(Effect::Reply(call, reply));
    }
}
