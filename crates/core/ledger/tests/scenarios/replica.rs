//! An executor with its archive, as a node holds one.

use meridian_ledger::{
    Advance, ArchiveOffset, AuditEntry, AuditRequest, CheckpointImage, Command, CutoffReport,
    Divergence, Entry, Event, Executor, Partition, Record, Scan, ScanResult, Timestamp, TransferId,
};

pub struct Replica {
    pub executor: Executor,
    pub archive: Vec<(ArchiveOffset, Record)>,
    pub archived: ArchiveOffset,
    /// The answers that it has given, in order.
    pub events: Vec<Event>,
}

impl Replica {
    pub fn new(partition: Partition) -> Self {
        let archived = partition.archive_end();
        Self {
            executor: Executor::new(partition),
            archive: Vec::new(),
            archived,
            events: Vec::new(),
        }
    }

    pub fn partition(&self) -> &Partition {
        self.executor.partition()
    }

    /// Runs one pass if it can, and archives the records of an epoch that has finished.
    pub fn advance(&mut self) -> Result<Advance, Divergence> {
        let advance = self.executor.advance(&mut self.events)?;
        if matches!(advance, Advance::Finished { .. })
            && let Some(batch) = self.executor.partition_mut().take_records()
        {
            self.archived = batch.end();
            let mut read = 0;
            while read < batch.bytes.len() {
                let offset = ArchiveOffset(batch.start.0 + read as u64);
                let (record, len) = Record::decode(&batch.bytes[read..], offset).unwrap();
                self.archive.push((offset, record));
                read += len;
            }
        }
        Ok(advance)
    }

    /// Runs until it needs an entry or a message. Returns whether it did anything.
    pub fn run(&mut self) -> Result<bool, Divergence> {
        let mut has_advanced = false;
        while self.advance()? != Advance::Blocked {
            has_advanced = true;
        }
        Ok(has_advanced)
    }

    /// Takes the next entry of its log, if there is one. Returns whether there was.
    pub fn take_entry(&mut self, log: &[Entry]) -> Result<bool, Divergence> {
        let next = log.get(log.partition_point(|entry| entry.epoch <= self.executor.logged()));
        next.map_or(Ok(false), |entry| self.executor.commit(entry.clone()).map(|()| true))
    }

    /// Loses everything but this state, and the archive up to it.
    pub fn restart(&mut self, partition: Partition) {
        self.archived = partition.archive_end();
        self.archive.retain(|&(offset, _)| offset < self.archived);
        self.executor = Executor::new(partition);
    }

    pub fn audit_log(&self) -> Vec<AuditEntry> {
        let plan = self.partition().plan_audit(AuditRequest::Entries { after: 0, limit: u32::MAX });
        let ScanResult::Audit(entries) = self.scan(Scan::Audit(plan.into())) else { panic!() };
        entries
    }

    pub fn cutoffs(&self) -> Vec<CutoffReport> {
        let all = AuditRequest::Cutoffs {
            after: Some(Default::default()),
            limit: u16::MAX,
            member: None,
        };
        let plan = self.partition().plan_audit(all);
        let ScanResult::Cutoffs(cutoffs) = self.scan(Scan::Audit(plan.into())) else { panic!() };
        cutoffs
    }

    /// The result of the latest lookup that did not find the ID. A request that repeats a decided ID
    /// therefore still reaches the executor, as a delayed duplicate does.
    pub fn absent_below(&self, id: TransferId) -> ArchiveOffset {
        let decided = self.steps().find(|(_, decision)| decision.step.payment.id == id);
        decided.map_or(self.archived, |(offset, _)| offset)
    }
}

/// What a start from this checkpoint holds.
pub fn reload(image: CheckpointImage) -> Partition {
    let mut bytes = Vec::new();
    image.write_to(&mut bytes).unwrap();
    Partition::read_from(&mut &bytes[..]).unwrap()
}

/// Executes one epoch of a ledger that has only this partition. Its number is also its time.
pub fn execute_alone(partition: Partition, commands: Vec<Command>) -> Partition {
    let (epoch, mut executor) = (partition.epoch().next(), Executor::new(partition));
    executor
        .commit(Entry { epoch, time: Timestamp(epoch.0), commands, ..Entry::default() })
        .unwrap();
    while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
    executor.into_partition()
}
