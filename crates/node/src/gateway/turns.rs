//! Whose call starts next.
//!
//! Each caller has a line for its transfers and one for all else, and the lines take turns. So a caller
//! alone may use the whole window, and one that floods waits behind nobody's calls but its own.
//!
//! Turns cannot protect a call from those that are already running, with which it shares the cluster.
//! Reads are quick, and need little of the window however many there are, so a line of them gets only a
//! part of it.

use std::collections::VecDeque;

use ledger::Origin;
use service::Caller;

use crate::Map;

/// One caller's reads may fill one part in this many of the window.
const READ_PARTS: usize = 4;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(super) enum Kind {
    Transfers,
    Reads,
}

#[derive(Clone, Copy)]
pub(super) struct LineId(usize);

#[derive(Default)]
pub(super) struct Turns {
    /// A line is never removed, so its place is its ID.
    lines: Map<(Caller, Kind), Line>,
    /// The lines in which a call waits, each once.
    rota: VecDeque<LineId>,
    /// The weight of all the running calls.
    running: usize,
}

#[derive(Default)]
struct Line {
    /// Oldest first. Some may have ended while they waited.
    waiting: VecDeque<Origin>,
    running: usize,
}

impl Turns {
    pub fn line(&mut self, caller: Caller, kind: Kind) -> LineId {
        let entry = self.lines.entry((caller, kind));
        let id = LineId(entry.index());
        entry.or_default();
        id
    }

    pub fn join(&mut self, line: LineId, call: Origin) {
        let waiting = &mut self.lines[line.0].waiting;
        if waiting.is_empty() {
            self.rota.push_back(line);
        }
        waiting.push_back(call);
    }

    /// Takes the call whose turn it is out of its line, if the window has room for it.
    pub fn next(&mut self, window: usize) -> Option<Origin> {
        if self.running >= window {
            return None;
        }
        // Fewer than `READ_PARTS` lines can be at their bound while the window has room.
        let place = self.rota.iter().position(|id| {
            let ((_, kind), line) = self.lines.get_index(id.0).expect("a line is never removed");
            *kind == Kind::Transfers || line.running < window.div_ceil(READ_PARTS)
        })?;
        let id = self.rota.remove(place)?;
        let waiting = &mut self.lines[id.0].waiting;
        if waiting.len() > 1 {
            self.rota.push_back(id);
        }
        waiting.pop_front()
    }

    /// A call that counted as `before` among the running now counts as `after`.
    pub fn recount(&mut self, line: LineId, before: usize, after: usize) {
        for running in [&mut self.running, &mut self.lines[line.0].running] {
            *running = *running + after - before;
        }
    }

    pub fn empty_the_lines(&mut self) {
        self.rota.drain(..).for_each(|id| self.lines[id.0].waiting.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: usize = 8;

    /// Puts calls with these numbers in a line.
    fn queue(turns: &mut Turns, member: u64, kind: Kind, calls: std::ops::Range<u64>) -> LineId {
        let line = turns.line(Caller::Member(member.try_into().unwrap()), kind);
        calls.for_each(|number| turns.join(line, Origin(number)));
        line
    }

    /// Starts what may start, all of which must be from `line`.
    fn fill(turns: &mut Turns, line: LineId) -> usize {
        std::iter::from_fn(|| turns.next(WINDOW).map(|_| turns.recount(line, 0, 1))).count()
    }

    #[test]
    fn a_newcomer_waits_for_one_call_of_a_flood_and_not_for_all() {
        let mut turns = Turns::default();
        queue(&mut turns, 1, Kind::Transfers, 0..4);
        queue(&mut turns, 2, Kind::Transfers, 10..12);
        let order: Vec<_> = std::iter::from_fn(|| turns.next(WINDOW)).map(|call| call.0).collect();
        assert_eq!(order, [0, 10, 1, 11, 2, 3]);
    }

    #[test]
    fn transfers_may_fill_the_window_and_one_members_reads_may_not() {
        let mut turns = Turns::default();
        let reads = queue(&mut turns, 1, Kind::Reads, 0..100);
        assert_eq!(fill(&mut turns, reads), WINDOW / READ_PARTS);
        let transfers = queue(&mut turns, 1, Kind::Transfers, 100..200);
        assert_eq!(fill(&mut turns, transfers), WINDOW - WINDOW / READ_PARTS);
        turns.recount(reads, 2, 0);
        assert_eq!(turns.next(WINDOW), Some(Origin(2)));
    }
}
