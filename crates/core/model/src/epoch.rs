//! The numbering of epochs, and the digest that follows each.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A number on each log entry. The entries of all logs with the same number are executed together.
/// The first epoch is 1, so an empty ledger has finished epoch 0.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// How many epochs this one lies after `earlier`, or 0.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A running checksum of everything that a partition has archived, sent and received. Two replicas
/// that have the same one after an epoch have executed all epochs up to it alike.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ExecutionDigest(#[serde(with = "postcard::fixint::le")] pub u64);
