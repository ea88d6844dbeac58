//! One partition as it really is: every entry that any replica has ever called committed, and the
//! ledger and archive that follow from them. Replicas are compared with this, and so with each other.

use std::collections::HashMap;
use std::mem;

use ledger::{
    AccountId, ArchiveBatch, ArchivePosition, Command, Decision, Event, Partition, Record, TransferId,
};
use node::disk::Finding;
use replication::Position;
use replication::disk::Entry;

use crate::failure::check;

/// Every log starts above this index.
const ORIGIN: u64 = 1;

pub struct Truth {
    pub ledger: Partition,
    pub archive: Vec<u8>,
    /// How many claims and reservations have been logged.
    pub halves: u64,
    /// Each entry, with the term of the replica that first called it committed.
    entries: Vec<(Entry, u64)>,
    /// The entry in which this partition first ruled on an ID, and its ruling.
    rulings: HashMap<TransferId, (u64, Decision)>,
    openings: HashMap<AccountId, u64>,
    archived: HashMap<TransferId, ArchivePosition>,
}

impl Truth {
    pub fn new(ledger: Partition) -> Self {
        let (archive, entries, rulings, openings, archived) = Default::default();
        Self { ledger, archive, halves: 0, entries, rulings, openings, archived }
    }

    pub fn last_index(&self) -> u64 {
        ORIGIN + self.entries.len() as u64
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(ORIGIN + 1)? as usize).map(|(entry, _)| entry)
    }

    /// The last entry that had committed by the end of a term, which every later leader must hold.
    pub fn last_committed_by(&self, term: u64) -> Option<Position> {
        let (entry, _) = self.entries.iter().rfind(|&&(_, committed_in)| committed_in <= term)?;
        Some(Position { term: entry.term, index: entry.index })
    }

    pub fn commit(&mut self, entry: Entry, in_term: u64) {
        let (index, mut events) = (entry.index, Vec::new());
        // Replication's own entries have no payload.
        let payload = Some(&entry.data[..]).filter(|payload| !payload.is_empty());
        for command in payload.into_iter().flat_map(node::commands) {
            match &command {
                Command::Open(_, openings, _) => openings
                    .iter()
                    .for_each(|opening| _ = self.openings.entry(opening.account).or_insert(index)),
                Command::Claim(..) | Command::Reserve(_) => self.halves += 1,
                Command::Deliver(_) | Command::Order(..) => {}
            }
            self.ledger.apply(command, &mut events);
        }
        for event in events {
            if let Event::Ruled { ruling, .. } = event {
                self.rulings.entry(ruling.decision.transfer.id).or_insert((index, ruling.decision));
            }
        }
        if let Some(ArchiveBatch { bytes, decisions, .. }) = self.ledger.take_records() {
            self.archive.extend(bytes);
            for (id, position) in decisions {
                check!(self.archived.insert(id, position).is_none(), "P2: {id:?} is decided twice");
            }
        }
        self.entries.push((entry, in_term));
    }

    /// Forgets the entries above an index.
    pub fn rewind(&mut self, empty: Partition, index: u64) {
        let entries = mem::replace(self, Self::new(empty)).entries;
        let kept = entries.into_iter().take_while(|(entry, _)| entry.index <= index);
        kept.for_each(|(entry, in_term)| self.commit(entry, in_term));
    }

    pub fn ruling(&self, id: TransferId) -> Option<(u64, Decision)> {
        self.rulings.get(&id).copied()
    }

    pub fn opening(&self, account: AccountId) -> Option<u64> {
        self.openings.get(&account).copied()
    }

    /// What a lookup finds in a copy of the archive that reaches `end`.
    pub fn find(&self, id: TransferId, end: ArchivePosition) -> Finding {
        let position = self.archived.get(&id).filter(|&&position| position < end);
        match position.map(|&position| self.record(position).0) {
            Some(Record::Decided(decision)) => Finding::Decided(decision),
            Some(other) => panic!("the index has {id:?} at {other:?}"),
            None => Finding::AbsentBelow(end),
        }
    }

    pub fn records(&self) -> impl Iterator<Item = (ArchivePosition, Record)> {
        let mut next = ArchivePosition(0);
        std::iter::from_fn(move || {
            let position = next;
            let (record, len) = (position.0 < self.archive.len() as u64).then(|| self.record(position))?;
            next.0 += len as u64;
            Some((position, record))
        })
    }

    fn record(&self, at: ArchivePosition) -> (Record, usize) {
        Record::decode(&self.archive[at.0 as usize..], at).expect("the true archive is whole")
    }
}
