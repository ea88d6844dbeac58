//! The map in which `skip_links` keeps a stretch's runs. Every posting of a busy account looks here, and a
//! library's map would make it wait for three cache misses in a row. Those of this one can be prefetched.

use std::fmt;
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use model::AccountId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cache::prefetch;

const PLACE_BITS: u32 = 24;
const PLACE_MASK: u32 = (1 << PLACE_BITS) - 1;

#[derive(Clone)]
pub(super) struct RunsByAccount<T> {
    /// In the order in which they were added. Only this is stored, and postcard encodes it like a map.
    list: Vec<(AccountId, T)>,
    /// A hash index with linear probing. Its length is a power of two, and it is at most half full. A slot
    /// is 0, or holds some bits of the hash above a place plus one.
    slots: Vec<u32>,
    hasher: RandomState,
}

impl<T> RunsByAccount<T> {
    pub fn clear(&mut self) {
        self.list.clear();
        self.slots.fill(0);
    }

    pub fn get(&self, account: AccountId) -> Option<&T> {
        self.search(account).ok().map(|place| &self.list[place].1)
    }

    #[inline]
    pub fn get_or_insert(&mut self, account: AccountId, new: impl FnOnce() -> T) -> &mut T {
        let place = self.search(account).unwrap_or_else(|free| {
            self.list.push((account, new()));
            self.note(self.list.len() - 1, free);
            self.grow_if_due();
            self.list.len() - 1
        });
        &mut self.list[place].1
    }

    pub fn prefetch_slot(&self, account: AccountId) {
        prefetch(&self.slots[self.home(account).0]);
    }

    /// Call it once the slots of several accounts have been prefetched.
    pub fn prefetch_run(&self, account: AccountId) {
        let (number, tag) = self.home(account);
        let slot = self.slots[number] ^ tag;
        let place = if slot <= PLACE_MASK { slot.saturating_sub(1) } else { 0 };
        self.list.get(place as usize).into_iter().for_each(prefetch);
    }

    /// The account's first slot, and the bits of its hash that a slot keeps.
    fn home(&self, account: AccountId) -> (usize, u32) {
        let hash = self.hasher.hash_one(account);
        (hash as usize & (self.slots.len() - 1), (hash >> 32) as u32 & !PLACE_MASK)
    }

    /// The account's place in the list, or else the slot that it would get.
    #[inline]
    fn search(&self, account: AccountId) -> Result<usize, usize> {
        let (mut number, tag) = self.home(account);
        while let Some(place) = ((self.slots[number] & PLACE_MASK) as usize).checked_sub(1) {
            if self.slots[number] & !PLACE_MASK == tag && self.list[place].0 == account {
                return Ok(place);
            }
            number = (number + 1) & (self.slots.len() - 1);
        }
        Err(number)
    }

    fn note(&mut self, place: usize, free: usize) {
        assert!(place < PLACE_MASK as usize, "a stretch has far fewer postings");
        self.slots[free] = self.home(self.list[place].0).1 | (place as u32 + 1);
    }

    fn grow_if_due(&mut self) {
        if 2 * self.list.len() > self.slots.len() {
            self.slots = vec![0; (2 * self.list.len()).next_power_of_two()];
            for place in 0..self.list.len() {
                if let Err(free) = self.search(self.list[place].0) {
                    self.note(place, free);
                }
            }
        }
    }
}

impl<T> Default for RunsByAccount<T> {
    fn default() -> Self {
        Self { list: Vec::new(), slots: vec![0], hasher: RandomState::default() }
    }
}

impl<T: Serialize> Serialize for RunsByAccount<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.list.serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for RunsByAccount<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut runs = Self { list: Vec::deserialize(deserializer)?, ..Self::default() };
        runs.grow_if_due();
        Ok(runs)
    }
}

/// Leaves out the index, whose random seed would make the simulator's traces differ between runs.
impl<T: fmt::Debug> fmt::Debug for RunsByAccount<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_and_stores_what_an_ordered_map_would() {
        let (mut runs, mut map) = (RunsByAccount::default(), crate::Map::default());
        for round in 0..30_000_u64 {
            let account: AccountId = (round * round % 4_999 + 1).try_into().unwrap();
            assert_eq!(runs.get(account), map.get(&account));
            runs.prefetch_run(account);
            *runs.get_or_insert(account, || round) += 1;
            *map.entry(account).or_insert(round) += 1;
            if round % 7_000 == 0 {
                runs.clear();
                map.clear();
            }
            if round % 1_000 == 0 {
                let stored = postcard::to_stdvec(&map).unwrap();
                assert_eq!(postcard::to_stdvec(&runs).unwrap(), stored);
                runs = postcard::from_bytes(&stored).unwrap();
            }
        }
    }
}
