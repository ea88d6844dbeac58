//! A map in two parts: [`SharedRows`], which a checkpoint shares instead of copying, and a [`RowIndex`], which
//! is derived from them and is not stored.
//!
//! Rows lie in small pages. Removing one only clears its bit, and adding one copies its page if a checkpoint
//! still has that. So neither taking a checkpoint nor the changes after it stall the partition.
//!
//! Invariant: whatever leaves the map is in the order of the keys. The places of the rows differ between
//! replicas, since one that has restarted has packed them anew.

use std::fmt;
use std::hash::Hash;

use model::MemberId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
// Changing a page behind the standard library's `Arc` takes an atomic operation, which waits for every earlier
// write. This one has no weak references, so it only reads the count.
use triomphe::Arc;

use crate::books::checked_table::CheckedTable;
use crate::cache::{prefetch, prefetch_address};

const PAGE_ROWS: usize = u32::BITS as usize;

#[derive(Clone)]
pub(crate) struct SharedRows<K, V> {
    pages: Vec<Page<(K, V)>>,
    len: usize,
}

#[derive(Clone)]
struct Page<T> {
    rows: Arc<Aligned<[T; PAGE_ROWS]>>,
    /// A bit for each row that is in use.
    used: u32,
}

#[derive(Clone)]
#[repr(align(64))]
struct Aligned<T>(T);

impl<K: Copy + Ord, V: Copy> SharedRows<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// It sorts all the keys, so no pass may call it.
    pub fn sorted(&self) -> impl Iterator<Item = (K, &V)> {
        let mut rows = Vec::from_iter(self.by_place().map(|(_, key, value)| (key, value)));
        rows.sort_unstable_by_key(|&(key, _)| key);
        rows.into_iter()
    }

    /// Each row with its place. Nothing that is stored or sent may depend on their order.
    pub fn by_place(&self) -> impl Iterator<Item = (usize, K, &V)> {
        let used = self.places().filter(|&place| self.is_used(place));
        used.map(|place| (place, self.at(place).0, &self.at(place).1))
    }

    fn places(&self) -> std::ops::Range<usize> {
        0..self.pages.len() * PAGE_ROWS
    }

    fn is_used(&self, place: usize) -> bool {
        self.pages[place / PAGE_ROWS].used >> (place % PAGE_ROWS) & 1 == 1
    }

    #[inline]
    fn at(&self, place: usize) -> &(K, V) {
        &self.pages[place / PAGE_ROWS].rows.0[place % PAGE_ROWS]
    }

    /// The place must be free, or be the first of a new page.
    #[inline]
    fn put(&mut self, place: usize, row: (K, V)) {
        if place == self.places().end {
            self.add_page(row);
        }
        let page = &mut self.pages[place / PAGE_ROWS];
        Arc::make_mut(&mut page.rows).0[place % PAGE_ROWS] = row;
        page.used |= 1 << (place % PAGE_ROWS);
        self.len += 1;
    }

    #[cold]
    fn add_page(&mut self, filler: (K, V)) {
        self.pages.push(Page { rows: Arc::new(Aligned([filler; PAGE_ROWS])), used: 0 });
    }

    #[cfg(test)]
    pub fn get_to_corrupt(&mut self, place: usize) -> &mut (K, V) {
        &mut Arc::make_mut(&mut self.pages[place / PAGE_ROWS].rows).0[place % PAGE_ROWS]
    }
}

impl<K, V> SharedRows<K, V> {
    /// Fetches the row, and the page's count of references, which whoever takes this place next will read.
    #[inline]
    pub fn prefetch(&self, place: usize) {
        if let Some(page) = self.pages.get(place / PAGE_ROWS) {
            prefetch(&page.rows.0[place % PAGE_ROWS]);
            prefetch_address(page.rows.heap_ptr().addr());
        }
    }
}

/// Finds and changes the rows from which it was made.
#[derive(Default)]
pub(crate) struct RowIndex {
    places: CheckedTable,
    /// The last is used first, since it is likely to be in the cache.
    free: Vec<u32>,
}

impl RowIndex {
    pub fn of<K: Copy + Hash + Ord, V: Copy>(rows: &SharedRows<K, V>) -> Self {
        let mut places = CheckedTable::default();
        rows.by_place()
            .for_each(|(place, key, _)| places.insert(places.key_for(&key), place as u64));
        let free = rows.places().rev().filter(|&place| !rows.is_used(place));
        Self { places, free: free.map(|place| place as u32).collect() }
    }

    pub fn is_corrupt(&self) -> bool {
        self.places.is_corrupt()
    }

    #[inline]
    pub fn get<'a, K: Copy + Hash + Ord, V: Copy>(
        &self,
        rows: &'a SharedRows<K, V>,
        key: K,
    ) -> Option<&'a V> {
        let is_wanted = |place| rows.at(place as usize).0 == key;
        let place = self.places.find(self.places.key_for(&key), is_wanted)?;
        Some(&rows.at(place as usize).1)
    }

    /// The key must be new. Returns the row's place.
    #[inline]
    pub fn insert<K: Copy + Hash + Ord, V: Copy>(
        &mut self,
        rows: &mut SharedRows<K, V>,
        key: K,
        value: V,
    ) -> usize {
        if self.free.is_empty() {
            let end = u32::try_from(rows.places().end).expect("the holds are bounded");
            self.free.extend((end..end + PAGE_ROWS as u32).rev());
        }
        let place = self.free.pop().expect("there is a free place") as usize;
        rows.put(place, (key, value));
        self.places.insert(self.places.key_for(&key), place as u64);
        place
    }

    /// Returns the row's place, and its value.
    #[inline]
    pub fn remove<'a, K: Copy + Hash + Ord, V: Copy>(
        &mut self,
        rows: &'a mut SharedRows<K, V>,
        key: K,
    ) -> Option<(usize, &'a V)> {
        let is_wanted = |place| rows.at(place as usize).0 == key;
        let place = self.places.remove(self.places.key_for(&key), is_wanted)? as usize;
        rows.pages[place / PAGE_ROWS].used &= !(1 << (place % PAGE_ROWS));
        rows.len -= 1;
        self.free.push(place as u32);
        Some((place, &rows.at(place).1))
    }

    #[inline]
    pub fn prefetch_slot(&self, key: &impl Hash) {
        self.places.prefetch(self.places.key_for(key));
    }

    /// Call it once the slots of several keys have been prefetched. Returns the row's probable place.
    #[inline]
    pub fn prefetch_row<K: Hash, V>(&self, rows: &SharedRows<K, V>, key: K) -> Option<usize> {
        let place = self.places.guess(self.places.key_for(&key))? as usize;
        rows.prefetch(place);
        Some(place)
    }

    /// The places that the next insertions will take, unless a removal frees another first.
    #[inline]
    pub fn next_places(&self) -> impl Iterator<Item = usize> {
        self.free.iter().rev().map(|&place| place as usize)
    }
}

impl fmt::Debug for RowIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.places.fmt(formatter)
    }
}

/// Whose row lies in each place, or last did. At two bytes a row, it is searched far faster than the rows.
#[derive(Default)]
pub(crate) struct RowOwners(Vec<[Option<MemberId>; PAGE_ROWS]>);

impl RowOwners {
    #[inline]
    pub fn set(&mut self, place: usize, owner: Option<MemberId>) {
        if self.0.len() <= place / PAGE_ROWS {
            self.0.resize(place / PAGE_ROWS + 1, [None; PAGE_ROWS]);
        }
        self.0.as_flattened_mut()[place] = owner;
    }

    #[inline]
    pub fn prefetch(&self, place: usize) {
        self.0.as_flattened().get(place).into_iter().for_each(prefetch);
    }

    /// The member's own rows. They share their pages with `rows`, so this visits and copies none of them.
    pub fn rows_of<K, V>(&self, member: MemberId, rows: &SharedRows<K, V>) -> SharedRows<K, V> {
        let own_part = |(owners, page): (&[_; PAGE_ROWS], &Page<_>)| {
            let bit = |(row, &owner)| u32::from(owner == Some(member)) << row;
            let used = page.used & owners.iter().enumerate().map(bit).fold(0, |all, it| all | it);
            (used != 0).then(|| Page { rows: page.rows.clone(), used })
        };
        let pages = Vec::from_iter(self.0.iter().zip(&rows.pages).filter_map(own_part));
        let len = pages.iter().map(|page| page.used.count_ones() as usize).sum();
        SharedRows { pages, len }
    }
}

/// The places differ between replicas, so it shows nothing.
impl fmt::Debug for RowOwners {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RowOwners")
    }
}

impl<K, V> Default for SharedRows<K, V> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

/// The keys must all differ.
impl<K: Copy + Ord, V: Copy> FromIterator<(K, V)> for SharedRows<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(all: I) -> Self {
        let mut rows = Self::default();
        all.into_iter().enumerate().for_each(|(place, row)| rows.put(place, row));
        rows
    }
}

impl<K: Copy + Ord + fmt::Debug, V: Copy + fmt::Debug> fmt::Debug for SharedRows<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.sorted()).finish()
    }
}

/// The bytes are those of an ordered map, which postcard encodes like a list of pairs.
impl<K: Copy + Ord + Serialize, V: Copy + Serialize> Serialize for SharedRows<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.sorted())
    }
}

impl<'de, K, V> Deserialize<'de> for SharedRows<K, V>
where
    K: Copy + Ord + Deserialize<'de>,
    V: Copy + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(K, V)>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_and_stores_what_an_ordered_map_would_and_later_changes_leave_a_copy_alone() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut rows, mut index) = (SharedRows::<u16, u32>::default(), RowIndex::default());
        let (mut map, mut copies) = (BTreeMap::new(), Vec::new());
        for round in 0..50_000 {
            let key = rng.random_range(0..if round % 10_000 < 7_000 { 900 } else { 40 });
            assert_eq!(index.get(&rows, key), map.get(&key));
            let removed = index.remove(&mut rows, key).map(|(_, &value)| value);
            assert_eq!(removed, map.remove(&key));
            if rng.random() {
                index.insert(&mut rows, key, round);
                map.insert(key, round);
            }
            assert_eq!(rows.len(), map.len());
            if round % 500 == 0 {
                copies.push((rows.clone(), postcard::to_stdvec(&map).unwrap()));
            }
            if round % 1_500 == 0 {
                rows = postcard::from_bytes(&copies.last().unwrap().1).unwrap();
            }
            if round % 750 == 0 {
                index = RowIndex::of(&rows);
            }
        }
        assert!(copies.iter().all(|(copy, bytes)| postcard::to_stdvec(copy).unwrap() == *bytes));
        assert!(!index.is_corrupt());
    }
}
