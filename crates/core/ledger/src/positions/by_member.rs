//! A map with an entry for each member, for the sums and the feeds that every posting changes.

use std::fmt;
use std::ops::Deref;

use model::MemberId;
use serde::{Deserialize, Serialize};

use crate::Map;
use crate::cache::prefetch;

/// More members than this share their hints, and are found more slowly.
const HINTS: usize = 512;

#[derive(Clone, Default, Deserialize, Eq, Serialize)]
#[serde(transparent)]
pub(crate) struct ByMember<T> {
    map: Map<MemberId, T>,
    /// Where each member was last found. That saves the hashing and two cache misses.
    #[serde(skip)]
    hints: Vec<u16>,
}

impl<T: Default> ByMember<T> {
    /// The member's entry, which is added if there is none.
    #[inline]
    pub fn of(&mut self, member: MemberId) -> &mut T {
        let place = self.hinted_place(member).unwrap_or_else(|| self.find(member));
        &mut self.map[place]
    }

    #[cold]
    fn find(&mut self, member: MemberId) -> usize {
        let entry = self.map.entry(member);
        let place = entry.index();
        entry.or_default();
        self.hints.resize(HINTS, 0);
        self.hints[usize::from(member.get()) % HINTS] = place as u16;
        place
    }
}

impl<T> ByMember<T> {
    #[inline]
    pub fn get(&self, member: &MemberId) -> Option<&T> {
        self.hinted_place(*member).map(|place| &self.map[place]).or_else(|| self.map.get(member))
    }

    /// The entry that is probably the member's, with its key. It reads neither, so it serves for prefetching.
    #[inline]
    pub fn guess(&self, member: MemberId) -> Option<(&MemberId, &T)> {
        self.map.get_index(self.hint(member)?)
    }

    #[inline]
    pub fn prefetch(&self, member: MemberId) {
        if let Some((key, entry)) = self.guess(member) {
            prefetch(key);
            prefetch(entry);
        }
    }

    #[inline]
    fn hinted_place(&self, member: MemberId) -> Option<usize> {
        self.hint(member).filter(|&it| self.map.get_index(it).is_some_and(|it| *it.0 == member))
    }

    #[inline]
    fn hint(&self, member: MemberId) -> Option<usize> {
        self.hints.get(usize::from(member.get()) % HINTS).map(|&it| usize::from(it))
    }
}

impl<T> Deref for ByMember<T> {
    type Target = Map<MemberId, T>;

    fn deref(&self) -> &Self::Target {
        &self.map
    }
}

impl<T: PartialEq> PartialEq for ByMember<T> {
    fn eq(&self, other: &Self) -> bool {
        self.map == other.map
    }
}

impl<T: fmt::Debug> fmt::Debug for ByMember<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.map.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_share_a_hint_keep_their_own_entries_and_the_encoding_of_a_plain_map() {
        let (mut hinted, mut plain) = (ByMember::<u64>::default(), Map::<_, u64>::default());
        for round in 0..1_000 {
            let member = (round % 3 * HINTS as u64 + round % 7 + 1).try_into().unwrap();
            *hinted.of(member) += round;
            *plain.entry(member).or_default() += round;
        }
        assert_eq!(postcard::to_stdvec(&hinted), postcard::to_stdvec(&plain));
    }
}
