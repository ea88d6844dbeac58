//! A message's body as replicas hold it. Replicas on one node share it, so passing it costs no copy,
//! and an empty one costs nothing.
//!
//! Invariant: a body's checksum is computed as it is sent, and again after each pass that has used it and
//! before it leaves the node. A bit that flips meanwhile therefore reaches no client and no other node.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use model::{PartitionId, Rules};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Step;
use crate::epoch::Phase;
use crate::messages::lists::ByPartition;
use crate::messages::{Body, Part};

#[derive(Clone)]
pub(crate) enum SharedBody {
    Empty(Phase),
    /// The bodies that were sent together, and this one's place among them. They share one allocation, because
    /// each of many small ones would miss the cache when it is made, and again when it is freed.
    Full(Arc<[SummedBody]>, u16),
}

/// A body with its checksum, or with 0 until that has been computed.
type SummedBody = (Body, AtomicU64);

/// Indexed by the phase.
static EMPTY: [Body; 3] =
    [Body::empty(Phase::Requests), Body::empty(Phase::Votes), Body::empty(Phase::Verdicts)];

impl SharedBody {
    /// Shares all that one partition sends in one step, which is at most one body for each partition.
    pub fn of_all<T: Part>(parts: Vec<T>) -> impl Iterator<Item = Self> {
        let are_full: ByPartition<bool> = parts.iter().map(|it| !it.is_empty()).collect();
        let mut full = parts.into_iter().zip(&are_full).filter(|it| *it.1);
        let next = |_| (full.next().expect("they have been counted").0.into_body(), 0.into());
        // The standard library builds these in their place, because it can trust the length of a range.
        let count = are_full.iter().filter(|&&it| it).count();
        let all: Option<Arc<[_]>> = (count > 0).then(|| (0..count).map(next).collect());
        let mut places = 0..;
        are_full.into_iter().map(move |is_full| match &all {
            Some(all) if is_full => Self::Full(all.clone(), places.next().expect("it has no end")),
            _ => Self::Empty(T::PHASE),
        })
    }

    /// About where its count of references lies. It serves only for prefetching.
    #[inline]
    pub fn address_of_count(&self) -> Option<usize> {
        let Self::Full(all, _) = self else { return None };
        Some(all.as_ptr().addr().wrapping_sub(2 * size_of::<usize>()))
    }

    #[inline]
    fn summed(&self) -> Option<&SummedBody> {
        let Self::Full(all, place) = self else { return None };
        Some(&all[usize::from(*place)])
    }

    /// See [`Body::checksum`]. It is 0 for an empty body. A body has one place in the exchange, so
    /// every caller must name the same.
    pub fn checksum(&self, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        let Some((body, known)) = self.summed() else { return 0 };
        if known.load(Ordering::Relaxed) == 0 {
            known.store(body.checksum(from, to, step), Ordering::Relaxed);
        }
        known.load(Ordering::Relaxed)
    }

    /// What an epoch's digest covers of it, under the rules by which that epoch is executed.
    pub fn checksum_by(&self, rules: Rules, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        match self {
            Self::Full(..) if rules < Rules::V9 => self.checksum_before_rules_9(from, to, step),
            _ => self.checksum(from, to, step),
        }
    }

    /// Whether the body still has that checksum. One that has had none gets it now.
    pub fn is_intact(&self, from: PartitionId, to: PartitionId, step: Step) -> bool {
        let Some((body, known)) = self.summed() else { return true };
        let checksum = body.checksum(from, to, step);
        // An exchange is slow even if it fails.
        known.load(Ordering::Relaxed) == checksum
            || known.compare_exchange(0, checksum, Ordering::Relaxed, Ordering::Relaxed).is_ok()
    }

    /// What a bit that flips in memory would leave: another body, with this one's checksum.
    #[cfg(test)]
    pub fn corrupted(&self, change: impl FnOnce(&mut Body)) -> Self {
        let shared = self.summed().expect("an empty body has no bits");
        let mut body = shared.0.clone();
        change(&mut body);
        Self::Full(Arc::new([(body, shared.1.load(Ordering::Relaxed).into())]), 0)
    }
}

impl From<Body> for SharedBody {
    #[inline]
    fn from(body: Body) -> Self {
        if body.is_empty() {
            Self::Empty(body.phase())
        } else {
            Self::Full(Arc::new([(body, AtomicU64::new(0))]), 0)
        }
    }
}

impl Deref for SharedBody {
    type Target = Body;

    fn deref(&self) -> &Body {
        match self {
            Self::Empty(phase) => &EMPTY[*phase as usize],
            Self::Full(all, place) => &all[usize::from(*place)].0,
        }
    }
}

impl fmt::Debug for SharedBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl PartialEq for SharedBody {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for SharedBody {}

impl Serialize for SharedBody {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SharedBody {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Body::deserialize(deserializer).map(Self::from)
    }
}
