//! What the log holds after a write: every group's state, and the index and term of every entry.
//!
//! Each write ends with a whole manifest. So whatever becomes of earlier writes, the last one has the
//! node's terms and votes, and says exactly which entries must be there. In Raft an index and a term
//! identify an entry, so one that has been overwritten cannot pass for its replacement. Only a log that
//! has been cleared can get another history's entries, so the manifest also says when that was.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use replication::disk::{GroupWrite, UNKNOWN_END};
use replication::{GroupId, LogId};
use serde::{Deserialize, Serialize};

use super::record::{self, Label, Record};

#[derive(Default, Deserialize, Serialize)]
pub struct Manifest {
    /// The number of the write.
    #[serde(skip)]
    pub serial: u64,
    /// The mark that lets a node bootstrap a new cluster. It is kept in the log so that it is lost with
    /// the log: a node that has lost its log must not bootstrap again.
    pub bootstrap: bool,
    /// The number of the last write that stored the node's own state.
    pub node_state: Option<u64>,
    pub groups: BTreeMap<GroupId, GroupManifest>,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct GroupManifest {
    pub state: Vec<u8>,
    /// If all have been compacted, this is an empty range at the index of the next.
    pub indexes: Range<u64>,
    /// The number of the last write that dropped every entry.
    pub cleared_in: u64,
    /// Where each term begins.
    terms: Vec<LogId>,
    /// See `StoredLog::lost_ends`. It is dropped once the log reaches that far again.
    pub lost_end: Option<LogId>,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let payload = postcard::to_stdvec(self).expect("a vector takes any manifest");
        record::encode(self.serial, Label::Manifest, &[&payload])
    }

    /// Records that writes after this manifest's were completed, and are gone.
    pub fn note_truncation(&mut self) {
        self.bootstrap = false;
        self.groups.values_mut().for_each(|group| group.lost_end = Some(UNKNOWN_END));
    }

    pub fn decode(record: &Record) -> io::Result<Self> {
        Ok(Self { serial: record.serial, ..ledger::decode_exact(&record.payload)? })
    }
}

impl GroupManifest {
    pub fn id_at(&self, index: u64) -> Option<LogId> {
        let first = self.terms.iter().rfind(|first| first.index <= index)?;
        self.indexes.contains(&index).then_some(LogId { index, ..*first })
    }

    pub fn last(&self) -> Option<LogId> {
        self.id_at(self.indexes.end.checked_sub(1)?)
    }

    pub fn apply(&mut self, serial: u64, write: GroupWrite) {
        let last_before = self.last();
        if write.clear {
            (self.indexes, self.terms) = Default::default();
            self.cleared_in = serial;
        }
        for entry in &write.entries {
            if self.indexes.is_empty() || entry.index < self.indexes.start {
                self.indexes.start = entry.index;
            }
            self.indexes.end = entry.index + 1;
            while self.terms.pop_if(|first| first.index >= entry.index).is_some() {}
            if self.terms.last().is_none_or(|first| first.term != entry.term) {
                self.terms.push(LogId { term: entry.term, index: entry.index });
            }
        }
        self.lost_end = self.lost_end.filter(|&end| match end {
            _ if write.forgets_loss => false,
            UNKNOWN_END => self.last() <= last_before,
            _ => Some(end) > self.last(),
        });
        if let Some(index) = write.compact_below {
            self.indexes = self.indexes.start.max(index)..self.indexes.end.max(index);
            let begun = self.terms.partition_point(|first| first.index <= index);
            self.terms.drain(..begun.saturating_sub(1));
        }
        self.state = write.state;
    }
}
