//! Lists that are usually too short to be worth an allocation.
//!
//! The allocator hands out memory that was freed some epochs ago, so nearly every allocation misses the cache. An epoch
//! has 108 messages, and without these types each would take several.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{Array, SmallVec};

/// One item for each partition. Those of a usual ledger fit on the stack.
pub(crate) type ByPartition<T> = SmallVec<[T; 6]>;

/// A list in a message, which lies in the message itself as long as it fits in `A`. It is encoded as a `Vec` is.
pub(crate) struct ShortList<A: Array>(SmallVec<A>);

impl<A: Array> ShortList<A> {
    #[inline]
    pub fn with_capacity(len: usize) -> Self {
        Self(SmallVec::with_capacity(len))
    }
}

impl<A: Array> Default for ShortList<A> {
    #[inline]
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<A: Array> From<Vec<A::Item>> for ShortList<A> {
    fn from(items: Vec<A::Item>) -> Self {
        Self(items.into())
    }
}

impl<A: Array> Deref for ShortList<A> {
    type Target = SmallVec<A>;

    #[inline]
    fn deref(&self) -> &SmallVec<A> {
        &self.0
    }
}

impl<A: Array> DerefMut for ShortList<A> {
    #[inline]
    fn deref_mut(&mut self) -> &mut SmallVec<A> {
        &mut self.0
    }
}

impl<A: Array<Item: Clone>> Clone for ShortList<A> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<A: Array<Item: PartialEq>> PartialEq for ShortList<A> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<A: Array<Item: Eq>> Eq for ShortList<A> {}

impl<A: Array<Item: fmt::Debug>> fmt::Debug for ShortList<A> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<A: Array<Item: Serialize>> Serialize for ShortList<A> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.as_slice().serialize(serializer)
    }
}

impl<'de, A: Array<Item: Deserialize<'de>>> Deserialize<'de> for ShortList<A> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}
