//! A fair queue that decides which member's call starts next, so that no member can starve the
//! others.
//!
//! Each caller has one queue for each [`CallKind`]. Those of transfers and reads are
//! served round robin. A caller that is alone may use the whole
//! concurrency limit for transfers, and a caller that floods the gateway lengthens only its own
//! queue. A call that counts as many, such as a chain of transfers, uses up that many turns.
//!
//! Round robin cannot protect a call from the calls that are already running, with which it shares
//! the cluster. Reads are quick, so even a small share of the limit serves many of them. One
//! caller's reads are therefore capped, and the cap is lower while other callers have transfers
//! running. The cap is never below the number of the caller's own running transfers.
//!
//! The urgent calls do not wait behind those. A live feed needs no commit, so the concurrency limit does not apply to it.
//! Posts and voids may fill that limit twice over, and they displace up to half of the
//! new work. Turns would not do
//! for them: the payee of 40% of all holds would get one turn among 140, at only the gateways that it calls.

use std::collections::VecDeque;

use ledger::CallRef;
use service::{Call, CallKind, Caller, PaymentReply, Reply};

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

/// A post or a void is a mistake if it had no hold to end, or was not the caller's to make. After this many, the caller's
/// count as transfers, or a flood of them would displace the other members' work. They fade by one part in `MISTAKE_TICKS`.
const MISTAKES_MAX: usize = 256;
const MISTAKE_TICKS: usize = 256;
/// A caller's live feeds get about this many items in a tick, since the gateway decodes them itself. That is ten times
/// what the largest member needs. A page counts as a few items more than it has.
const FEED_ITEMS_PER_TICK: usize = 5_000;
const FEED_ITEMS_PER_PAGE: usize = 4;

/// How many times longer than others a queue of this kind may stand. A post that is refused comes back, so refusing it
/// sheds no load. It only has to wait behind its bank's other retries.
pub(super) fn patience(kind: CallKind) -> u32 {
    if kind.is_urgent() { 4 } else { 1 }
}

/// The queues that are about to stand. The API refuses their new calls, which then cost execution nothing
/// and need not wait for its turn.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct FullQueues(pub(super) Vec<(Caller, CallKind)>);

impl FullQueues {
    /// An operator's calls are few, and its question for the status joins no queue.
    pub fn refuse(&self, caller: Caller, call: &Call) -> bool {
        !self.0.is_empty()
            && matches!(caller, Caller::Member(_))
            && self.0.contains(&(caller, call.kind()))
    }
}

/// Identifies a queue by its caller's index and its kind.
#[derive(Clone, Copy)]
pub(super) struct QueueId(usize, CallKind);

impl QueueId {
    pub fn kind(self) -> CallKind {
        self.1
    }
}

/// The queues that take turns with each other.
#[derive(Clone, Copy)]
enum Round {
    Ordinary,
    Endings,
    LiveFeeds,
}

impl Round {
    fn of(kind: CallKind) -> Self {
        match kind {
            CallKind::Transfer | CallKind::Read => Self::Ordinary,
            CallKind::Ending => Self::Endings,
            CallKind::LiveFeed => Self::LiveFeeds,
        }
    }
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// Each caller's queues, by kind. A caller is never removed, so its index stays valid.
    queues: Map<Caller, [CallerQueue; CallKind::COUNT]>,
    /// The queues that are not empty, each listed once, in the order in which they will be served.
    rounds: [VecDeque<QueueId>; 3],
    /// The sum of the weights of all running calls, by kind.
    running: [usize; CallKind::COUNT],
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
    /// What it has used of [`FEED_ITEMS_PER_TICK`].
    feed_items: usize,
    /// A decaying count: see [`MISTAKES_MAX`].
    mistakes: usize,
}

impl FairQueue {
    pub fn queue_of(&mut self, caller: Caller, kind: CallKind) -> QueueId {
        let entry = self.queues.entry(caller);
        let index = entry.index();
        let [transfers, _, endings, _] = entry.or_default();
        let is_demoted =
            kind == CallKind::Ending && transfers.mistakes + endings.mistakes >= MISTAKES_MAX;
        QueueId(index, if is_demoted { CallKind::Transfer } else { kind })
    }

    pub fn push(&mut self, queue: QueueId, call: CallRef) {
        if self.get(queue).waiting.is_empty() {
            self.rounds[Round::of(queue.kind()) as usize].push_back(queue);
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
        let full = self.rounds.iter().flatten().filter_map(|&QueueId(index, kind)| {
            let (&caller, queues) = self.queues.get_index_mut(index)?;
            let CallerQueue { waiting, started, wary_ticks, .. } = &mut queues[kind as usize];
            let is_long = waiting.len() > SHORT_LEN.max(*started * LONG_TICKS / TICKS);
            let is_long = is_long && !kind.is_urgent();
            let limit =
                if is_long { tuning.queue_judged() } else { tuning.queue_full() * patience(kind) };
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
        let [transfers, reads, endings, _] = self.running;
        let rounds = [
            (Round::LiveFeeds, true),
            (Round::Endings, endings < 2 * limit),
            (Round::Ordinary, transfers + reads + endings.min(limit / 2) < limit),
        ];
        loop {
            let mut with_room = rounds.iter().filter(|(_, has_room)| *has_room);
            let queue = with_room.find_map(|&(round, _)| self.take_turn(round, concurrency_min))?;
            let CallerQueue { waiting, turns_owed, .. } = self.get(queue);
            let call = match turns_owed {
                0 => std::iter::from_fn(|| waiting.pop_front()).find(|&call| is_pending(call)),
                _ => None,
            };
            *turns_owed = turns_owed.saturating_sub(1);
            if !waiting.is_empty() {
                self.rounds[Round::of(queue.kind()) as usize].push_back(queue);
            }
            if call.is_some() {
                return call;
            }
        }
    }

    /// Takes the queue whose turn it is out of the round.
    fn take_turn(&mut self, round: Round, concurrency_min: usize) -> Option<QueueId> {
        // Only a caller that floods is at its cap, so this search is short.
        let mut queues = self.rounds[round as usize].iter();
        let place = queues.position(|&queue| self.has_room(queue, concurrency_min))?;
        self.rounds[round as usize].remove(place)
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

    /// Charges for what only a call's reply shows.
    pub fn charge_for_reply(&mut self, queue: QueueId, reply: &Reply) {
        let own = self.get(queue);
        match (queue.kind(), reply) {
            (CallKind::LiveFeed, Reply::Feed(page)) => {
                own.feed_items += FEED_ITEMS_PER_PAGE + page.notices.len() + page.postings.len()
            }
            (CallKind::LiveFeed, Reply::Batch(pages)) => {
                pages.iter().for_each(|page| self.charge_for_reply(queue, page))
            }
            (_, Reply::Forbidden) => own.mistakes += 1,
            (_, Reply::Payment(it)) if let PaymentReply::Invalid(_) = **it => own.mistakes += 1,
            _ => {}
        }
    }

    pub fn tick(&mut self) {
        for queue in self.queues.values_mut().flatten() {
            queue.started -= queue.started.div_ceil(TICKS);
            // A debt matters only while others wait, and must not outlast the flood that caused it.
            if queue.waiting.is_empty() {
                queue.turns_owed -= queue.turns_owed.div_ceil(TICKS);
            }
            queue.wary_ticks = queue.wary_ticks.saturating_sub(1);
            queue.feed_items = queue.feed_items.saturating_sub(FEED_ITEMS_PER_TICK);
            queue.mistakes -= queue.mistakes.div_ceil(MISTAKE_TICKS);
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
        for QueueId(caller, kind) in self.rounds.iter_mut().flat_map(|round| round.drain(..)) {
            self.queues[caller][kind as usize].waiting.clear();
        }
    }

    fn has_room(&self, QueueId(caller, kind): QueueId, concurrency_min: usize) -> bool {
        let CallerQueue { running, feed_items, .. } = self.queues[caller][kind as usize];
        match kind {
            CallKind::Transfer | CallKind::Ending => true,
            CallKind::Read | CallKind::LiveFeed => {
                let paying =
                    |[transfers, _, endings, _]: [usize; CallKind::COUNT]| transfers + endings;
                let own = paying(self.queues[caller].each_ref().map(|queue| queue.running));
                let others_pay = paying(self.running) > own;
                let parts = if others_pay { READ_PARTS_WHILE_OTHERS_PAY } else { READ_PARTS };
                running < concurrency_min.div_ceil(parts).max(own)
                    && feed_items < FEED_ITEMS_PER_TICK
            }
        }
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
        kind: CallKind,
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
        enqueue(&mut fair_queue, 1, CallKind::Transfer, 0..4);
        enqueue(&mut fair_queue, 2, CallKind::Transfer, 10..12);
        let order: Vec<_> = std::iter::from_fn(|| fair_queue.next(LIMIT, LIMIT, |_| true))
            .map(|call| call.0)
            .collect();
        assert_eq!(order, [0, 10, 1, 11, 2, 3]);
    }

    /// The first calls to start. Member n's are numbered from 1,000 n.
    fn first_starts(fair_queue: &mut FairQueue, count: usize) -> Vec<u64> {
        let starts = std::iter::from_fn(|| fair_queue.next(LIMIT, LIMIT, |_| true));
        starts.take(count).map(|call| call.0 / 1_000).collect()
    }

    #[test]
    fn posts_start_although_new_holds_fill_the_limit_and_then_displace_half_of_those() {
        let mut fair_queue = FairQueue::default();
        let holds = enqueue(&mut fair_queue, 2, CallKind::Transfer, 2_000..3_000);
        assert_eq!(fill(&mut fair_queue, holds), LIMIT);
        let posts = enqueue(&mut fair_queue, 1, CallKind::Ending, 1_000..2_000);
        assert_eq!(fill(&mut fair_queue, posts), 2 * LIMIT);
        fair_queue.recount(holds, LIMIT, 0);
        assert_eq!(fill(&mut fair_queue, holds), LIMIT / 2);
        fair_queue.recount(holds, 1, 0);
        fair_queue.recount(posts, 1, 0);
        enqueue(&mut fair_queue, 3, CallKind::Ending, 3_000..3_001);
        assert_eq!(first_starts(&mut fair_queue, 3), [1, 3, 1], "posts go before holds, in turns");
    }

    #[test]
    fn a_caller_that_keeps_posting_holds_that_do_not_exist_loses_its_precedence_for_a_while() {
        let mut fair_queue = FairQueue::default();
        let kind_of = |fair_queue: &mut FairQueue, member| {
            enqueue(fair_queue, member, CallKind::Ending, 0..0).kind()
        };
        let refusal = PaymentReply::Invalid(ledger::BadStep::UnknownTransfer).into();
        for _ in 0..2 * MISTAKES_MAX {
            let posts = enqueue(&mut fair_queue, 1, CallKind::Ending, 0..0);
            fair_queue.charge_for_reply(posts, &refusal);
        }
        let kinds = [1, 2].map(|member| kind_of(&mut fair_queue, member));
        assert_eq!(kinds, [CallKind::Transfer, CallKind::Ending]);
        (0..MISTAKE_TICKS).for_each(|_| fair_queue.tick());
        assert_eq!(kind_of(&mut fair_queue, 1), CallKind::Ending);
    }

    #[test]
    fn a_live_feed_starts_although_the_limit_is_reached_until_its_member_has_had_its_items() {
        let mut fair_queue = FairQueue::default();
        let holds = enqueue(&mut fair_queue, 2, CallKind::Transfer, 2_000..3_000);
        assert_eq!(fill(&mut fair_queue, holds), LIMIT);
        let feeds = enqueue(&mut fair_queue, 1, CallKind::LiveFeed, 1_000..1_009);
        assert_eq!(first_starts(&mut fair_queue, 1), [1]);
        let empty = Reply::Feed(Box::new(service::FeedPage {
            notices: Vec::new(),
            postings: Vec::new(),
            next: Default::default(),
            more: false,
            complete_through: Default::default(),
        }));
        let pages = FEED_ITEMS_PER_TICK / FEED_ITEMS_PER_PAGE;
        (0..pages).for_each(|_| fair_queue.charge_for_reply(feeds, &empty));
        enqueue(&mut fair_queue, 3, CallKind::LiveFeed, 3_000..3_001);
        assert_eq!(first_starts(&mut fair_queue, 9), [3]);
        fair_queue.tick();
        assert_eq!(first_starts(&mut fair_queue, 9), [1; 8]);
    }

    #[test]
    fn a_chain_uses_up_a_turn_for_each_of_its_transfers() {
        let mut fair_queue = FairQueue::default();
        let chains = enqueue(&mut fair_queue, 1, CallKind::Transfer, 0..2);
        enqueue(&mut fair_queue, 2, CallKind::Transfer, 10..15);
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
        enqueue(&mut fair_queue, 1, CallKind::Transfer, 0..6);
        enqueue(&mut fair_queue, 2, CallKind::Transfer, 2..4);
        enqueue(&mut fair_queue, 3, CallKind::Transfer, 10..12);
        let next = || fair_queue.next(LIMIT, LIMIT, |call| call.0 >= 4);
        assert_eq!(std::iter::from_fn(next).map(|call| call.0).collect::<Vec<_>>(), [4, 10, 5, 11]);
    }

    #[test]
    fn transfers_may_use_the_whole_limit_and_one_members_reads_may_not() {
        let mut fair_queue = FairQueue::default();
        let reads = enqueue(&mut fair_queue, 1, CallKind::Read, 0..100);
        assert_eq!(fill(&mut fair_queue, reads), LIMIT / READ_PARTS);
        let transfers = enqueue(&mut fair_queue, 1, CallKind::Transfer, 100..200);
        assert_eq!(fill(&mut fair_queue, transfers), LIMIT - LIMIT / READ_PARTS);
    }

    #[test]
    fn reads_give_way_while_others_pay_unless_they_go_with_payments_of_their_own() {
        let mut fair_queue = FairQueue::default();
        let others = enqueue(&mut fair_queue, 2, CallKind::Transfer, 0..1);
        assert_eq!(fill(&mut fair_queue, others), 1);
        let reads = enqueue(&mut fair_queue, 1, CallKind::Read, 1..100);
        let few = fill(&mut fair_queue, reads);
        assert_eq!(few, LIMIT / READ_PARTS_WHILE_OTHERS_PAY);
        let own = fair_queue.queue_of(Caller::Member(1.try_into().unwrap()), CallKind::Transfer);
        fair_queue.recount(own, 0, 20);
        assert_eq!(few + fill(&mut fair_queue, reads), 20);
    }
}
