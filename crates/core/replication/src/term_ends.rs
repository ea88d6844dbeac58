//! Where the latest terms of a group's committed log end. The witness stores this, and only a
//! disaster recovery reads it.
//!
//! A leader that is cut off goes on logging requests that it can never commit. The other site may
//! answer the same requests differently, and then be destroyed. The survivors' logs do not show
//! whether their last entries were committed or replaced, and a recovery that kept replaced ones
//! could pay a transfer that had been declined.
//!
//! Invariant: a term's end is recorded only once an entry of a later term has committed after it.
//! Until then, another leader could still commit more of that term (figure 8 of the Raft paper).
//!
//! Invariant: a recovery believes only an end that was signed for its ledger. A false witness could
//! otherwise rule out entries that were committed, but that no survivor knows to be.

use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::log_id::LogId;
use crate::sites_key::Signer;
use crate::topology::GroupId;

/// How many are kept although every replica has passed them, in case a disk goes back.
const SPARE: usize = 32;
/// The most that the witness keeps for a group, however long a replica stays away.
const KEPT_MAX: usize = 8_000;

/// In the committed log, the entry after `last` has the term `next_term`.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct TermEnd {
    pub last: LogId,
    pub next_term: u64,
    /// See [`Self::signed`].
    pub code: u64,
}

impl TermEnd {
    /// Those in a log that is committed through this index, newest first.
    fn all_in(log: &Log, committed: u64) -> impl Iterator<Item = Self> {
        let terms = || log.history().terms().rev();
        let ends = terms().skip(1).zip(terms()).filter(move |(_, next)| next.index <= committed);
        let end = |(first, next): (LogId, LogId)| Self {
            last: LogId { term: first.term, index: next.index - 1 },
            next_term: next.term,
            code: 0,
        };
        ends.map(end)
    }

    /// Those after the start of the term `known`, without the ones that `TermEnds::forget_before` would
    /// drop at the index `passed`.
    pub(crate) fn needed(log: &Log, committed: u64, known: u64, passed: u64) -> Vec<Self> {
        let unknown = || Self::all_in(log, committed).take_while(|end| end.next_term > known);
        let unpassed = unknown().take_while(|end| end.last.index >= passed).count();
        unknown().take(unpassed + SPARE).collect()
    }

    /// This end, with the code that shows it to be true of this group and of the signer's ledger. A
    /// restore keeps the key and uses the same terms again, so the key alone would not be enough.
    pub fn signed(self, Signer { key, ledger }: Signer, group: GroupId) -> Self {
        Self { code: key.code("term end", ledger, &(group, self.last, self.next_term)), ..self }
    }

    /// Whether this proves that the entry was never committed.
    pub fn rules_out(self, entry: LogId) -> bool {
        entry.term < self.next_term
            && (entry.term > self.last.term || entry.index > self.last.index)
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct TermEnds(Vec<TermEnd>);

impl TermEnds {
    pub(crate) fn add(&mut self, end: TermEnd) {
        if let Err(place) = self.0.binary_search(&end) {
            self.0.insert(place, end);
        }
    }

    /// Drops the ends that come before this index, apart from the last few.
    pub(crate) fn forget_before(&mut self, index: u64) {
        let before = self.0.iter().take_while(|end| end.last.index < index).count();
        self.0.drain(..before.saturating_sub(SPARE).max(self.0.len().saturating_sub(KEPT_MAX)));
    }

    pub(crate) fn newest_term(&self) -> u64 {
        self.0.last().map_or(0, |end| end.next_term)
    }

    pub(crate) fn into_vec(self) -> Vec<TermEnd> {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;

    use super::*;
    use crate::log::config::Applied;

    fn at(term: u64, index: u64) -> LogId {
        LogId { term, index }
    }

    #[test]
    fn only_an_entry_that_the_committed_log_cannot_hold_is_ruled_out() {
        let end = TermEnd { last: at(4, 10), next_term: 7, code: 0 };
        let cases = [
            ("the last of the term", at(4, 10), false),
            ("one more of that term", at(4, 11), true),
            ("an earlier term, before the end", at(3, 9), false),
            ("an earlier term, after the end", at(3, 11), true),
            ("a term that committed nothing", at(5, 9), true),
            ("the next term", at(7, 11), false),
            ("a later term", at(8, 12), false),
        ];
        for (case, entry, is_ruled_out) in cases {
            assert_eq!(end.rules_out(entry), is_ruled_out, "{case}");
        }
    }

    #[test]
    fn a_term_has_not_ended_until_an_entry_of_a_later_one_is_committed() {
        let mut log = Log::after(Applied::placeholder(10));
        for (term, index) in [(2, 11), (2, 12), (5, 13)] {
            log.append(Entry { term, index, ..Entry::default() });
        }
        let last_known = |committed| TermEnd::all_in(&log, committed).next().unwrap();
        assert_eq!(last_known(12), TermEnd { last: at(0, 10), next_term: 2, code: 0 });
        assert_eq!(last_known(13), TermEnd { last: at(2, 12), next_term: 5, code: 0 });
    }

    #[test]
    fn the_witness_keeps_the_latest_ends_once_each_and_all_that_a_replica_has_not_passed() {
        let end = |term| TermEnd { last: at(term, 10 * term), next_term: term + 1, code: 0 };
        let mut ends = TermEnds::default();
        (1..=40).chain([40, 20, 3]).for_each(|term| ends.add(end(term)));
        for (passed, oldest) in [(0, 1), (351, 4), (401, 9)] {
            ends.forget_before(passed);
            assert_eq!(ends.0, (oldest..=40).map(end).collect::<Vec<_>>());
        }
        (41..10_000).for_each(|term| ends.add(end(term)));
        ends.forget_before(0);
        assert_eq!(ends.0.len(), KEPT_MAX);
    }
}
