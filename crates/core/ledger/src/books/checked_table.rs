//! A hash table from numbers to numbers, in which no flipped bit changes or hides an entry unnoticed.
//!
//! A search reads one line of the cache, or seldom two, and [`CheckedTable::prefetch`] can ask for them
//! beforehand. The table is split into shards that grow at different times, so that growing stalls nobody.
//!
//! Invariant: a search checks every slot that it passes, the empty one included. A slot's check value covers
//! its place, its shard's size and the hasher's seed, so a slot that was zeroed or moved does not fit either.

use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU64;

use foldhash::quality::RandomState;

use crate::books::account_table::Alarm;
use crate::books::work;
use crate::cache::prefetch;

const SHARDS: usize = 16;
const SLOTS_MIN: usize = 8;

#[derive(Default)]
pub(crate) struct CheckedTable {
    shards: [Shard; SHARDS],
    /// The number of entries. It is kept twice, because an empty table is not searched.
    len: [usize; 2],
    hasher: RandomState,
    alarm: Alarm,
}

/// It uses linear probing. Its length is a power of two, and it is at most half full.
#[derive(Default)]
struct Shard {
    slots: Vec<Slot>,
    len: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    /// It is 0 in an empty slot.
    key: u64,
    value: u64,
    check: u64,
}

/// What each word of a slot is multiplied by in its check value. They are odd, so no change of one is lost.
const KEY_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const VALUE_FACTOR: u64 = 0xc2b2_ae3d_27d4_eb4f;

/// A slot's place in the table, with the hash of all that led there.
#[derive(Clone, Copy)]
struct Place {
    shard: usize,
    slot: usize,
    salt: u64,
}

impl Place {
    /// The check value of an empty slot here.
    #[inline]
    fn check(self) -> u64 {
        self.salt.wrapping_add(2 * self.slot as u64)
    }
}

impl Slot {
    #[inline]
    fn new(key: u64, value: u64, place: Place) -> Self {
        let content = key.wrapping_mul(KEY_FACTOR).wrapping_add(value.wrapping_mul(VALUE_FACTOR));
        Self { key, value, check: content.wrapping_add(place.check()) }
    }

    #[inline]
    fn moved(self, from: Place, to: Place) -> Self {
        Self { check: self.check.wrapping_sub(from.check()).wrapping_add(to.check()), ..self }
    }
}

/// As an index: a key is the hash of what is sought, so several entries may share one.
impl CheckedTable {
    #[inline]
    pub fn key_for(&self, sought: &impl Hash) -> NonZeroU64 {
        NonZeroU64::MIN | self.hasher.hash_one(sought)
    }

    /// The first of the key's values that `is_wanted` accepts.
    #[inline]
    pub fn find(&self, key: NonZeroU64, is_wanted: impl Fn(u64) -> bool) -> Option<u64> {
        self.search(key, is_wanted).map(|place| self.slot(place).value)
    }

    /// The value that the key probably has. Nothing is checked.
    #[inline]
    pub fn guess(&self, key: NonZeroU64) -> Option<u64> {
        self.first_slots(key)?.iter().find(|slot| slot.key == key.get()).map(|slot| slot.value)
    }

    pub fn insert(&mut self, key: NonZeroU64, value: u64) {
        let shard = self.home(key.get()).shard;
        if 2 * self.shards[shard].len >= self.shards[shard].slots.len() {
            self.grow(shard);
        }
        let place = self.probe(self.home(key.get()), |_| false);
        *self.slot_mut(place) = Slot::new(key.get(), value, place);
        self.shards[shard].len += 1;
        self.len = self.len.map(|len| len + 1);
    }

    /// Removes what [`Self::find`] would find.
    #[inline]
    pub fn remove(&mut self, key: NonZeroU64, is_wanted: impl Fn(u64) -> bool) -> Option<u64> {
        let place = self.search(key, is_wanted)?;
        let value = self.slot(place).value;
        self.empty(place);
        Some(value)
    }
}

/// As sums: a key has one entry, or none if its sum is 0.
impl CheckedTable {
    #[inline]
    pub fn sum(&self, key: NonZeroU64) -> u64 {
        self.find(key, |_| true).unwrap_or(0)
    }

    /// The check value follows the change, and not the sum that results, so a bit that flips while that is
    /// computed shows too. A sum that leaves its range counts as corruption.
    pub fn add(&mut self, key: NonZeroU64, change: i64) {
        let Some(place) = self.search(key, |_| true) else {
            self.alarm.raise_unless(change > 0);
            return self.insert(key, change.cast_unsigned());
        };
        let slot = self.slot_mut(place);
        let (sum, has_overflowed) = slot.value.overflowing_add_signed(change);
        slot.value = sum;
        slot.check = slot.check.wrapping_add(change.cast_unsigned().wrapping_mul(VALUE_FACTOR));
        self.alarm.raise_unless(!has_overflowed);
        if sum == 0 && self.checked(place).value == 0 {
            self.empty(place);
        }
    }
}

impl CheckedTable {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == [0; 2]
    }

    pub fn is_corrupt(&self) -> bool {
        self.alarm.is_raised()
    }

    #[inline]
    pub fn prefetch(&self, key: NonZeroU64) {
        self.first_slots(key).into_iter().for_each(prefetch);
    }

    /// Most searches end within these.
    #[inline]
    fn first_slots(&self, key: NonZeroU64) -> Option<&[Slot; 3]> {
        let Place { shard, slot, .. } = self.home(key.get());
        self.shards[shard].slots.get(slot..)?.first_chunk()
    }

    #[inline]
    fn home(&self, key: u64) -> Place {
        let hash = self.hasher.hash_one(key) as usize;
        let first = self.first_place(hash % SHARDS);
        let mask = self.shards[first.shard].slots.len().wrapping_sub(1);
        Place { slot: (hash / SHARDS) & mask, ..first }
    }

    /// The salt is odd, so no empty slot has the check value 0.
    #[inline]
    fn first_place(&self, shard: usize) -> Place {
        let size = self.shards[shard].slots.len() as u64;
        Place { shard, slot: 0, salt: self.hasher.hash_one(size << 8 | shard as u64) | 1 }
    }

    #[inline]
    fn after(&self, place: Place) -> Place {
        Place { slot: (place.slot + 1) & (self.shards[place.shard].slots.len() - 1), ..place }
    }

    #[inline]
    fn slot(&self, place: Place) -> Slot {
        self.shards[place.shard].slots[place.slot]
    }

    #[inline]
    fn slot_mut(&mut self, place: Place) -> &mut Slot {
        &mut self.shards[place.shard].slots[place.slot]
    }

    #[inline]
    fn checked(&self, place: Place) -> Slot {
        work::count(1);
        let slot = self.slot(place);
        self.alarm.raise_unless(slot.check == Slot::new(slot.key, slot.value, place).check);
        slot
    }

    #[inline]
    fn search(&self, key: NonZeroU64, is_wanted: impl Fn(u64) -> bool) -> Option<Place> {
        if self.is_empty() {
            return None;
        }
        let place =
            self.probe(self.home(key.get()), |slot| slot.key == key.get() && is_wanted(slot.value));
        (self.slot(place).key != 0).then_some(place)
    }

    /// The first slot from this one on that is wanted or empty.
    #[inline]
    fn probe(&self, mut place: Place, is_wanted: impl Fn(Slot) -> bool) -> Place {
        loop {
            let slot = self.checked(place);
            if slot.key == 0 || is_wanted(slot) {
                return place;
            }
            place = self.after(place);
        }
    }

    /// Moves later slots back into the gap, so that no search ends too soon.
    fn empty(&mut self, mut gap: Place) {
        let (mask, mut place) = (self.shards[gap.shard].slots.len() - 1, self.after(gap));
        while let slot @ Slot { key: 1.., .. } = self.checked(place) {
            let distance_from = |earlier: Place| place.slot.wrapping_sub(earlier.slot) & mask;
            if distance_from(self.home(slot.key)) >= distance_from(gap) {
                *self.slot_mut(gap) = slot.moved(place, gap);
                gap = place;
            }
            place = self.after(place);
        }
        *self.slot_mut(gap) = Slot::new(0, 0, gap);
        self.shards[gap.shard].len -= 1;
        self.len = self.len.map(|len| len - 1);
    }

    /// The first entry gives every shard its slots, so that a search never finds a shard without any.
    #[cold]
    fn grow(&mut self, shard: usize) {
        let (size, first) = (self.shards[shard].slots.len(), self.first_place(shard));
        if size == 0 {
            return (0..SHARDS).for_each(|shard| self.clear(shard, SLOTS_MIN));
        }
        let places = (0..size).map(|slot| Place { slot, ..first });
        let old = places.map(|place| (place, self.checked(place)));
        let old = Vec::from_iter(old.filter(|(_, slot)| slot.key != 0));
        self.clear(shard, 2 * size);
        for (from, slot) in old {
            let to = self.probe(self.home(slot.key), |_| false);
            *self.slot_mut(to) = slot.moved(from, to);
        }
    }

    fn clear(&mut self, shard: usize, size: usize) {
        self.shards[shard].slots = vec![Slot { key: 0, value: 0, check: 0 }; size];
        let first = self.first_place(shard);
        for (slot, empty) in self.shards[shard].slots.iter_mut().enumerate() {
            empty.check = Place { slot, ..first }.check();
        }
    }
}

/// Leaves out the slots, whose random seed would make the simulator's traces differ between runs.
impl fmt::Debug for CheckedTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} entries", self.len[0])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn key(number: u64) -> NonZeroU64 {
        number.try_into().unwrap()
    }

    impl CheckedTable {
        pub fn flip_value(&mut self, key: NonZeroU64) {
            let place = self.search(key, |_| true).unwrap();
            self.slot_mut(place).value ^= 4;
        }
    }

    #[test]
    fn it_has_the_sums_that_an_ordered_map_would() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut map) = (CheckedTable::default(), BTreeMap::new());
        for round in 0..200_000 {
            let key = key(rng.random_range(1..[5, 300, 9_000][round / 20_000 % 3]));
            let sum: &mut i64 = map.entry(key).or_default();
            assert_eq!(table.sum(key), *sum as u64);
            let change = if *sum > 0 && rng.random() { -*sum } else { rng.random_range(1..99) };
            *sum += change;
            table.add(key, change);
        }
        map.into_iter().filter(|&(_, sum)| sum > 0).for_each(|(key, sum)| table.add(key, -sum));
        assert!(table.is_empty() && !table.is_corrupt());
    }

    #[test]
    fn entries_that_share_a_key_are_told_apart() {
        let mut table = CheckedTable::default();
        (0..40).for_each(|value| table.insert(key(7), value));
        for value in (0..40).map(|round| round * 7 % 40) {
            assert_eq!(table.remove(key(7), |found| found == value), Some(value));
            assert_eq!(table.find(key(7), |found| found == value), None);
        }
        assert!(table.is_empty() && !table.is_corrupt());
    }

    #[test]
    fn a_sum_that_leaves_its_range_is_corrupt() {
        for changes in [&[-1][..], &[1, -2], &[i64::MAX, i64::MAX, 2]] {
            let mut table = CheckedTable::default();
            changes.iter().for_each(|&change| table.add(key(1), change));
            assert!(table.is_corrupt());
        }
    }

    #[test]
    fn a_sum_that_is_changed_or_lost_is_found_when_it_is_read() {
        type Corruption = fn(&mut CheckedTable, Place, u32);
        let corruptions: [Corruption; 7] = [
            |table, place, bit| table.slot_mut(place).key ^= 1 << bit,
            |table, place, bit| table.slot_mut(place).value ^= 1 << bit,
            |table, place, _| *table.slot_mut(place) = Slot { key: 0, value: 0, check: 0 },
            |table, place, _| *table.slot_mut(place) = table.slot(table.after(place)),
            |table, place, _| table.shards[place.shard].slots.extend_from_within(..),
            |table, _, _| table.hasher = RandomState::default(),
            |table, _, bit| table.len[bit as usize % 2] = 0,
        ];
        for (corrupt, bit) in corruptions.iter().flat_map(|it| (0..64).map(move |bit| (it, bit))) {
            let mut table = CheckedTable::default();
            (1..=40).for_each(|number| table.add(key(number), 5));
            let place = table.search(key(16), |_| true).unwrap();
            corrupt(&mut table, place, bit);
            assert!(table.sum(key(16)) == 5 || table.is_corrupt());
        }
    }
}
