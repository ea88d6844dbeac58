//! Sharding: which partition holds an account, and which one deduplicates a transfer ID.
//!
//! The hash is keyed with a secret of the cluster. Otherwise regular account numbers, or IDs that a
//! hostile member has chosen, could all fall into one partition.

use std::hash::Hasher;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{AccountId, Record, TransferId, append_encoded};

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct PartitionId(pub u16);

impl PartitionId {
    /// The admin partition, which keeps the audit log and directs the others.
    pub const ADMIN: Self = Self(0);

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The hash key and the number of partitions. Both are fixed when a cluster is created.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Placement {
    pub key: [u8; 16],
    pub partitions: NonZeroU16,
}

impl Placement {
    #[inline]
    pub fn of_account(&self, account: AccountId) -> PartitionId {
        self.place([account.get()])
    }

    #[inline]
    pub fn of_id(&self, id: TransferId) -> PartitionId {
        self.place([id.0 as u64, (id.0 >> 64) as u64])
    }

    pub fn all(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions.get()).map(PartitionId)
    }

    /// A short value that tells one key from another without revealing it.
    pub fn fingerprint(&self) -> u32 {
        self.hash(b"fingerprint") as u32
    }

    /// A message authentication code that only the cluster can compute. It uses a derived key, so
    /// it reveals nothing about where an account or an ID is placed.
    pub fn sign(&self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.hash(b"sign 0"), self.hash(b"sign 1")).hash(bytes)
    }

    /// Another derived key, for what the data nodes leave with the witness.
    pub fn sites_key(&self) -> [u8; 16] {
        (u128::from(self.hash(b"sites 0")) << 64 | u128::from(self.hash(b"sites 1"))).to_le_bytes()
    }

    pub fn hash(&self, bytes: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.key).hash(bytes)
    }

    pub fn hash_encoded(&self, value: &impl Serialize) -> u64 {
        let mut bytes = Vec::with_capacity(Record::LEN_MAX);
        append_encoded(value, &mut bytes);
        self.hash(&bytes)
    }

    /// It hashes the words' bytes, the lowest first.
    #[inline]
    fn place<const N: usize>(&self, words: [u64; N]) -> PartitionId {
        let mut hasher = SipHasher13::new_with_key(&self.key);
        words.into_iter().for_each(|word| hasher.write_u64(word.to_le()));
        PartitionId((hasher.finish() % u64::from(self.partitions.get())) as u16)
    }
}
