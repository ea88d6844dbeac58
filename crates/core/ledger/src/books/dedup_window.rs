//! The deduplication window: the most recent decisions, kept in memory.
//!
//! A transfer ID is looked up in the archive before its request is logged. This window covers the
//! decisions made between that lookup and the moment when the request is executed. It has two
//! generations, and the older is dropped when the newer is full.
//!
//! The window holds megabytes, and copying or growing that much at once would stall the partition.
//! So decisions lie in small pages that a checkpoint shares, and each hash index is allocated at
//! its full size and then reused.
//!
//! Invariant: a lookup checks every slot of the index and every decision that it relies on, and a
//! mismatch marks the window as corrupt for good. One flipped bit would otherwise make a used ID seem
//! new, and its transfer would be executed twice.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::{fmt, mem};

use foldhash::quality::RandomState;
use model::encoding::Checksum;
use model::{ArchiveOffset, Decision, Outcome, TransferId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::books::account_table::Alarm;
use crate::cache::{prefetch, prefetch_room};
use crate::{DecisionNotice, Epoch};

const PAGE_LEN: usize = 256;

/// A decision as a window keeps it.
pub(crate) trait Remembered: Copy + fmt::Debug + DeserializeOwned + Serialize {
    type Key: Copy + Eq + Hash;

    fn key(&self) -> Self::Key;

    /// A checksum of all its fields.
    fn check_value(&self) -> u64;
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(bound = "")]
pub(crate) struct DedupWindow<T: Remembered = DecisionNotice> {
    newer: Generation<T>,
    older: Generation<T>,
    generation_len: usize,
    /// The epoch of the last decision that has left the window.
    dropped: Epoch,
    /// The latest epoch that the admin partition has announced as stable.
    stable: Epoch,
}

impl<T: Remembered> Default for DedupWindow<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T: Remembered> DedupWindow<T> {
    /// Remembers at least the last `window_len` decisions.
    pub fn new(window_len: usize) -> Self {
        Self {
            newer: Generation::empty(ArchiveOffset(0)),
            older: Generation::empty(ArchiveOffset(0)),
            generation_len: window_len,
            dropped: Epoch::default(),
            stable: Epoch::default(),
        }
    }

    pub fn least_len(&self) -> usize {
        self.generation_len
    }

    pub fn emptied_at(&self, position: ArchiveOffset) -> Self {
        let empty = Generation::empty(position);
        Self { newer: empty.clone(), older: empty, dropped: Epoch::default(), ..*self }
    }

    /// The window holds every decision from this offset in the archive onwards.
    pub fn since(&self) -> ArchiveOffset {
        self.older.check_header();
        self.older.decisions.since
    }

    pub fn note_stable(&mut self, stable: Epoch) {
        self.stable = stable;
    }

    /// Whether this window and a lookup that searched the archive below `absent_below` have seen every
    /// decision between them.
    ///
    /// A lookup counts only for stable epochs, which are all that an archive holds. That matters only
    /// when a disaster recovery has epochs executed again. The lookup may then have searched records
    /// that were given up, and others may have been written at the same offsets since.
    pub fn continues(&self, absent_below: ArchiveOffset) -> bool {
        absent_below >= self.since() && self.dropped <= self.stable
    }

    #[inline]
    pub fn get(&self, id: T::Key) -> Option<T> {
        self.find(id).copied()
    }

    /// The same without a copy.
    #[inline]
    pub fn find(&self, id: T::Key) -> Option<&T> {
        self.newer.get(id).or_else(|| self.older.get(id))
    }

    /// Brings the slots at which these lookups begin into the CPU's cache.
    #[inline]
    pub fn prefetch(&self, ids: impl Iterator<Item = T::Key>) {
        if self.newer.index.is_empty() {
            return;
        }
        for id in ids {
            self.newer.first_slot(id).into_iter().for_each(prefetch);
            self.older.first_slot(id).into_iter().for_each(prefetch);
        }
    }

    /// Brings in all that [`Self::push`] will write for these keys.
    #[inline]
    pub fn prefetch_for_pushing(&self, ids: impl Iterator<Item = T::Key>) {
        let count = ids.filter_map(|id| self.newer.first_slot(id)).map(prefetch).count();
        prefetch_room(&self.newer.decisions.last_page, count);
    }

    /// Brings in the decisions that these lookups will find. Call it a while after [`Self::prefetch`].
    pub fn prefetch_decisions(&self, ids: impl Iterator<Item = T::Key>) {
        for id in ids {
            self.newer.guess(id).or_else(|| self.older.guess(id)).into_iter().for_each(prefetch);
        }
    }

    /// Whether the window certainly has a decision with this key and this digest. It reads no decision, so it is
    /// several times quicker than a lookup. It knows only of the digests that it was given since it was loaded.
    ///
    /// It needs no check of its own. No flipped bit makes 64 bits of a keyed hash fit, so corruption can only make it
    /// say no, and its caller then looks the decision up.
    #[inline]
    pub fn vouches_for(&self, key: T::Key, digest: u64) -> bool {
        let fits = |it: &Generation<T>| {
            let hash = it.hasher.hash_one(key);
            it.guess_place(hash).and_then(|place| it.digests.get(place)) == Some(&(digest ^ hash))
        };
        fits(&self.newer) || fits(&self.older)
    }

    /// Brings in what [`Self::vouches_for`] reads. Call it a while after [`Self::prefetch`].
    #[inline]
    pub fn prefetch_digest(&self, key: T::Key) {
        let mut all = [&self.newer, &self.older].into_iter();
        let kept = all.find_map(|it| it.digests.get(it.guess_place(it.hasher.hash_one(key))?));
        kept.into_iter().for_each(prefetch);
    }

    /// Remembers the digest of the decision that has just been pushed.
    #[inline]
    pub fn note_digest(&mut self, key: T::Key, digest: u64) {
        let Generation { decisions, digests, hasher, .. } = &mut self.newer;
        if digests.len() < decisions.len() {
            digests.resize(self.generation_len.max(decisions.len()), 0);
        }
        digests[decisions.len() - 1] = digest ^ hasher.hash_one(key);
    }

    /// Whether a lookup has met corruption. If so, its result may not be shown to anybody.
    pub fn is_corrupt(&self) -> bool {
        self.newer.alarm.is_raised() || self.older.alarm.is_raised()
    }

    /// Whether every decision matches its check value. It visits them all.
    pub fn is_intact(&self) -> bool {
        self.newer.decisions.iter().chain(self.older.decisions.iter()).all(Sealed::is_intact)
            && self.newer.check_header()
            && self.older.check_header()
    }

    /// Adds a new decision, which was made in `epoch` and lies at `position` in the archive.
    ///
    /// It is inlined, so that the decision goes from registers to its page. Copying one that was built a
    /// moment ago makes the processor wait for every earlier write, and most of those miss its cache.
    #[inline(always)]
    pub fn push(&mut self, notice: T, epoch: Epoch, position: ArchiveOffset) {
        self.push_with((notice.key(), notice.check_value()), || notice, epoch, position)
    }

    /// The same for a large decision, which `make` then builds in its page. It must have this key and check value.
    #[inline(always)]
    pub fn push_with(
        &mut self,
        (key, check): (T::Key, u64),
        make: impl FnOnce() -> T,
        epoch: Epoch,
        position: ArchiveOffset,
    ) {
        if self.newer.decisions.len() >= self.generation_len {
            self.drop_older(position);
        }
        self.newer.decisions.last = epoch;
        self.newer.push(key, || Sealed { notice: make(), check }, self.generation_len);
    }

    #[cold]
    fn drop_older(&mut self, position: ArchiveOffset) {
        self.dropped = self.older.decisions.last;
        mem::swap(&mut self.newer, &mut self.older);
        self.newer.decisions = Decisions::empty(position);
        self.newer.index.fill(Slot::EMPTY);
        self.newer.digests.fill(0);
        self.newer.header_check = self.newer.expected_header_check();
    }
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(bound = "", from = "Decisions<T>", into = "Decisions<T>")]
struct Generation<T: Remembered> {
    decisions: Decisions<T>,
    /// The hash index from a transfer ID to its place in `decisions`, with linear probing. Its length
    /// is a power of two, and it is at most half full. A library's table would lose an entry unnoticed
    /// if a bit flipped in its control bytes.
    index: Vec<Slot>,
    /// For each place, the digest that was noted for its decision, mixed with the hash of its key. Otherwise 0.
    digests: Vec<u64>,
    hasher: RandomState,
    /// Covers the hasher's seed and where the decisions begin. A flip in either would hide decisions.
    header_check: u64,
    alarm: Alarm,
}

/// From the highest bit: a parity bit, 7 bits of the ID's hash, and the decision's place plus one.
#[derive(Clone, Copy, Eq, PartialEq)]
struct Slot(u32);

impl Slot {
    const EMPTY: Self = Self(0);
    const PLACE_BITS: u32 = 24;

    fn new(hash: u64, place: usize) -> Self {
        assert!(place + 1 < 1 << Self::PLACE_BITS, "the dedup window is too long");
        let bits = Self::tag_of(hash) << Self::PLACE_BITS | (place as u32 + 1);
        Self(bits | (bits.count_ones() % 2) << 31)
    }

    fn tag_of(hash: u64) -> u32 {
        (hash >> 57) as u32
    }

    fn is_intact(self) -> bool {
        self.0.count_ones().is_multiple_of(2)
    }

    /// The decision's place, if its ID may have this hash.
    fn place_for(self, hash: u64) -> Option<usize> {
        let is_candidate = self.0 >> Self::PLACE_BITS & 0x7f == Self::tag_of(hash);
        is_candidate.then(|| (self.0 % (1 << Self::PLACE_BITS)) as usize - 1)
    }
}

/// A decision with its check value, which is not written to disk.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(transparent)]
struct Sealed<T> {
    notice: T,
    #[serde(skip)]
    check: u64,
}

impl<T: Remembered> Sealed<T> {
    #[inline(always)]
    fn new(notice: T) -> Self {
        Self { notice, check: notice.check_value() }
    }

    fn is_intact(&self) -> bool {
        self.check == self.notice.check_value()
    }
}

impl Remembered for DecisionNotice {
    type Key = TransferId;

    fn key(&self) -> TransferId {
        self.decision.transfer.id
    }

    #[inline(always)]
    fn check_value(&self) -> u64 {
        let Self { decision: Decision { transfer, outcome, time }, origin } = *self;
        let outcome = match outcome {
            Outcome::Settled => 0,
            Outcome::Declined(reason) => 1 + reason as u64,
        };
        let words = [
            transfer.id.0 as u64,
            (transfer.id.0 >> 64) as u64,
            transfer.debit.get(),
            transfer.credit.get(),
            transfer.amount.wide() as u64,
            outcome << 1 | u64::from(origin.is_some()),
            time.0,
            origin.map_or(0, |call| call.0),
        ];
        words.into_iter().fold(Checksum::default(), Checksum::with).0
    }
}

/// Every decision from a position in the archive up to the next generation's.
#[derive(Clone, Debug, Deserialize, Serialize)]
struct Decisions<T> {
    since: ArchiveOffset,
    /// The epoch of the last decision.
    last: Epoch,
    full_pages: Vec<Arc<Vec<Sealed<T>>>>,
    /// It is not shared, so that adding a decision takes no atomic operation.
    last_page: Vec<Sealed<T>>,
}

impl<T: Remembered> Decisions<T> {
    fn empty(since: ArchiveOffset) -> Self {
        Self { since, last: Epoch::default(), full_pages: Vec::new(), last_page: Vec::new() }
    }

    fn len(&self) -> usize {
        self.full_pages.len() * PAGE_LEN + self.last_page.len()
    }

    fn iter(&self) -> impl Iterator<Item = &Sealed<T>> {
        self.full_pages.iter().flat_map(|page| page.iter()).chain(&self.last_page)
    }

    fn at(&self, place: usize) -> &Sealed<T> {
        let page = self.full_pages.get(place / PAGE_LEN);
        &page.map_or(&self.last_page, |page| page)[place % PAGE_LEN]
    }

    #[inline(always)]
    fn push(&mut self, make: impl FnOnce() -> Sealed<T>) {
        self.last_page.extend(std::iter::once_with(make));
        if self.last_page.len() == PAGE_LEN {
            let full = mem::replace(&mut self.last_page, Vec::with_capacity(PAGE_LEN));
            self.full_pages.push(Arc::new(full));
        }
    }
}

impl<T: Remembered> Generation<T> {
    fn empty(since: ArchiveOffset) -> Self {
        let (index, digests, hasher, alarm) = Default::default();
        let unsealed = Self {
            decisions: Decisions::empty(since),
            index,
            digests,
            hasher,
            header_check: 0,
            alarm,
        };
        Self { header_check: unsealed.expected_header_check(), ..unsealed }
    }

    fn expected_header_check(&self) -> u64 {
        self.hasher.hash_one(self.decisions.since.0)
    }

    fn check_header(&self) -> bool {
        self.alarm.raise_unless(self.header_check == self.expected_header_check())
    }

    fn get(&self, id: T::Key) -> Option<&T> {
        if self.index.is_empty() || !self.check_header() {
            return None;
        }
        let hash = self.hasher.hash_one(id);
        for slot in self.probe(hash).map(|number| self.index[number]) {
            if slot == Slot::EMPTY || !self.alarm.raise_unless(slot.is_intact()) {
                break;
            }
            let notice = slot.place_for(hash).map(|place| self.checked(place));
            if notice.is_some_and(|it| it.key() == id) {
                return notice;
            }
        }
        None
    }

    #[inline]
    fn first_slot(&self, id: T::Key) -> Option<&Slot> {
        self.probe(self.hasher.hash_one(id)).next().map(|number| &self.index[number])
    }

    /// The decision that the ID probably has. Nothing is checked.
    fn guess(&self, id: T::Key) -> Option<&Sealed<T>> {
        self.guess_place(self.hasher.hash_one(id)).map(|place| self.decisions.at(place))
    }

    #[inline]
    fn guess_place(&self, hash: u64) -> Option<usize> {
        let slots = self.probe(hash).map(|number| self.index[number]);
        let mut slots = slots.take_while(|&slot| slot != Slot::EMPTY && slot.is_intact());
        slots.find_map(|slot| slot.place_for(hash)).filter(|&place| place < self.decisions.len())
    }

    #[inline(always)]
    fn push(&mut self, key: T::Key, make: impl FnOnce() -> Sealed<T>, final_len: usize) {
        let place = self.decisions.len();
        self.decisions.push(make);
        let slots = (2 * final_len.max(place + 1)).next_power_of_two();
        if self.index.len() < slots {
            self.grow(slots, place);
        }
        self.insert(key, place);
    }

    #[cold]
    fn grow(&mut self, slots: usize, indexed: usize) {
        self.index = vec![Slot::EMPTY; slots];
        (0..indexed).for_each(|place| self.insert(self.checked(place).key(), place));
    }

    fn insert(&mut self, id: T::Key, place: usize) {
        let hash = self.hasher.hash_one(id);
        let free = self.probe(hash).find(|&number| self.index[number] == Slot::EMPTY);
        self.index[free.expect("the index is at most half full")] = Slot::new(hash, place);
    }

    fn checked(&self, place: usize) -> &T {
        let sealed = self.decisions.at(place);
        self.alarm.raise_unless(sealed.is_intact());
        &sealed.notice
    }

    /// The numbers of the slots in which an ID with this hash is sought, in order.
    fn probe(&self, hash: u64) -> impl Iterator<Item = usize> + use<T> {
        let len = self.index.len();
        (0..len).map(move |step| (hash as usize).wrapping_add(step) & (len - 1))
    }
}

impl<T: Remembered> From<Decisions<T>> for Generation<T> {
    fn from(read: Decisions<T>) -> Self {
        let (mut generation, len) = (Self::empty(read.since), read.iter().count());
        generation.decisions.last = read.last;
        read.iter().for_each(|it| generation.push(it.notice.key(), || Sealed::new(it.notice), len));
        generation
    }
}

impl<T: Remembered> From<Generation<T>> for Decisions<T> {
    fn from(generation: Generation<T>) -> Self {
        generation.decisions
    }
}

/// Leaves out the index, whose random seed would make the simulator's traces differ between runs.
impl<T: Remembered> fmt::Debug for Generation<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decisions.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Advance, CallRef, Command, DeclineReason, Divergence, Entry, Executor, Partition,
        PartitionId, Placement, Request, Timestamp, Transfer,
    };

    /// No flipped bit makes an account's number or the amount zero.
    fn transfer(id: u128) -> Transfer {
        let (debit, credit) = (3.try_into().unwrap(), 12.try_into().unwrap());
        Transfer::new(TransferId(id), debit, credit, 5.try_into().unwrap()).unwrap()
    }

    fn notice(id: u128) -> DecisionNotice {
        let (outcome, time) = (Outcome::Settled, Timestamp(9));
        let decision = Decision { transfer: transfer(id), outcome, time };
        DecisionNotice { decision, origin: Some(CallRef(0)) }
    }

    fn window_of(len: usize, count: u128) -> DedupWindow {
        let mut window = DedupWindow::new(len);
        (0..count).for_each(|id| window.push(notice(id), Epoch(1), ArchiveOffset(0)));
        window
    }

    #[test]
    fn a_window_vouches_only_for_a_noted_digest_under_its_own_key_while_it_has_the_decision() {
        let (mut window, digest) = (DedupWindow::new(8), |id| 1_000 + id as u64);
        for last in 0..100 {
            window.push(notice(last), Epoch(1), ArchiveOffset(0));
            if last % 3 == 0 {
                window.note_digest(TransferId(last), digest(last));
            }
            for (id, of) in (0..=last).flat_map(|id| (0..=last).map(move |of| (id, of))) {
                let is_true = id == of && id % 3 == 0 && window.get(TransferId(id)).is_some();
                assert!(is_true || !window.vouches_for(TransferId(id), digest(of)));
            }
        }
        // A lookup that meets another key's slot first may fail to vouch, but that is rare.
        assert!([90, 93, 96, 99].iter().any(|&id| window.vouches_for(TransferId(id), digest(id))));
    }

    #[test]
    fn a_corrupt_start_or_seed_hides_no_decision_unnoticed() {
        let mut window = window_of(4, 6);
        window.older.decisions.since.0 ^= 1;
        window.continues(ArchiveOffset(1));
        assert!(window.is_corrupt());

        let mut window = window_of(4, 6);
        window.newer.hasher = RandomState::default();
        window.get(TransferId(5));
        assert!(window.is_corrupt());
    }

    #[test]
    fn a_window_finds_exactly_its_latest_decisions_also_after_it_was_stored() {
        for len in [1, 2, 3, 256, 700] {
            let stored = postcard::to_stdvec(&window_of(len as usize, 2 * len + 1)).unwrap();
            let mut window: DedupWindow = postcard::from_bytes(&stored).unwrap();
            for id in 2 * len + 1..3 * len {
                window.push(notice(id), Epoch(1), ArchiveOffset(0));
            }
            for id in 0..4 * len {
                let expected = (len..3 * len).contains(&id).then(|| notice(id));
                assert_eq!(window.get(TransferId(id)), expected);
            }
            assert!(window.is_intact() && !window.is_corrupt());
        }
    }

    #[test]
    fn no_flipped_bit_in_the_index_hides_a_decision_unnoticed() {
        let intact = window_of(32, 32);
        for (number, bit) in (0..64).flat_map(|number| (0..32).map(move |bit| (number, bit))) {
            for id in 0..32 {
                let mut window = intact.clone();
                window.newer.index[number].0 ^= 1 << bit;
                assert!(window.get(TransferId(id)) == Some(notice(id)) || window.is_corrupt());
            }
        }
    }

    #[test]
    fn any_flipped_bit_in_a_decision_is_found_when_its_id_is_looked_up() {
        type Flip = fn(&mut DecisionNotice, u32);
        fn flip<T: TryFrom<u64, Error: fmt::Debug>>(value: u64, bit: u32) -> T {
            (value ^ 1 << bit).try_into().unwrap()
        }
        let fields: [(u32, Flip); 8] = [
            (128, |it, bit| it.decision.transfer.id.0 ^= 1 << bit),
            (64, |it, bit| it.decision.transfer.debit = flip(3, bit)),
            (64, |it, bit| it.decision.transfer.credit = flip(12, bit)),
            (63, |it, bit| it.decision.transfer.amount = flip(5, bit)),
            (1, |it, _| it.decision.outcome = Outcome::Declined(DeclineReason::InsufficientFunds)),
            (64, |it, bit| it.decision.time.0 ^= 1 << bit),
            (64, |it, bit| it.origin = Some(CallRef(1 << bit))),
            (1, |it, _| it.origin = None),
        ];
        for (bit, flip) in fields.iter().flat_map(|(bits, it)| (0..*bits).map(move |bit| (bit, it)))
        {
            let mut window = window_of(8, 8);
            flip(&mut window.newer.decisions.last_page[4].notice, bit);
            window.get(TransferId(4));
            assert!(window.is_corrupt() && !window.is_intact());
        }
    }

    fn execute(executor: &mut Executor, transfer: Transfer) -> Result<(), Divergence> {
        let request = Request { transfer, origin: CallRef(0), absent_below: ArchiveOffset(0) };
        let (epoch, commands) = (executor.logged().next(), vec![Command::Transfer(request)]);
        executor.commit(Entry { epoch, commands, ..Entry::default() })?;
        while executor.advance(&mut Vec::new())? != Advance::Blocked {}
        Ok(())
    }

    #[test]
    fn a_replica_with_a_corrupt_id_in_its_window_neither_stores_it_nor_decides_the_id_again() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let mut executor = Executor::new(Partition::new(PartitionId(0), placement));
        execute(&mut executor, transfer(1)).unwrap();
        let window = &mut executor.partition_mut().books.state.dedup_window;
        window.newer.decisions.last_page[0].notice.decision.transfer.id.0 ^= 2;
        assert!(executor.partition().freeze().write_to(&mut Vec::new()).is_err());
        assert_eq!(execute(&mut executor, transfer(1)), Err(Divergence::CheckValue));
    }
}
