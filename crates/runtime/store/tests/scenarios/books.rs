//! A real ledger partition that makes archives and images to store. Two with the same ID, told to
//! do the same, make the same bytes, as replicas do.

use std::num::NonZeroU16;

use ledger::{
    AccountId, ArchiveBatch, ArchiveLookup, ArchiveOffset, Balance, CallRef, Command, Decision,
    Opening, Outcome, Partition, PartitionId, Placement, Request, Transfer, TransferId,
};
use node::disk::Job;
use replication::Applied;

pub const PLACEMENT: Placement =
    Placement { key: [7; 16], partitions: NonZeroU16::new(6).unwrap() };

/// A decision, and where the archive has it.
pub type Settled = (Decision, ArchiveOffset);

pub struct Books {
    pub ledger: Partition,
    /// Whether IDs are plain counters, or are scrambled to look random.
    pub counting_ids: bool,
    accounts: Vec<AccountId>,
    ids_tried: u128,
}

impl Books {
    pub fn new(partition: PartitionId) -> Self {
        let ledger = Partition::new(partition, PLACEMENT);
        Self { ledger, counting_ids: false, accounts: Vec::new(), ids_tried: 0 }
    }

    pub fn open(&mut self, count: usize) -> ArchiveBatch {
        let first = self.accounts.last().map_or(1, |last| last.get() + 1);
        let numbers = (first..).map(|number| AccountId::try_from(number).unwrap());
        let ours = numbers.filter(|&account| PLACEMENT.of_account(account) == self.ledger.id());
        let opened: Vec<_> = ours.take(count).collect();
        let (member, balance, limit) =
            (1.try_into().unwrap(), Balance(1 << 40), 0.try_into().unwrap());
        let openings =
            opened.iter().map(|&account| Opening::new(account, member, balance, limit).unwrap());
        self.ledger.apply(
            Command::Open(CallRef(0), openings.collect(), Default::default()),
            &mut Vec::new(),
        );
        self.accounts.extend(opened);
        self.ledger.take_records().unwrap()
    }

    /// An ID of this partition that has not been used.
    pub fn fresh_id(&mut self) -> TransferId {
        let scramble =
            if self.counting_ids { 1 } else { 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835 };
        loop {
            self.ids_tried += 1;
            let id = TransferId(self.ids_tried.wrapping_mul(scramble));
            if PLACEMENT.of_id(id) == self.ledger.id() {
                return id;
            }
        }
    }

    pub fn settle(&mut self, count: usize) -> (ArchiveBatch, Vec<Settled>) {
        let decisions: Vec<_> = (0..count).map(|_| self.settle_one()).collect();
        let batch = self.ledger.take_records().unwrap();
        let settled =
            decisions.into_iter().zip(batch.decisions.iter().map(|&(_, at)| at)).collect();
        (batch, settled)
    }

    fn settle_one(&mut self) -> Decision {
        let id = self.fresh_id();
        let first = (self.ids_tried * 7_919) as usize;
        let [debit, credit] =
            [first, first + 1].map(|place| self.accounts[place % self.accounts.len()]);
        let transfer = Transfer::new(id, debit, credit, 2_500.try_into().unwrap()).unwrap();
        let request = Request { transfer, origin: CallRef(0) };
        let prior = ArchiveLookup::AbsentBelow(self.ledger.archive_end());
        self.ledger.apply(Command::Claim(request, prior), &mut Vec::new());
        self.ledger.apply(Command::Reserve(request), &mut Vec::new());
        Decision { transfer, outcome: Outcome::Settled }
    }

    pub fn checkpoint(&self, index: u64) -> Job {
        Job::Checkpoint {
            partition: self.ledger.id(),
            applied: Applied::placeholder(index),
            image: self.ledger.image(),
        }
    }
}
