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
use crate::messages::Body;

#[derive(Clone)]
pub(crate) enum SharedBody {
    Empty(Phase),
    /// With its checksum, or 0 until that has been computed.
    Full(Arc<(Body, AtomicU64)>),
}

/// Indexed by the phase.
static EMPTY: [Body; 3] =
    [Body::empty(Phase::Requests), Body::empty(Phase::Votes), Body::empty(Phase::Verdicts)];

impl SharedBody {
    /// See [`Body::checksum`]. It is 0 for an empty body. A body has one place in the exchange, so
    /// every caller must name the same.
    pub fn checksum(&self, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        let Self::Full(shared) = self else { return 0 };
        let (body, known) = &**shared;
        if known.load(Ordering::Relaxed) == 0 {
            known.store(body.checksum(from, to, step), Ordering::Relaxed);
        }
        known.load(Ordering::Relaxed)
    }

    /// What an epoch's digest covers of it, under the rules by which that epoch is executed.
    pub fn checksum_by(&self, rules: Rules, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        match self {
            Self::Full(_) if rules < Rules::V9 => self.checksum_before_rules_9(from, to, step),
            _ => self.checksum(from, to, step),
        }
    }

    /// Whether the body still has that checksum. One that has had none gets it now.
    pub fn is_intact(&self, from: PartitionId, to: PartitionId, step: Step) -> bool {
        let Self::Full(shared) = self else { return true };
        let (body, known) = &**shared;
        let checksum = body.checksum(from, to, step);
        // An exchange is slow even if it fails.
        known.load(Ordering::Relaxed) == checksum
            || known.compare_exchange(0, checksum, Ordering::Relaxed, Ordering::Relaxed).is_ok()
    }

    /// What a bit that flips in memory would leave: another body, with this one's checksum.
    #[cfg(test)]
    pub fn corrupted(&self, change: impl FnOnce(&mut Body)) -> Self {
        let Self::Full(shared) = self else { panic!("an empty body has no bits") };
        let mut body = shared.0.clone();
        change(&mut body);
        Self::Full(Arc::new((body, shared.1.load(Ordering::Relaxed).into())))
    }
}

impl From<Body> for SharedBody {
    #[inline]
    fn from(body: Body) -> Self {
        if body.is_empty() {
            Self::Empty(body.phase())
        } else {
            Self::Full(Arc::new((body, AtomicU64::new(0))))
        }
    }
}

impl Deref for SharedBody {
    type Target = Body;

    fn deref(&self) -> &Body {
        match self {
            Self::Empty(phase) => &EMPTY[*phase as usize],
            Self::Full(shared) => &shared.0,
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
