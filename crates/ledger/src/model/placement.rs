//! Which partition an account lives in, and which is an ID's home.
//!
//! Real numbers are often counters or multiples, and a member may choose IDs with ill intent, so the
//! hash is keyed with a secret of the cluster.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{AccountId, TransferId};

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct PartitionId(pub u16);

impl PartitionId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// Fixed when a cluster is created.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Placement {
    pub key: [u8; 16],
    pub partitions: NonZeroU16,
}

impl Placement {
    pub fn of_account(&self, account: AccountId) -> PartitionId {
        self.place(&account.get().to_le_bytes())
    }

    pub fn of_id(&self, id: TransferId) -> PartitionId {
        self.place(&id.0.to_le_bytes())
    }

    pub fn all(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions.get()).map(PartitionId)
    }

    /// Tells one key from another without giving it away.
    pub fn fingerprint(&self) -> u32 {
        self.hash(b"fingerprint") as u32
    }

    /// A tag that only the cluster can make. It tells nothing of where an account or an ID is placed.
    pub fn sign(&self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.hash(b"sign 0"), self.hash(b"sign 1")).hash(bytes)
    }

    pub(crate) fn hash(&self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.key).hash(bytes)
    }

    fn place(&self, bytes: &[u8]) -> PartitionId {
        PartitionId((self.hash(bytes) % u64::from(self.partitions.get())) as u16)
    }
}
