//! Reads a partition's objects for `meridian verify`: each whole, from each store by name, and past every cache.
//!
//! Invariant: whatever keeps a store's copy from being found intact goes into the result. An ordinary read would
//! fall back to another store, and say nothing.

use std::io;
use std::ops::Range;

use ledger::{ArchiveOffset, PartitionId, Watermark};
use objects::{Fault, Inspection, Name, SEGMENT_LEN, Stores};
use service::{BadObject, ObjectsCheck};

use crate::archive::{id_table, object_name, sound_records};

/// The result names no more objects than this, and only counts the others.
const NAMED_MAX: usize = 100;

pub struct OldRecords<'a> {
    stores: &'a Stores,
    partition: PartitionId,
    watermark: Watermark,
    /// Whether it may copy an object to a store that lacks it.
    may_fill: bool,
    /// The stores that it goes on reading.
    answering: Vec<String>,
    next_segment: u64,
    /// The newest segment that it has read, with the end of the one before.
    held: Vec<u8>,
    /// Where the first record begins that does not end in those segments.
    next_record: ArchiveOffset,
    pub check: ObjectsCheck,
}

impl<'a> OldRecords<'a> {
    pub fn new(
        stores: &'a Stores,
        partition: PartitionId,
        watermark: Watermark,
        may_fill: bool,
    ) -> Self {
        let (near, far) = stores.near_and_far();
        let (read, left) = if near.is_empty() { (far, near) } else { (near, far) };
        let (next_segment, held, next_record) = Default::default();
        Self {
            stores,
            partition,
            watermark,
            may_fill,
            answering: read.clone(),
            next_segment,
            held,
            next_record,
            check: ObjectsCheck { read, left, ..ObjectsCheck::default() },
        }
    }

    /// Checks the objects up to the end of this range, and returns its bytes if they are all in the newest.
    pub fn read(&mut self, range: &Range<u64>) -> io::Result<Option<Vec<u8>>> {
        while self.next_segment * SEGMENT_LEN < range.end
            && let Some(name) = object_name(&self.watermark, self.partition, self.next_segment)
        {
            let content = self.inspect(name)?;
            self.take(name, &content);
        }
        let end = self.next_segment * SEGMENT_LEN;
        let start = end - self.held.len() as u64;
        Ok((start <= range.start && range.end <= end).then(|| {
            self.held[(range.start - start) as usize..(range.end - start) as usize].to_vec()
        }))
    }

    fn inspect(&mut self, name: Name) -> io::Result<Vec<u8>> {
        let Inspection { content, faults } = self.stores.inspect(name, &self.answering);
        for (store, fault) in faults {
            match fault {
                // A store that has just been added lacks objects for a while, and nothing is wrong with it.
                Fault::Missing if self.may_fill => self.fill(name, store),
                Fault::Missing | Fault::Damaged | Fault::Conflict => {
                    self.note(name, Some(store), fault.to_string())
                }
                _ => self.give_up(store, fault.to_string()),
            }
        }
        content.map_or_else(|| self.stores.read_whole(name).map_err(io::Error::other), Ok)
    }

    fn fill(&mut self, name: Name, store: String) {
        match self.stores.mend(name) {
            Ok(_) => *self.check.filled.entry(store).or_default() += 1,
            Err(error) if error.is_loss_in(self.check.read.len() + self.check.left.len()) => {
                self.note(name, Some(store), Fault::Missing.to_string())
            }
            Err(error) => self.give_up(store, format!("has yet to be filled ({error})")),
        }
    }

    fn give_up(&mut self, store: String, why: String) {
        self.answering.retain(|it| *it != store);
        self.check.unreachable.push((store, why));
    }

    /// Compares the table with the one that follows from the records. The proof finds a damaged record.
    fn take(&mut self, name: Name, content: &[u8]) {
        let (segment, table) = content.split_at(SEGMENT_LEN as usize);
        let start = name.segment * SEGMENT_LEN;
        // A step of the proof may begin that far back.
        let kept = self.held.len().min(1 << 20);
        self.held.drain(..self.held.len() - kept);
        self.held.extend_from_slice(segment);
        self.next_segment += 1;
        let Some(from) = (self.next_record.0 + kept as u64).checked_sub(start) else { return };
        let records = sound_records(self.next_record, self.held[from as usize..].to_vec());
        self.next_record = records.end();
        if table != id_table::build(self.stores.table_key(), name.segment, &records.decisions) {
            self.note(name, None, "has a table of IDs that does not fit its records".into());
        }
    }

    fn note(&mut self, name: Name, store: Option<String>, fault: String) {
        if self.check.bad.len() < NAMED_MAX {
            self.check.bad.push(BadObject { object: name.to_string(), store, fault });
        } else {
            self.check.more_bad += 1;
        }
    }
}
