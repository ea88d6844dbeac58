//! The thread that packs a leader's receipts, so that execution need not. It sleeps on a follower, and
//! while epochs are small.

use std::sync::mpsc;

use ledger::ReceiptPacking;

pub(crate) struct ReceiptPacker {
    queue: mpsc::Sender<Vec<ReceiptPacking>>,
    gathered: Vec<ReceiptPacking>,
}

impl ReceiptPacker {
    pub fn start() -> Self {
        let (queue, batches) = mpsc::channel::<Vec<ReceiptPacking>>();
        crate::spawn("receipts", || batches.into_iter().flatten().for_each(ReceiptPacking::run));
        Self { queue, gathered: Vec::new() }
    }

    pub fn gather(&mut self, packing: ReceiptPacking) {
        self.gathered.push(packing);
    }

    /// The partitions finish an epoch together, so their receipts share one wake-up.
    pub fn submit(&mut self) {
        if !self.gathered.is_empty() {
            let sent = self.queue.send(std::mem::take(&mut self.gathered));
            sent.expect("that thread ends only with the process");
        }
    }
}
