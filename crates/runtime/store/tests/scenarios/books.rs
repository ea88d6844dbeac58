//! A real ledger partition that makes archives and images to store. Two with the same ID, told to
//! do the same, make the same bytes, as replicas do.

use std::mem;
use std::num::NonZeroU16;

use ledger::{
    AccountId, Advance, ArchiveBatch, ArchiveOffset, Balance, CallRef, Command, Decision, Entry,
    Executor, Opening, Outcome, Partition, PartitionId, Placement, Receipt, Request, Timestamp,
    Transfer, TransferId,
};
use node::disk::Job;
use replication::Applied;

const TIME: Timestamp = Timestamp(1_800_000_000_000);
pub const PLACEMENT: Placement =
    Placement { key: [7; 16], partitions: NonZeroU16::new(6).unwrap() };

/// A decision, and where the archive has it.
pub type Settled = (Decision, ArchiveOffset);

pub struct Books {
    pub ledger: Partition,
    /// Whether IDs are plain counters, or are scrambled to look random.
    pub counting_ids: bool,
    /// Whether new accounts get random overdraft limits, so that a checkpoint cannot compress them.
    pub random_limits: bool,
    /// The other partitions, which take part in each epoch and are given nothing to do.
    others: Vec<Partition>,
    /// The last epoch's receipts, which the next epoch logs: this partition's, and then the others'.
    receipts: Vec<Receipt>,
    accounts: Vec<AccountId>,
    ids_tried: u128,
}

impl Books {
    pub fn new(partition: PartitionId) -> Self {
        let ledger = Partition::new(partition, PLACEMENT);
        let others = PLACEMENT.all().filter(|&other| other != partition);
        let others = others.map(|other| Partition::new(other, PLACEMENT)).collect();
        let (receipts, accounts) = Default::default();
        Self {
            ledger,
            counting_ids: false,
            random_limits: false,
            others,
            receipts,
            accounts,
            ids_tried: 0,
        }
    }

    pub fn open(&mut self, count: usize) -> ArchiveBatch {
        let first = self.accounts.last().map_or(1, |last| last.get() + 1);
        let numbers = (first..).map(|number| AccountId::try_from(number).unwrap());
        let ours = numbers.filter(|&account| PLACEMENT.of_account(account) == self.ledger.id());
        let opened: Vec<_> = ours.take(count).collect();
        let (member, balance) = (1.try_into().unwrap(), Balance(1 << 40));
        let openings = opened.iter().map(|&account| {
            let random = account.get().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 8;
            let limit = if self.random_limits { random } else { 0 };
            Opening::new(account, member, balance, limit.try_into().unwrap()).unwrap()
        });
        self.execute(vec![Command::Open(CallRef(0), openings.collect(), Default::default())]);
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
        let transfers = (0..count).map(|_| self.fresh_transfer()).collect();
        self.settle_these(transfers)
    }

    pub fn settle_these(&mut self, transfers: Vec<Transfer>) -> (ArchiveBatch, Vec<Settled>) {
        let (origin, absent_below) = (CallRef(0), self.ledger.archive_end());
        let command = |&transfer| Command::Transfer(Request { transfer, origin, absent_below });
        self.execute(transfers.iter().map(command).collect());
        let batch = self.ledger.take_records().unwrap();
        let decisions = transfers.into_iter().map(|transfer| Decision {
            transfer,
            outcome: Outcome::Settled,
            time: TIME,
        });
        let settled = decisions.zip(batch.decisions.iter().map(|&(_, at)| at)).collect();
        (batch, settled)
    }

    pub fn fresh_transfer(&mut self) -> Transfer {
        let id = self.fresh_id();
        let first = (self.ids_tried * 7_919) as usize;
        let [debit, credit] =
            [first, first + 1].map(|place| self.accounts[place % self.accounts.len()]);
        Transfer::new(id, debit, credit, 2_500.try_into().unwrap()).unwrap()
    }

    /// Executes one epoch in which this partition logs these commands.
    pub fn execute(&mut self, mut commands: Vec<Command>) {
        let (epoch, empty) =
            (self.ledger.epoch().next(), Partition::new(self.ledger.id(), PLACEMENT));
        let partitions = [mem::replace(&mut self.ledger, empty)].into_iter();
        let mut executors: Vec<_> =
            partitions.chain(self.others.drain(..)).map(Executor::new).collect();
        let mut receipts = mem::take(&mut self.receipts).into_iter();
        for executor in &mut executors {
            let (commands, receipts) = (mem::take(&mut commands), Vec::from_iter(receipts.next()));
            executor.commit(Entry { epoch, time: TIME, commands, receipts }).unwrap();
        }
        while executors.iter().any(|executor| executor.partition().epoch() < epoch) {
            for place in 0..executors.len() {
                let mut receiver = executors.remove(place);
                for sender in &executors {
                    let (from, to) = (sender.partition().id(), receiver.partition().id());
                    while let Some(step) = receiver.awaited(from)
                        && let Some(message) = sender.message(to, step)
                    {
                        receiver.receive(from, step, message.clone());
                    }
                }
                while receiver.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
                executors.insert(place, receiver);
            }
        }
        self.receipts = executors.iter().map(|it| it.receipt(epoch).unwrap()).collect();
        self.others.extend(executors.into_iter().map(Executor::into_partition));
        self.ledger = self.others.remove(0);
    }

    pub fn checkpoint(&self, index: u64) -> Job {
        Job::Checkpoint {
            partition: self.ledger.id(),
            applied: Applied::placeholder(index).into(),
            image: self.ledger.image(),
        }
    }
}
