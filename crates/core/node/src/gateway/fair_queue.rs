//! A fair queue that decides which member's call starts next, so that no member can starve the
//! others.
//!
//! Each caller has a line for its transfers and one for all else, and the lines take turns. So a
//! caller alone may use the whole window, and one that floods waits behind nobody's calls but its
//! own.
//!
//! Turns cannot protect a call from those that are already running, with which it shares the
//! cluster. Reads are quick, and need little of the window however many there are. So a caller's
//! reads get only a part of it, and while others are paying, no more than a small part or as much
//! as its own transfers.

use std::collections::VecDeque;

use ledger::CallRef;
use service::Caller;

use crate::Map;

/// One caller's reads may fill one part in this many of the least window. The window itself grows
/// with the calls that finish, so a flood would earn itself more.
const READ_PARTS: usize = 4;
const READ_PARTS_WHILE_OTHERS_PAY: usize = 16;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Kind {
    Transfers,
    Reads,
}

/// The caller's place, and which of its lines.
#[derive(Clone, Copy)]
pub(super) struct LineId(usize, Kind);

#[derive(Default)]
pub(super) struct FairQueue {
    /// By kind. A caller is never removed, so it keeps its place.
    lines: Map<Caller, [Line; 2]>,
    /// The lines in which a call waits, each once.
    rota: VecDeque<LineId>,
    /// The weight of all the running calls, by kind.
    running: [usize; 2],
}

#[derive(Default)]
struct Line {
    /// Oldest first. Some may have ended while they waited.
    waiting: VecDeque<CallRef>,
    running: usize,
}

impl FairQueue {
    pub fn line(&mut self, caller: Caller, kind: Kind) -> LineId {
        let entry = self.lines.entry(caller);
        let id = LineId(entry.index(), kind);
        entry.or_default();
        id
    }

    pub fn join(&mut self, line: LineId, call: CallRef) {
        if self.get(line).waiting.is_empty() {
            self.rota.push_back(line);
        }
        self.get(line).waiting.push_back(call);
    }

    /// Takes the call whose turn it is out of its line, if the window has room for it. A call that
    /// has ended costs its line no turn, or a caller whose calls are being refused would never be
    /// served.
    pub fn next(
        &mut self,
        window: usize,
        concurrency_min: usize,
        mut is_held: impl FnMut(CallRef) -> bool,
    ) -> Option<CallRef> {
        while self.running.iter().sum::<usize>() < window {
            // Only a line that floods is at its bound, so this search is short.
            let place = self.rota.iter().position(|&line| self.has_room(line, concurrency_min))?;
            let line = self.rota.remove(place)?;
            let waiting = &mut self.get(line).waiting;
            if let Some(call) =
                std::iter::from_fn(|| waiting.pop_front()).find(|&call| is_held(call))
            {
                if !waiting.is_empty() {
                    self.rota.push_back(line);
                }
                return Some(call);
            }
        }
        None
    }

    /// A call that counted as `before` among the running now counts as `after`.
    pub fn recount(&mut self, line: LineId, before: usize, after: usize) {
        let own = &mut self.lines[line.0][line.1 as usize].running;
        for running in [own, &mut self.running[line.1 as usize]] {
            *running = *running + after - before;
        }
    }

    pub fn empty_the_lines(&mut self) {
        while let Some(line) = self.rota.pop_front() {
            self.get(line).waiting.clear();
        }
    }

    fn has_room(&self, LineId(caller, kind): LineId, concurrency_min: usize) -> bool {
        let [transfers, reads] = self.lines[caller].each_ref().map(|line| line.running);
        let others_pay = self.running[Kind::Transfers as usize] > transfers;
        let parts = if others_pay { READ_PARTS_WHILE_OTHERS_PAY } else { READ_PARTS };
        kind == Kind::Transfers || reads < concurrency_min.div_ceil(parts).max(transfers)
    }

    fn get(&mut self, LineId(caller, kind): LineId) -> &mut Line {
        &mut self.lines[caller][kind as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: usize = 64;

    /// Puts calls with these numbers in a line.
    fn queue(
        turns: &mut FairQueue,
        member: u64,
        kind: Kind,
        calls: std::ops::Range<u64>,
    ) -> LineId {
        let line = turns.line(Caller::Member(member.try_into().unwrap()), kind);
        calls.for_each(|number| turns.join(line, CallRef(number)));
        line
    }

    /// Starts what may start, all of which must be from `line`.
    fn fill(turns: &mut FairQueue, line: LineId) -> usize {
        std::iter::from_fn(|| {
            turns.next(WINDOW, WINDOW, |_| true).map(|_| turns.recount(line, 0, 1))
        })
        .count()
    }

    #[test]
    fn a_newcomer_waits_for_one_call_of_a_flood_and_not_for_all() {
        let mut turns = FairQueue::default();
        queue(&mut turns, 1, Kind::Transfers, 0..4);
        queue(&mut turns, 2, Kind::Transfers, 10..12);
        let order: Vec<_> = std::iter::from_fn(|| turns.next(WINDOW, WINDOW, |_| true))
            .map(|call| call.0)
            .collect();
        assert_eq!(order, [0, 10, 1, 11, 2, 3]);
    }

    #[test]
    fn calls_that_ended_while_they_waited_cost_their_caller_no_turn() {
        let mut turns = FairQueue::default();
        queue(&mut turns, 1, Kind::Transfers, 0..6);
        queue(&mut turns, 2, Kind::Transfers, 2..4);
        queue(&mut turns, 3, Kind::Transfers, 10..12);
        let next = || turns.next(WINDOW, WINDOW, |call| call.0 >= 4);
        assert_eq!(std::iter::from_fn(next).map(|call| call.0).collect::<Vec<_>>(), [4, 10, 5, 11]);
    }

    #[test]
    fn transfers_may_fill_the_window_and_one_members_reads_may_not() {
        let mut turns = FairQueue::default();
        let reads = queue(&mut turns, 1, Kind::Reads, 0..100);
        assert_eq!(fill(&mut turns, reads), WINDOW / READ_PARTS);
        let transfers = queue(&mut turns, 1, Kind::Transfers, 100..200);
        assert_eq!(fill(&mut turns, transfers), WINDOW - WINDOW / READ_PARTS);
    }

    #[test]
    fn reads_give_way_while_others_pay_unless_they_go_with_payments_of_their_own() {
        let mut turns = FairQueue::default();
        let others = queue(&mut turns, 2, Kind::Transfers, 0..1);
        assert_eq!(fill(&mut turns, others), 1);
        let reads = queue(&mut turns, 1, Kind::Reads, 1..100);
        let few = fill(&mut turns, reads);
        assert_eq!(few, WINDOW / READ_PARTS_WHILE_OTHERS_PAY);
        let own = turns.line(Caller::Member(1.try_into().unwrap()), Kind::Transfers);
        turns.recount(own, 0, 20);
        assert_eq!(few + fill(&mut turns, reads), 20);
    }
}
