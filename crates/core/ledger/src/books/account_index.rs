//! The hash index from an account's ID to its row's number.
//!
//! A lookup reads one cache line, or seldom two. Each slot keeps 32 bits of the hash, so the index
//! grows without reading a row. It is split into shards that grow at different times, because growing
//! all of it at once would stall the partition.
//!
//! Invariant: corruption never makes an account seem unknown without raising the alarm. A row proves
//! that the index was right to find it, but nothing else would show that a flipped bit has hidden one.
//! So each bucket has a check value, an account is unknown only if two searches say so, and every slot
//! that is written is searched for again.

use std::hash::BuildHasher;
use std::hint::{black_box, select_unpredictable};

use foldhash::quality::RandomState;
use model::AccountId;

use crate::books::account_table::Alarm;
use crate::cache::prefetch;

const SHARDS: usize = 256;
const BUCKET_SLOTS: usize = 7;
/// A shard grows before it has more accounts than this for each bucket.
const BUCKET_MEAN_MAX: usize = 5;

pub(super) struct AccountIndex {
    shards: Vec<Shard>,
    hasher: RandomState,
}

/// An account lies in the first bucket with room, from the one that its tag names.
#[derive(Default)]
struct Shard {
    buckets: Vec<Bucket>,
    len: usize,
    /// A hash of the shard's number and size. A check value that includes it also covers the hasher's
    /// seed, and all else that leads a search to its bucket.
    salt: u64,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket {
    /// They are filled in order. Each is 0, or holds a tag in its upper half and a row's number plus one.
    slots: [u64; BUCKET_SLOTS],
    /// The sum of the slots, the shard's salt and the bucket's place.
    check: u64,
}

/// Where an account belongs.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    shard: usize,
    tag: u32,
}

impl AccountIndex {
    pub fn with_capacity(accounts: usize) -> Self {
        let mut shards = Vec::new();
        shards.resize_with(SHARDS, Shard::default);
        let mut index = Self { shards, hasher: RandomState::default() };
        for shard in (0..SHARDS).filter(|_| accounts >= SHARDS) {
            index.shards[shard] = index.empty_shard(shard, accounts / SHARDS);
        }
        index
    }

    /// Returns the first of the account's possible rows that `is_wanted` accepts.
    pub fn find(
        &self,
        id: AccountId,
        is_wanted: impl Fn(u32) -> bool,
        alarm: &Alarm,
    ) -> Option<u32> {
        self.search(self.place_of(id), &is_wanted, alarm).or_else(|| {
            let hidden = self.search(self.place_of(black_box(id)), &is_wanted, alarm);
            alarm.raise_unless(hidden.is_none());
            hidden
        })
    }

    /// Whether a search for one of two different accounts may rightly meet the row of the other.
    pub fn collides(&self, one: AccountId, other: AccountId) -> bool {
        one != other && self.place_of(one) == self.place_of(other)
    }

    /// Brings the account's first bucket into the CPU's cache.
    #[inline]
    pub fn prefetch(&self, id: AccountId) {
        self.first_bucket(self.place_of(id)).into_iter().for_each(prefetch);
    }

    /// The row that the account probably has. Nothing is checked.
    #[inline]
    pub fn guess(&self, id: AccountId) -> Option<u32> {
        let place = self.place_of(id);
        let keep = |found, &slot| select_unpredictable(tag_of(slot) == place.tag, slot, found);
        let slot = self.first_bucket(place)?.slots.iter().fold(0, keep);
        (slot != 0).then(|| row_of(slot))
    }

    /// The account must not be in the index already.
    pub fn insert(&mut self, id: AccountId, row: u32, alarm: &Alarm) {
        let Place { shard, tag } = self.place_of(id);
        if self.shards[shard].len >= self.shards[shard].buckets.len() * BUCKET_MEAN_MAX {
            self.grow(shard, alarm);
        }
        self.shards[shard].insert(u64::from(tag) << 32 | u64::from(row + 1));
        let found = self.search(self.place_of(black_box(id)), |it| it == row, alarm);
        alarm.raise_unless(found.is_some());
    }

    fn search(&self, place: Place, is_wanted: impl Fn(u32) -> bool, alarm: &Alarm) -> Option<u32> {
        let shard = &self.shards[place.shard];
        if shard.len == 0 && shard.buckets.is_empty() {
            return None;
        }
        alarm.raise_unless(self.is_salted(place.shard)).then_some(())?;
        shard.search(place.tag, is_wanted, alarm)
    }

    fn grow(&mut self, number: usize, alarm: &Alarm) {
        let old = &self.shards[number];
        let mut new = self.empty_shard(number, old.len);
        old.slots(alarm).for_each(|slot| new.insert(slot));
        let has = |slot: u64| new.search(tag_of(slot), |row| row == row_of(slot), alarm).is_some();
        alarm.raise_unless(old.len == 0 || self.is_salted(number) && old.slots(alarm).all(has));
        self.shards[number] = new;
    }

    /// A shard with room for more than `accounts`. Each shard has sizes of its own, so that they are
    /// not all full at the same moment.
    fn empty_shard(&self, number: usize, accounts: usize) -> Shard {
        let mut sizes = (0..).map(|doublings| ((SHARDS + number) << doublings) / SHARDS);
        let size = sizes.find(|size| size * BUCKET_MEAN_MAX > accounts).expect("sizes have no end");
        let salt = self.salt(number, size);
        let empty = |place| Bucket { slots: [0; _], check: salt.wrapping_add(place) };
        Shard { buckets: (0..size as u64).map(empty).collect(), len: 0, salt }
    }

    fn salt(&self, shard: usize, size: usize) -> u64 {
        self.hasher.hash_one((size * SHARDS + shard) as u64)
    }

    fn is_salted(&self, number: usize) -> bool {
        let shard = &self.shards[number];
        shard.salt == self.salt(number, shard.buckets.len())
    }

    fn place_of(&self, id: AccountId) -> Place {
        let hash = self.hasher.hash_one(id.get());
        Place { shard: hash as usize % SHARDS, tag: tag_of(hash) }
    }

    fn first_bucket(&self, Place { shard, tag }: Place) -> Option<&Bucket> {
        let shard = &self.shards[shard];
        shard.buckets.get(shard.home(tag))
    }
}

impl Shard {
    /// Buckets are in the order of their tags, so growing reads and writes memory in order.
    fn home(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> 32) as usize
    }

    fn after(&self, place: usize) -> usize {
        if place + 1 == self.buckets.len() { 0 } else { place + 1 }
    }

    /// It ends, because a shard is never full.
    fn search(&self, tag: u32, is_wanted: impl Fn(u32) -> bool, alarm: &Alarm) -> Option<u32> {
        let mut place = self.home(tag);
        loop {
            let bucket = self.checked(place, alarm)?;
            let found = bucket.rows_with(tag).find(|&row| is_wanted(row));
            if found.is_some() || !bucket.is_full() {
                return found;
            }
            place = self.after(place);
        }
    }

    fn insert(&mut self, slot: u64) {
        let mut place = self.home(tag_of(slot));
        while self.buckets[place].is_full() {
            place = self.after(place);
        }
        let Bucket { slots, check } = &mut self.buckets[place];
        slots[slots.iter().filter(|&&it| it != 0).count()] = slot;
        *check = check.wrapping_add(slot);
        self.len += 1;
    }

    fn slots(&self, alarm: &Alarm) -> impl Iterator<Item = u64> {
        let buckets = (0..self.buckets.len()).filter_map(|place| self.checked(place, alarm));
        buckets.flat_map(|bucket| bucket.slots).filter(|&slot| slot != 0)
    }

    fn checked(&self, place: usize, alarm: &Alarm) -> Option<&Bucket> {
        let bucket = &self.buckets[place];
        let empty = self.salt.wrapping_add(place as u64);
        let sum = bucket.slots.into_iter().fold(empty, u64::wrapping_add);
        alarm.raise_unless(bucket.check == sum).then_some(bucket)
    }
}

impl Bucket {
    fn is_full(&self) -> bool {
        self.slots[BUCKET_SLOTS - 1] != 0
    }

    /// It compares all the slots first, because a branch for each would be mispredicted.
    fn rows_with(&self, tag: u32) -> impl Iterator<Item = u32> {
        let is_match = |slot: u64| u32::from((tag_of(slot) == tag) & (slot != 0));
        let mut matches = self.slots.iter().rev().fold(0, |bits, &slot| bits << 1 | is_match(slot));
        std::iter::from_fn(move || {
            let slot = self.slots.get(matches.trailing_zeros() as usize)?;
            matches &= matches - 1;
            Some(row_of(*slot))
        })
    }
}

fn tag_of(word: u64) -> u32 {
    (word >> 32) as u32
}

fn row_of(slot: u64) -> u32 {
    (slot as u32).wrapping_sub(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(row: u32) -> AccountId {
        (u64::from(row) + 1).try_into().unwrap()
    }

    fn index_of(rows: u32) -> AccountIndex {
        let (mut index, alarm) = (AccountIndex::with_capacity(0), Alarm::default());
        (0..rows).for_each(|row| index.insert(id(row), row, &alarm));
        assert!(!alarm.is_raised());
        index
    }

    /// Whether the row is found, or else the alarm is raised.
    fn is_not_hidden(index: &AccountIndex, row: u32) -> bool {
        let alarm = Alarm::default();
        index.find(id(row), |it| it == row, &alarm) == Some(row) || alarm.is_raised()
    }

    fn word(bucket: &mut Bucket, number: usize) -> &mut u64 {
        bucket.slots.get_mut(number).unwrap_or(&mut bucket.check)
    }

    #[test]
    fn exactly_the_inserted_accounts_are_found_however_often_the_index_has_grown() {
        let (index, alarm) = (index_of(100_000), Alarm::default());
        for row in 0..200_000 {
            let found = index.find(id(row), |it| it == row, &alarm);
            assert_eq!(found, (row < 100_000).then_some(row));
        }
        assert!(!alarm.is_raised());
    }

    #[test]
    fn no_flipped_bit_in_a_bucket_hides_an_account_unnoticed() {
        let mut index = index_of(5_000);
        let rows: Vec<_> = (0..5_000).filter(|&row| index.place_of(id(row)).shard == 0).collect();
        for place in 0..index.shards[0].buckets.len() {
            for bit in 0..512 {
                *word(&mut index.shards[0].buckets[place], bit / 64) ^= 1 << (bit % 64);
                assert!(rows.iter().all(|&row| is_not_hidden(&index, row)));
                *word(&mut index.shards[0].buckets[place], bit / 64) ^= 1 << (bit % 64);
            }
        }
    }

    #[test]
    fn an_account_that_the_index_has_lost_is_not_taken_for_unknown() {
        let harms: [fn(&mut AccountIndex, usize); 5] = [
            |index, shard| index.shards[shard].buckets.fill(Bucket { slots: [0; _], check: 0 }),
            |index, shard| index.shards[shard].buckets.rotate_left(1),
            |index, shard| index.shards[shard].buckets.truncate(1),
            |index, shard| index.shards[shard].buckets.clear(),
            |index, _| index.hasher = RandomState::default(),
        ];
        for harm in harms {
            let mut index = index_of(20_000);
            (0..SHARDS).for_each(|shard| harm(&mut index, shard));
            assert!((0..20_000).all(|row| is_not_hidden(&index, row)));
        }
    }

    #[test]
    fn growing_does_not_make_a_corrupt_bucket_seem_intact() {
        let (mut index, alarm) = (index_of(20_000), Alarm::default());
        index.shards[0].buckets[0].slots[0] ^= 1 << 63;
        index.grow(0, &alarm);
        assert!(alarm.is_raised());
    }

    #[test]
    fn only_a_few_shards_grow_at_a_time() {
        let (mut index, alarm) = (index_of(100_000), Alarm::default());
        let sizes = |it: &AccountIndex| it.shards.iter().map(|it| it.buckets.len()).collect();
        for first in (100_000..200_000).step_by(2_000) {
            let before: Vec<_> = sizes(&index);
            (first..first + 2_000).for_each(|row| index.insert(id(row), row, &alarm));
            let grown = before.iter().zip(sizes(&index)).filter(|it| *it.0 != it.1).count();
            assert!(grown < SHARDS / 8, "{grown} shards grew within 2% of the accounts");
        }
    }
}
