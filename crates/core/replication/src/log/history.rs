//! Where each term of a log began, and a fingerprint of who led it. A checkpoint keeps this for the
//! entries that it replaces, so any two logs of a group can be compared.
//!
//! Raft takes two entries with one term and index to be the same. That fails once a whole quorum has
//! gone back to earlier disks, because the quorum then uses the same terms again. Its new leaders are
//! other processes than the forgotten ones, so their incarnation numbers tell the two histories apart.
//!
//! Invariant: logs that have the same fingerprint at an index have the same entries up to it, unless a
//! leader has been reverted with its memory: see `entry_id`.
//!
//! See "Two histories" in docs/design/replication.md.

use serde::{Deserialize, Serialize};

use crate::log::samples::Sample;
use crate::log_id::LogId;

/// How many terms a checkpoint keeps. Each takes about 15 bytes of its header, which is limited to
/// 256 KiB, and also holds `samples`. It also keeps the terms around each of their pins. Any other log that
/// is older counts as being of another history, because nothing shows that it is not.
const KEPT: usize = 8_000;
/// How many terms are kept on either side of a pinned one. A replica's stored commit may be a little before or
/// after the last that it reported.
const AROUND_A_PIN: usize = 2;
/// The fingerprint of a term that only marks the end of a pinned one. Nothing is known from there to the next.
const GAP: Fingerprint = Fingerprint(u64::MAX);

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct History(Vec<Term>);

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
struct Term {
    first: LogId,
    fingerprint: Fingerprint,
}

/// A hash of a term's first position and its leader's incarnation, and of all the terms before it.
/// The same type holds an entry's running hash: see `entry_id`.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// A hash of a payload's length and first bytes, which is cheap enough for every heartbeat. A node's
    /// entries begin with a checksum of the rest.
    pub(crate) fn of_payload(payload: &[u8]) -> Self {
        Self::default().mix_payload(payload)
    }

    pub(super) fn mix_payload(self, payload: &[u8]) -> Self {
        self.mix(payload.len() as u64).mix_bytes(&payload[..payload.len().min(64)])
    }

    pub(super) fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    pub(super) fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub(super) fn mix_bytes(self, bytes: &[u8]) -> Self {
        let (words, rest) = bytes.as_chunks();
        let words = words.iter().map(|&word| u64::from_le_bytes(word));
        words.chain(rest.iter().map(|&byte| byte.into())).fold(self, Self::mix)
    }

    pub(crate) fn sample(self) -> Sample {
        Sample::of(self.0)
    }

    /// One step of SplitMix64. Checkpoints store the result, so it is part of their format.
    fn mix(self, value: u64) -> Self {
        let mut bits = (self.0 ^ value).wrapping_add(0x9e37_79b9_7f4a_7c15);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(bits ^ (bits >> 31))
    }
}

impl History {
    pub fn starting_at(first: LogId) -> Self {
        Self(vec![Term { first, fingerprint: Fingerprint::default() }])
    }

    /// Notes an entry that replaces everything from its index on. If it is the first of its term,
    /// `leader` is the incarnation that wrote it, or 0 if a disaster recovery did.
    pub fn append(&mut self, entry: LogId, leader: u64) {
        while self.0.pop_if(|term| term.first.index >= entry.index).is_some() {}
        let before = self.0.last();
        if before.is_none_or(|term| term.first.term != entry.term) {
            let earlier = before.map(|term| term.fingerprint).unwrap_or_default();
            let fingerprint = earlier.mix(entry.term).mix(entry.index).mix(leader);
            self.0.push(Term { first: entry, fingerprint });
        }
    }

    /// What a checkpoint at this index keeps.
    pub(crate) fn through(&self, index: u64, pinned: &[u64]) -> Self {
        let mut kept = Self(self.terms_through(index).to_vec());
        kept.compact(index, pinned);
        kept
    }

    /// Drops the terms that a checkpoint at this index would not keep.
    pub(crate) fn compact(&mut self, index: u64, pinned: &[u64]) {
        self.forget_first(self.terms_through(index).len().saturating_sub(KEPT), pinned);
    }

    fn forget_first(&mut self, count: usize, pinned: &[u64]) {
        if count == 0 {
            return;
        }
        let places: Vec<_> =
            pinned.iter().filter_map(|&it| self.terms_through(it).len().checked_sub(1)).collect();
        let is_kept = |place: usize| {
            place >= count || places.iter().any(|it| it.abs_diff(place) <= AROUND_A_PIN)
        };
        let kept = self.0.iter().enumerate().filter_map(|(place, &term)| match is_kept(place) {
            true => Some(term),
            false => is_kept(place.checked_sub(1)?).then_some(Term { fingerprint: GAP, ..term }),
        });
        self.0 = kept.collect();
    }

    /// What is left of it once it has had more terms than a checkpoint keeps.
    #[cfg(feature = "simulation")]
    pub(crate) fn forget_earlier_terms(&mut self, pinned: &[u64]) {
        self.forget_first(self.0.len() - 1, pinned);
    }

    fn terms_through(&self, index: u64) -> &[Term] {
        &self.0[..self.0.partition_point(|term| term.first.index <= index)]
    }

    /// The term of the entry at this index, if the log reaches that far.
    pub(crate) fn term_at(&self, index: u64) -> Option<u64> {
        Some(self.terms_through(index).last().filter(|it| it.fingerprint != GAP)?.first.term)
    }

    /// Whether the log has this entry, if it reaches that far. No leader wrote the positions at which a
    /// new or restored log begins, so every log has those. It has no other entry that it has forgotten.
    pub(crate) fn has(&self, entry: LogId) -> bool {
        entry <= LogId::RESTORED || self.term_at(entry.index) == Some(entry.term)
    }

    /// Whether the entry is from a time of which no term is kept.
    pub(crate) fn has_forgotten(&self, entry: LogId) -> bool {
        entry > LogId::RESTORED && self.term_at(entry.index).is_none()
    }

    /// It is `None` if the log has no entry of this term.
    pub fn fingerprint(&self, term: u64) -> Option<Fingerprint> {
        let place = self.0.binary_search_by_key(&term, |it| it.first.term).ok()?;
        Some(self.0[place].fingerprint).filter(|&it| it != GAP)
    }

    /// Whether another log, which has this fingerprint for the term, got the term from another leader,
    /// or after other entries.
    pub(crate) fn differs_in(&self, term: u64, theirs: Fingerprint) -> bool {
        self.fingerprint(term).is_some_and(|own| own != theirs)
    }

    /// The first position of the last term.
    pub(crate) fn last_term(&self) -> Option<LogId> {
        self.0.last().map(|term| term.first)
    }

    /// The first position of each term since the last gap, oldest first.
    pub fn terms(&self) -> impl DoubleEndedIterator<Item = LogId> + ExactSizeIterator {
        let after_gap = self.0.iter().rposition(|it| it.fingerprint == GAP).map_or(0, |it| it + 1);
        self.0[after_gap..].iter().map(|term| term.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is given by its term, its index and its leader.
    fn history(entries: &[(u64, u64, u64)]) -> History {
        let mut history = History::starting_at(LogId::ORIGIN);
        for &(term, index, leader) in entries {
            history.append(LogId { term, index }, leader);
        }
        history
    }

    #[test]
    fn a_checkpoints_history_fits_its_header_after_any_number_of_leaders() {
        let entries: Vec<_> = (2..100_000).map(|term| (term << 20, term << 40, term)).collect();
        let (mut history, (term, index, _)) = (history(&entries), entries[90_000]);
        let kept = history.through(index, &[]);
        assert!(crate::codec::encode(&kept).len() < 220 << 10);
        assert_eq!((kept.term_at(index), kept.term_at(1)), (Some(term), None));
        history.compact(index, &[]);
        assert_eq!(history.through(index, &[]), kept);
    }

    #[test]
    fn a_pinned_term_outlasts_any_number_of_leaders_and_vouches_for_nothing_after_it() {
        let at = |term| LogId { term, index: 10 * term };
        let (mut history, pinned) = (History::starting_at(LogId::ORIGIN), [at(50).index + 3]);
        for term in 2..30_000 {
            history.append(at(term), term);
            if term % 700 == 0 {
                history.compact(at(term).index, &pinned);
            }
        }
        let kept = history.through(at(29_999).index, &pinned);
        assert!(kept.0.len() <= KEPT + 2 * AROUND_A_PIN + 2);
        for term in 2..20_000 {
            let is_kept = (48..=52).contains(&term);
            assert_eq!((kept.has(at(term)), kept.fingerprint(term).is_some()), (is_kept, is_kept));
            assert_eq!(kept.has_forgotten(at(term)), !is_kept);
        }
        assert!(!kept.has(LogId { term: 52, index: at(53).index }));
        assert!(kept.terms().eq((22_000..30_000).map(at)));
    }

    #[test]
    fn a_fingerprint_depends_on_every_leader_so_far_and_on_no_replaced_entry() {
        let own = history(&[(2, 2, 71), (2, 3, 0), (4, 4, 72)]);
        let cases: [(_, &[_], _); 5] = [
            ("the same entries", &[(2, 2, 71), (2, 3, 0), (4, 4, 72)], false),
            ("a term that was replaced", &[(2, 2, 71), (2, 3, 0), (3, 4, 73), (4, 4, 72)], false),
            ("another leader of the last term", &[(2, 2, 71), (2, 3, 0), (4, 4, 73)], true),
            ("another leader of an earlier term", &[(2, 2, 73), (2, 3, 0), (4, 4, 72)], true),
            ("the earlier term ends sooner", &[(2, 2, 71), (4, 3, 72)], true),
        ];
        for (case, entries, differs) in cases {
            let theirs = history(entries).fingerprint(4).unwrap();
            assert_eq!(own.differs_in(4, theirs), differs, "{case}");
        }
    }
}
