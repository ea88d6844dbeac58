//! A fair queue that decides which member's call starts next, so that no member can starve the
//! others.
//!
//! Each caller has one queue for its transfers and one for all its other calls, which are called
//! reads here. The queues are served round robin. A caller that is alone may use the whole
//! concurrency limit for transfers, and a caller that floods the gateway lengthens only its own
//! queue. A call that counts as many, such as a chain of transfers, uses up that many turns.
//!
//! Round robin cannot protect a call from the calls that are already running, with which it shares
//! the cluster. Reads are quick, so even a small share of the limit serves many of them. One
//! caller's reads are therefore capped, and the cap is lower while other callers have transfers
//! running. The cap is never below the number of the caller's own running transfers.

use std::collections::VecDeque;

use ledger::CallRef;
use service::{Call, Caller, Handling};

use super::concurrency_limit::TICKS;
use crate::{Map, Time, Tuning};

/// One caller's running reads are capped at the concurrency limit's lower bound divided by one of
/// these. The cap does not follow the current limit, because that grows with the calls that finish,
/// and a flood of reads would raise its own cap.
const READ_PARTS: usize = 4;
const READ_PARTS_WHILE_OTHERS_PAY: usize = 16;

/// A queue is long if it holds more calls than it starts in this many ticks, and more than `SHORT_LEN`.
const LONG_TICKS: usize = 10;
const SHORT_LEN: usize = 256;
/// For this many ticks after a queue's calls have waited too long, it is full whenever it is long.
const WARY_TICKS: usize = 20;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Kind {
    Transfers,
    Reads,
}

impl Kind {
    pub fn of(call: &Call) -> Self {
        let is_transfer = matches!(call.operation().spec().handling, Handling::AsTransfer(_));
        if is_transfer { Self::Transfers } else { Self::Reads }
    }
}

/// The queues that are about to stand. The API refuses their new calls, which then cost execution nothing
/// and need not wait for its turn.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct FullQueues(pub(super) Vec<(Caller, Kind)>);

impl FullQueues {
    /// An operator's calls are few, and its question for the status joins no queue.
    pub fn refuse(&self, caller: Caller, call: &Call) -> bool {
        !self.0.is_empty()
            && matches!(caller, Caller::Member(_))
            && self.0.contains(&(caller, Kind::of(call)))
    }
}

/// Identifies a queue by its caller's index and its kind.
#[derive(Clone, Copy)]
pub(super) struct QueueId(usize, Kind);

#[derive(Default)]
pub(super) struct FairQueue {
    /// Each caller's two queues, by kind. A caller is never removed, so its index stays valid.
    queues: Map<Caller, [CallerQueue; 2]>,
    /// The queues that are not empty, each listed once, in the order in which they will be served.
    round_robin: VecDeque<QueueId>,
    /// The sum of the weights of all running calls, by kind.
    running: [usize; 2],
    /// The sum of the weights of the calls that no longer count as running, because they are overdue.
    pub overdue: usize,
}

#[derive(Default)]
struct CallerQueue {
    /// The queued calls, oldest first. Some may have been refused while they waited.
    waiting: VecDeque<CallRef>,
    running: usize,
    /// How many turns the queue must sit out, because its calls counted as several.
    turns_owed: usize,
    /// A decaying count of the calls that have started in the last [`TICKS`].
    started: usize,
    /// What is left of [`WARY_TICKS`].
    wary_ticks: usize,
}

impl FairQueue {
    pub fn queue_of(&mut self, caller: Caller, kind: Kind) -> QueueId {
        let entry = self.queues.entry(caller);
        let id = QueueId(entry.index(), kind);
        entry.or_default();
        id
    }

    pub fn push(&mut self, queue: QueueId, call: CallRef) {
        if self.get(queue).waiting.is_empty() {
            self.round_robin.push_back(queue);
        }
        self.get(queue).waiting.push_back(call);
    }

    /// The call that has waited longest in the queue.
    pub fn oldest(
        &mut self,
        queue: QueueId,
        mut is_pending: impl FnMut(CallRef) -> bool,
    ) -> Option<CallRef> {
        // The last call stays even if it has ended, as an empty queue must not be in the round.
        let waiting = &mut self.get(queue).waiting;
        while waiting.len() > 1 && waiting.pop_front_if(|call| !is_pending(*call)).is_some() {}
        waiting.front().copied()
    }

    /// The queues that should take no more calls. `waited` says for how long a call has been queued.
    ///
    /// A queue's oldest call is a late sign of how long its newest will wait. So a long queue is full as soon as
    /// its pace is known, or its last calls would be refused only at their deadline. One that has lately been
    /// full is not given that time again, because a large member sends too much even in that.
    pub fn full(
        &mut self,
        tuning: &Tuning,
        mut waited: impl FnMut(CallRef) -> Option<Time>,
    ) -> FullQueues {
        let full = self.round_robin.iter().filter_map(|&QueueId(index, kind)| {
            let (&caller, queues) = self.queues.get_index_mut(index)?;
            let CallerQueue { waiting, started, wary_ticks, .. } = &mut queues[kind as usize];
            let is_long = waiting.len() > SHORT_LEN.max(*started * LONG_TICKS / TICKS);
            let limit = if is_long { tuning.queue_judged() } else { tuning.queue_full() };
            let is_slow = waited(*waiting.front()?)? >= limit;
            if is_slow {
                *wary_ticks = WARY_TICKS;
            }
            (is_slow || is_long && *wary_ticks > 0).then_some((caller, kind))
        });
        FullQueues(full.collect())
    }

    /// Removes and returns the next call to start, if the limit has room for one.
    ///
    /// Calls that were refused while they waited are skipped, and do not use up their queue's place
    /// in the round. Otherwise a caller whose calls are timing out would never be served.
    pub fn next(
        &mut self,
        limit: usize,
        concurrency_min: usize,
        mut is_pending: impl FnMut(CallRef) -> bool,
    ) -> Option<CallRef> {
        while self.running.iter().sum::<usize>() < limit {
            // Only a caller that floods is at its cap, so this search is short.
            let place =
                self.round_robin.iter().position(|&queue| self.has_room(queue, concurrency_min))?;
            let queue = self.round_robin.remove(place)?;
            let CallerQueue { waiting, turns_owed, .. } = self.get(queue);
            if *turns_owed > 0 {
                *turns_owed -= 1;
                self.round_robin.push_back(queue);
                continue;
            }
            if let Some(call) =
                std::iter::from_fn(|| waiting.pop_front()).find(|&call| is_pending(call))
            {
                if !waiting.is_empty() {
                    self.round_robin.push_back(queue);
                }
                return Some(call);
            }
        }
        None
    }

    /// Records that a call of this weight has had its queue's turn.
    pub fn charge(&mut self, queue: QueueId, weight: usize) {
        self.get(queue).turns_owed += weight - 1;
        self.get(queue).started += 1;
    }

    /// Records that a running call has caused more work than its weight.
    pub fn charge_a_turn(&mut self, queue: QueueId) {
        self.get(queue).turns_owed += 1;
    }

    pub fn tick(&mut self) {
        for queue in self.queues.values_mut().flatten() {
            queue.started -= queue.started.div_ceil(TICKS);
            // A debt matters only while others wait, and must not outlast the flood that caused it.
            if queue.waiting.is_empty() {
                queue.turns_owed -= queue.turns_owed.div_ceil(TICKS);
            }
            queue.wary_ticks = queue.wary_ticks.saturating_sub(1);
        }
    }

    /// Records that a call's weight among the running calls has changed from `before` to `after`.
    pub fn recount(&mut self, queue: QueueId, before: usize, after: usize) {
        let own = &mut self.queues[queue.0][queue.1 as usize].running;
        for running in [own, &mut self.running[queue.1 as usize]] {
            *running = *running + after - before;
        }
    }

    pub fn clear_queues(&mut self) {
        while let Some(queue) = self.round_robin.pop_front() {
            self.get(queue).waiting.clear();
        }
    }

    fn has_room(&self, QueueId(caller, kind): QueueId, concurrency_min: usize) -> bool {
        let [transfers, reads] = self.queues[caller].each_ref().map(|queue| queue.running);
        let others_pay = self.running[Kind::Transfers as usize] > transfers;
        let parts = if others_pay { READ_PARTS_WHILE_OTHERS_PAY } else { READ_PARTS };
        kind == Kind::Transfers || reads < concurrency_min.div_ceil(parts).max(transfers)
    }

    fn get(&mut self, QueueId(caller, kind): QueueId) -> &mut CallerQueue {
        &mut self.queues[caller][kind as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 64;

    /// Queues calls with these numbers.
    fn enqueue(
        fair_queue: &mut FairQueue,
        member: u64,
        kind: Kind,
        calls: std::ops::Range<u64>,
    ) -> QueueId {
        let queue = fair_queue.queue_of(Caller::Member(member.try_into().unwrap()), kind);
        calls.for_each(|number| fair_queue.push(queue, CallRef(number)));
        queue
    }

    /// Starts as many calls as possible, and returns how many. They must all be from `queue`.
    fn fill(fair_queue: &mut FairQueue, queue: QueueId) -> usize {
        std::iter::from_fn(|| {
            fair_queue.next(LIMIT, LIMIT, |_| true).map(|_| fair_queue.recount(queue, 0, 1))
        })
        .count()
    }

    #[test]
    fn a_newcomer_waits_for_one_call_of_a_flood_and_not_for_all() {
        let mut fair_queue = FairQueue::default();
        enqueue(&mut fair_queue, 1, Kind::Transfers, 0..4);
        enqueue(&mut fair_queue, 2, Kind::Transfers, 10..12);
        let order: Vec<_> = std::iter::from_fn(|| fair_queue.next(LIMIT, LIMIT, |_| true))
            .map(|call| call.0)
            .collect();
        assert_eq!(order, [0, 10, 1, 11, 2, 3]);
    }

    #[test]
    fn a_chain_uses_up_a_turn_for_each_of_its_transfers() {
        let mut fair_queue = FairQueue::default();
        let chains = enqueue(&mut fair_queue, 1, Kind::Transfers, 0..2);
        enqueue(&mut fair_queue, 2, Kind::Transfers, 10..15);
        let next = || {
            let CallRef(call) = fair_queue.next(LIMIT, LIMIT, |_| true)?;
            if call < 10 {
                fair_queue.charge(chains, 3);
            }
            Some(call)
        };
        assert_eq!(std::iter::from_fn(next).collect::<Vec<_>>(), [0, 10, 11, 12, 1, 13, 14]);
    }

    #[test]
    fn calls_that_ended_while_they_waited_cost_their_caller_no_turn() {
        let mut fair_queue = FairQueue::default();
        enqueue(&mut fair_queue, 1, Kind::Transfers, 0..6);
        enqueue(&mut fair_queue, 2, Kind::Transfers, 2..4);
        enqueue(&mut fair_queue, 3, Kind::Transfers, 10..12);
        let next = || fair_queue.next(LIMIT, LIMIT, |call| call.0 >= 4);
        assert_eq!(std::iter::from_fn(next).map(|call| call.0).collect::<Vec<_>>(), [4, 10, 5, 11]);
    }

    #[test]
    fn transfers_may_use_the_whole_limit_and_one_members_reads_may_not() {
        let mut fair_queue = FairQueue::default();
        let reads = enqueue(&mut fair_queue, 1, Kind::Reads, 0..100);
        assert_eq!(fill(&mut fair_queue, reads), LIMIT / READ_PARTS);
        let transfers = enqueue(&mut fair_queue, 1, Kind::Transfers, 100..200);
        assert_eq!(fill(&mut fair_queue, transfers), LIMIT - LIMIT / READ_PARTS);
    }

    #[test]
    fn reads_give_way_while_others_pay_unless_they_go_with_payments_of_their_own() {
        let mut fair_queue = FairQueue::default();
        let others = enqueue(&mut fair_queue, 2, Kind::Transfers, 0..1);
        assert_eq!(fill(&mut fair_queue, others), 1);
        let reads = enqueue(&mut fair_queue, 1, Kind::Reads, 1..100);
        let few = fill(&mut fair_queue, reads);
        assert_eq!(few, LIMIT / READ_PARTS_WHILE_OTHERS_PAY);
        let own = fair_queue.queue_of(Caller::Member(1.try_into().unwrap()), Kind::Transfers);
        fair_queue.recount(own, 0, 20);
        assert_eq!(few + fill(&mut fair_queue, reads), 20);
    }
}
