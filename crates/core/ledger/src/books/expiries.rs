//! Finds the hold that expires first.
//!
//! Nearly every hold is ended by its payee, so sorting them all would be wasted. This is a tournament tree over
//! the places of their rows: each node has the least key below it. Most changes stop at the lowest node.

use std::fmt;

use model::{Timestamp, TransferId};

use crate::books::work;
use crate::cache::prefetch;

/// When a hold expires, and its ID.
pub(crate) type HoldKey = (Timestamp, TransferId);

const FAN_OUT: usize = 8;

/// A [`HoldKey`] without its padding, in the same order.
type Key = [u64; 3];
const NONE: Key = [u64::MAX; 3];

#[derive(Default)]
pub(crate) struct Expiries {
    /// The first level has the key at each place, and the last has one group.
    levels: Vec<Vec<[Key; FAN_OUT]>>,
    first: Option<Key>,
}

impl Expiries {
    pub fn first(&self) -> Option<HoldKey> {
        let [time, high, low] = self.first?;
        Some((Timestamp(time), TransferId(u128::from(high) << 64 | u128::from(low))))
    }

    /// The place must be free.
    pub fn insert(&mut self, mut place: usize, (time, id): HoldKey) {
        while self.levels.first().is_none_or(|leaves| leaves.len() <= place / FAN_OUT) {
            self.add_leaves();
        }
        let key = [time.0, (id.0 >> 64) as u64, id.0 as u64];
        for level in &mut self.levels {
            work::count(1);
            let node = &mut level.as_flattened_mut()[place];
            if *node < key {
                return;
            }
            (*node, place) = (key, place / FAN_OUT);
        }
        self.first = Some(self.first.map_or(key, |first| first.min(key)));
    }

    pub fn remove(&mut self, mut place: usize) {
        let (gone, mut least) = (self.levels[0].as_flattened()[place], NONE);
        for height in 0..self.levels.len() {
            work::count(1);
            self.levels[height].as_flattened_mut()[place] = least;
            place /= FAN_OUT;
            if self.levels.get(height + 1).is_some_and(|above| above.as_flattened()[place] != gone)
            {
                return;
            }
            work::count(FAN_OUT);
            least = self.levels[height][place].into_iter().fold(NONE, Key::min);
        }
        self.first = Some(least).filter(|&key| key != NONE);
    }

    /// For a removal.
    #[inline]
    pub fn prefetch(&self, place: usize) {
        if let [leaves, above, ..] = &self.levels[..] {
            leaves.get(place / FAN_OUT).into_iter().for_each(prefetch);
            above.as_flattened().get(place / FAN_OUT).into_iter().for_each(prefetch);
        }
    }

    #[cold]
    fn add_leaves(&mut self) {
        let mut groups = self.levels.first().map_or(0, Vec::len) + 1;
        for height in 0.. {
            if height == self.levels.len() {
                let mut top = [NONE; FAN_OUT];
                top[0] = self.first.unwrap_or(NONE);
                self.levels.push(vec![top]);
            }
            self.levels[height].resize(groups, [NONE; FAN_OUT]);
            if groups == 1 {
                return;
            }
            groups = groups.div_ceil(FAN_OUT);
        }
    }
}

impl fmt::Debug for Expiries {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.first().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn its_first_key_is_that_of_an_ordered_set() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for len in [1, 8, 9, 64, 65, 700] {
            let (mut tree, mut set, mut keys) =
                (Expiries::default(), BTreeSet::new(), vec![None; len]);
            for round in 0..20_000_usize {
                let first = keys.iter().position(|key| key.is_some() && *key == tree.first());
                let place = first.filter(|_| round % 3 == 0);
                let place = place.unwrap_or_else(|| rng.random_range(0..len.min(1 + round / 9)));
                if let Some(key) = keys[place].take() {
                    tree.remove(place);
                    set.remove(&key);
                } else {
                    let id = rng.random_range(0..3_u128) << 64 | (round * 7_919 % 20_011) as u128;
                    let key =
                        *keys[place].insert((Timestamp(rng.random_range(0..4)), TransferId(id)));
                    tree.insert(place, key);
                    set.insert(key);
                }
                assert_eq!(tree.first().as_ref(), set.first());
            }
        }
    }
}
