//! Receipts, which log the messages that a partition consumed in an epoch, and a checksum of what it
//! did with them.
//!
//! A leader logs an epoch's receipt in a later entry, so no client waits for it. It has two uses:
//!
//! - **A partition's state follows from its own log.** A replica that restarts or catches up takes
//!   the messages from the receipts, and needs no other partition.
//! - **A wrong result is caught.** A replica that computes another receipt than the committed one
//!   has diverged, and must stop.
//!
//! An epoch is *stable* once every partition has committed its receipt for it, and the receipts
//! agree with each other. The admin partition works that out, and tells the others with its votes.
//!
//! Invariant: a replica keeps the messages that it sent in an epoch until that epoch is stable, and
//! only a stable epoch reaches a checkpoint. Otherwise a power loss could leave one partition
//! waiting for ever for votes that no replica of another can compute any more.
//!
//! Invariant: a leader reads each receipt back, and compares it with its [`Seal`], before logging it.
//! Nothing else reads the messages until a replay, when a wrong bit would halt every replica for good.

use std::collections::VecDeque;

use model::encoding::Checksum;
use model::{ExecutionDigest, PartitionId, Placement, Timestamp};
use serde::{Deserialize, Serialize};

use crate::messages::consumed::Consumed;
use crate::messages::shared::SharedBody;
use crate::messages::{Requests, Times};
use crate::{Divergence, Epoch, Step};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Receipt {
    pub epoch: Epoch,
    pub(crate) checksums: EpochChecksums,
    /// The packed [`Consumed`]. A replica that has already executed the epoch never decodes it.
    #[serde(with = "serde_bytes")]
    pub(crate) messages: Vec<u8>,
}

impl Receipt {
    /// The receipts of an epoch agree if the wrapping sum of this over all partitions is zero.
    pub fn traffic(&self) -> u64 {
        self.checksums.traffic
    }

    /// The partition's digest after this epoch.
    pub fn digest(&self) -> ExecutionDigest {
        self.checksums.digest
    }

    /// The latest time in any partition's entry of this epoch. No settlement time of this epoch or of a
    /// later one is earlier.
    pub fn time(&self) -> Timestamp {
        Consumed::times_in(&self.messages).unwrap_or_default().greatest
    }

    pub fn len_in_bytes(&self) -> usize {
        size_of::<Self>() + self.messages.len()
    }

    pub(crate) fn crc(&self) -> u32 {
        let Self { epoch, checksums: EpochChecksums { digest, traffic }, messages } = self;
        let mut hasher = crc32fast::Hasher::new();
        hasher.update([epoch.0, digest.0, *traffic].map(u64::to_le_bytes).as_flattened());
        hasher.update(messages);
        hasher.finalize()
    }

    /// The seal of what a replica of partition `me` would read from this receipt, if it could.
    pub(crate) fn seal(&self, me: PartitionId) -> Option<Seal> {
        let Consumed { times, messages } = Consumed::unpack(&self.messages)?;
        let checksum = |(sender, body): &(PartitionId, SharedBody)| {
            body.checksum(*sender, me, Step::of(self.epoch, body.phase()))
        };
        let messages = messages.iter().map(checksum).fold(0, u64::wrapping_add);
        Some(Seal::new(self.epoch, self.checksums, times, messages))
    }
}

/// A checksum of everything that belongs in an epoch's receipt. It is made when the epoch finishes,
/// from the same checksums of its messages as the digest.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Seal(u64);

impl Seal {
    pub fn new(epoch: Epoch, checksums: EpochChecksums, times: Times, messages: u64) -> Self {
        let words = [checksums.digest.0, checksums.traffic, times.greatest.0, times.sum, messages];
        Self(words.into_iter().fold(Checksum::default().with(epoch.0), Checksum::with).0)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct EpochChecksums {
    pub digest: ExecutionDigest,
    /// The checksums of the messages that were sent, less those of the messages that were received.
    #[serde(with = "postcard::fixint::le")]
    pub traffic: u64,
}

/// What the admin partition is told of the receipts in another partition's entry.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct ReceiptChecksums {
    first: Epoch,
    traffic: Vec<u64>,
}

impl ReceiptChecksums {
    pub fn of(receipts: &[Receipt]) -> Option<Box<Self>> {
        let traffic = receipts.iter().map(|receipt| receipt.checksums.traffic);
        Some(Box::new(Self { first: receipts.first()?.epoch, traffic: traffic.collect() }))
    }
}

/// The admin partition's count of the receipts that have been logged.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Stability {
    stable: Epoch,
    /// For each partition, the epoch of its last receipt.
    receipted: Vec<Epoch>,
    /// For each epoch after the stable one, the sum of `traffic` over its receipts so far.
    traffic: VecDeque<u64>,
}

impl Stability {
    pub fn at(stable: Epoch, placement: &Placement) -> Self {
        let receipted = placement.all().map(|_| stable).collect();
        Self { stable, receipted, traffic: VecDeque::new() }
    }

    /// Counts the receipts in one epoch's entries. Returns the stable epoch if it has advanced.
    ///
    /// The traffic of all partitions must add up to zero. Otherwise two replicas of a partition that
    /// took a message from the same corrupt sender would confirm each other, and could store a
    /// credit that has no debit.
    pub fn count(&mut self, requests: &[&Requests]) -> Result<Option<Epoch>, Divergence> {
        for (requests, receipted) in requests.iter().zip(&mut self.receipted) {
            let Some(receipts) = &requests.receipts else { continue };
            if receipts.first != receipted.next() {
                return Err(Divergence::Log(receipts.first));
            }
            for &traffic in &receipts.traffic {
                match self.traffic.get_mut(receipted.since(self.stable) as usize) {
                    Some(sum) => *sum = sum.wrapping_add(traffic),
                    None => self.traffic.push_back(traffic),
                }
                *receipted = receipted.next();
            }
        }
        let (before, complete) = (self.stable, self.receipted.iter().copied().min());
        while Some(self.stable) < complete {
            self.stable = self.stable.next();
            if self.traffic.pop_front() != Some(0) {
                return Err(Divergence::Traffic(self.stable));
            }
        }
        Ok((self.stable > before).then_some(self.stable))
    }
}
