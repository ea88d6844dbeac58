//! Splits tens of millions of records into shards by a key, so that each shard fits in the cache.
//!
//! A single table of 30 million accounts would miss the cache at every lookup, and a single list
//! would be copied whole each time it grew. A shard can also be freed as soon as it has been used.

const SHARD_BITS: u32 = 8;

#[derive(Debug)]
pub(super) struct Shards<T>(Vec<T>);

impl<T: Default> Default for Shards<T> {
    fn default() -> Self {
        Self(std::iter::repeat_with(T::default).take(1 << SHARD_BITS).collect())
    }
}

impl<T> Shards<T> {
    /// Returns the shard for a key. A key maps to the same shard in every `Shards` and in every
    /// run.
    pub fn of(&mut self, key: impl Into<u128>) -> &mut T {
        let key = key.into();
        let mixed = (key as u64 ^ (key >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &mut self.0[(mixed >> (64 - SHARD_BITS)) as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }
}

impl<T> IntoIterator for Shards<T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}
