//! An epoch that has finished here, until its receipt has committed.
//!
//! Packing the receipt and reading it back take a tenth of an epoch's work, and no answer depends on
//! them. So a leader may have another thread do both, through a [`ReceiptPacking`]. That thread
//! compresses it too. Execution does not, because it packs a large receipt only when cores are short.
//!
//! Invariant: the packed bytes get their CRC before they are read back. A bit that flips at any time
//! before the entry is encoded therefore fails either the seal or the CRC.

use std::sync::{Arc, OnceLock, Weak};

use model::PartitionId;

use crate::executor::mailboxes::Received;
use crate::messages::consumed::{Consumed, Effort};
use crate::messages::receipt::{EpochChecksums, Seal};
use crate::{Epoch, Receipt};

#[derive(Debug)]
pub(super) struct FinishedEpoch {
    pub epoch: Epoch,
    pub checksums: EpochChecksums,
    partition: PartitionId,
    received: Received,
    seal: Seal,
    packed: OnceLock<Packed>,
}

#[derive(Debug)]
struct Packed {
    receipt: Receipt,
    /// The receipt's CRC, unless reading it back did not give the seal.
    crc: Option<u32>,
}

/// The work of packing one receipt, for any thread to do. Dropping it costs only time.
#[derive(Debug)]
pub struct ReceiptPacking(Weak<FinishedEpoch>);

impl ReceiptPacking {
    /// Does nothing if the receipt has been packed or logged meanwhile.
    pub fn run(self) {
        if let Some(finished) = self.0.upgrade() {
            finished.packed(Effort::Compress);
        }
    }
}

impl FinishedEpoch {
    /// `consumed` is the sum of the checksums that the messages had when they were used.
    pub fn new(
        (partition, epoch): (PartitionId, Epoch),
        checksums: EpochChecksums,
        received: Received,
        consumed: u64,
    ) -> Arc<Self> {
        let seal = Seal::new(epoch, checksums, received.times, consumed);
        Arc::new(Self { epoch, checksums, partition, received, seal, packed: OnceLock::new() })
    }

    pub fn packing(self: &Arc<Self>) -> ReceiptPacking {
        ReceiptPacking(Arc::downgrade(self))
    }

    pub fn prefetch_for_dropping(&self) {
        self.received.prefetch_counts();
    }

    pub fn is_packed(&self) -> bool {
        self.packed.get().is_some()
    }

    pub fn receipt(&self) -> &Receipt {
        &self.packed(Effort::Pack).receipt
    }

    /// Whether the receipt says what this replica did in the epoch.
    pub fn is_proved_by(&self, receipt: &Receipt) -> bool {
        self.packed(Effort::Pack).crc == Some(receipt.crc())
    }

    /// It does not wait for a thread that has begun the work, because that may have lost its core.
    fn packed(&self, effort: Effort) -> &Packed {
        if let Some(packed) = self.packed.get() {
            return packed;
        }
        let Self { epoch, checksums, partition, ref received, seal, .. } = *self;
        let messages = Consumed::pack(received.times, received.foreign(partition), effort);
        let receipt = Receipt { epoch, checksums, messages };
        let crc = receipt.crc();
        let crc = (receipt.seal(partition) == Some(seal)).then_some(crc);
        self.packed.get_or_init(|| Packed { receipt, crc })
    }

    /// Flips a bit in the messages, and in their packed form if there is one.
    #[cfg(feature = "simulation")]
    pub fn corrupt(this: &mut Arc<Self>) {
        let finished = Arc::get_mut(this).expect("the simulator keeps no packing for later");
        finished.received.times.sum ^= 1;
        let packed = finished.packed.get_mut().and_then(|it| it.receipt.messages.last_mut());
        packed.into_iter().for_each(|byte| *byte ^= 1);
    }
}
