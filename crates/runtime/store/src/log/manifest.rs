//! What the log holds after a write: every group's state, and the index and origin of every entry.
//!
//! Each write ends with a whole manifest. So whatever becomes of earlier writes, the last one has the
//! node's terms and votes, and says exactly which entries must be there. No write is ever replayed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use replication::disk::{GroupWrite, UNKNOWN_END};
use replication::{GroupId, LogId};
use serde::{Deserialize, Serialize};

use super::record::{self, Label, Record};

#[derive(Clone, Default, Deserialize, Serialize)]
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
    pub spans: Vec<Span>,
    /// See `StoredLog::lost_ends`. It is dropped once the log reaches that far again.
    pub lost_end: Option<LogId>,
}

/// Consecutive entries of one origin. They end where the next span begins.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Span {
    pub first: u64,
    pub origin: Origin,
    /// No later write has stored any of them.
    pub until: u64,
}

/// What tells an entry from those that it has replaced, which may still be in the files. Its index and
/// term would not do, because a log can be given another history with the same ones.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub struct Origin {
    pub term: u64,
    /// No earlier write has stored this entry.
    pub since: u64,
}

impl Manifest {
    pub fn push_to(&self, stream: &mut Vec<u8>) {
        let payload = postcard::to_stdvec(self).expect("a vector takes any manifest");
        record::push(stream, self.serial, Label::Manifest, &[&payload]);
    }

    pub fn decode(record: &Record) -> io::Result<Self> {
        Ok(Self { serial: record.serial, ..ledger::decode_exact(&record.payload)? })
    }

    /// Records that writes after this manifest's may have been completed, and are gone.
    pub fn note_truncation(&mut self) {
        self.bootstrap = false;
        self.groups.values_mut().for_each(|group| group.lost_end = Some(UNKNOWN_END));
    }

    /// The origin of the entry that the write `serial` has stored, if this manifest lists that entry.
    pub fn lists(&self, group: GroupId, id: LogId, serial: u64) -> Option<Origin> {
        let Span { origin, until, .. } = self.groups.get(&group)?.span_at(id.index)?;
        (origin.term == id.term && (origin.since..=until).contains(&serial)).then_some(origin)
    }
}

impl GroupManifest {
    /// The listed indexes, cut where the origin changes.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = (Range<u64>, Origin)> {
        self.spans.iter().enumerate().map(|(place, &Span { first, origin, .. })| {
            let end = self.spans.get(place + 1).map_or(self.indexes.end, |next| next.first);
            (first.max(self.indexes.start)..end, origin)
        })
    }

    fn span_at(&self, index: u64) -> Option<Span> {
        let begun = self.spans.partition_point(|span| span.first <= index);
        self.spans[..begun].last().filter(|_| self.indexes.contains(&index)).copied()
    }

    pub fn origin_at(&self, index: u64) -> Option<Origin> {
        self.span_at(index).map(|span| span.origin)
    }

    pub fn id_at(&self, index: u64) -> Option<LogId> {
        self.origin_at(index).map(|origin| LogId { term: origin.term, index })
    }

    pub fn last(&self) -> Option<LogId> {
        self.id_at(self.indexes.end.checked_sub(1)?)
    }

    /// The writes up to `opened_at` were earlier processes'. The last of those may have been dropped, and
    /// their records are still in the files, so no span reaches across them.
    pub fn apply(&mut self, (opened_at, serial): (u64, u64), write: &GroupWrite) {
        let last_before = self.last();
        if write.clear {
            (self.indexes, self.spans) = Default::default();
        }
        for entry in &write.entries {
            let replaces = entry.index < self.indexes.end;
            if self.indexes.is_empty() || entry.index < self.indexes.start {
                self.indexes.start = entry.index;
            }
            self.indexes.end = entry.index + 1;
            while self.spans.pop_if(|span| span.first >= entry.index).is_some() {}
            match self.spans.last_mut() {
                Some(span)
                    if !replaces && span.origin.term == entry.term && span.until > opened_at =>
                {
                    span.until = serial
                }
                _ => {
                    let origin = Origin { term: entry.term, since: serial };
                    self.spans.push(Span { first: entry.index, origin, until: serial });
                }
            }
        }
        self.lost_end = self.lost_end.filter(|&end| match end {
            _ if write.forgets_loss => false,
            UNKNOWN_END => self.last() <= last_before,
            _ => Some(end) > self.last(),
        });
        if let Some(index) = write.compact_below {
            self.indexes = self.indexes.start.max(index)..self.indexes.end.max(index);
            let begun = self.spans.partition_point(|span| span.first <= index);
            self.spans.drain(..begun.saturating_sub(1));
        }
        self.state.clone_from(&write.state);
    }
}
