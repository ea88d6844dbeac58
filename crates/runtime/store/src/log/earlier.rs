//! Reads the log of data formats 16 and 17, for `meridian migrate`.
//!
//! A library kept that log, in files named `NUMBER.raftlog` and `NUMBER.rewrite`. Within its framing are
//! the same [records](super::record) as today, so the framing is simply passed over. `node-state` was
//! fsynced after every write, before that write was reported as done.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fs_err::File;
use replication::disk::Entry;
use replication::{GroupId, LogId};
use serde::Deserialize;

use super::manifest::{GroupManifest, Manifest, Origin, Span};
use super::marks::Marks;
use super::record::{self, Found, Label, Record};
use super::{Salvage, segment};
use crate::error::damage;
use crate::files::read_at;

#[derive(Deserialize)]
struct EarlierManifest {
    bootstrap: bool,
    node_state: Option<u64>,
    groups: BTreeMap<GroupId, EarlierGroup>,
}

#[derive(Deserialize)]
struct EarlierGroup {
    state: Vec<u8>,
    indexes: Range<u64>,
    /// The number of the last write that dropped every entry.
    cleared_in: u64,
    /// Where each term begins.
    terms: Vec<LogId>,
    lost_end: Option<LogId>,
}

pub struct EarlierLog {
    pub manifest: Manifest,
    /// Whether writes that were completed are gone.
    pub was_truncated: bool,
    node_state: Option<Vec<u8>>,
    files: Vec<File>,
    /// By group, position and the number of the write: the file, and the bytes in it.
    entries: BTreeMap<(GroupId, LogId, u64), (usize, Range<usize>)>,
}

impl EarlierLog {
    /// Changes nothing. It is `None` if nothing was ever written, and fails as damaged if the log cannot
    /// show how much it has lost.
    pub fn search(dir: &Path) -> io::Result<Option<Self>> {
        let marks = Marks::read(dir)?;
        let (manifest, was_truncated, node_state, files, entries) = Default::default();
        let mut log = Self { manifest, was_truncated, node_state, files, entries };
        let (mut manifests, mut node_states, mut serial_max) =
            (BTreeMap::new(), BTreeMap::new(), 0);
        for path in files_in(dir)? {
            let bytes = fs_err::read(&path)?;
            for Found { serial, label, bytes: place } in record::search(&bytes)? {
                serial_max = serial_max.max(serial);
                let place = (log.files.len(), place);
                match label {
                    Label::Entry { group, id, .. } => {
                        log.entries.insert((group, id, serial), place)
                    }
                    Label::NodeState => node_states.insert(serial, place),
                    Label::Manifest => manifests.insert(serial, place),
                };
            }
            log.files.push(File::open(path)?);
        }
        // A crash may have torn the last write, which was then never acknowledged.
        let completed = marks.completed.max(serial_max.saturating_sub(1));
        for (&serial, place) in manifests.iter().rev() {
            log.manifest = convert(&log.record(place)?)?;
            let may_be_torn = serial > completed && marks.completed + 1 == serial;
            let has_state = log.manifest.node_state.is_none_or(|it| node_states.contains_key(&it));
            if !may_be_torn || has_state && log.has_every_entry() {
                log.was_truncated = completed > serial;
                if log.was_truncated {
                    log.manifest.note_truncation();
                }
                let logged = node_states.range(..=serial).next_back();
                let logged = logged.map(|(_, place)| log.record(place)).transpose()?;
                log.node_state = marks.node_state(logged, log.manifest.node_state)?;
                return Ok(Some(log));
            }
        }
        if completed > 0 { Err(damage("none of the log's writes can be read")) } else { Ok(None) }
    }

    fn has_every_entry(&self) -> bool {
        self.manifest.groups.iter().all(|(&group, listed)| {
            listed.indexes.clone().all(|index| self.place(group, index).is_some())
        })
    }

    fn place(&self, group: GroupId, index: u64) -> Option<(LogId, &(usize, Range<usize>))> {
        let Origin { term, since } = self.manifest.groups[&group].origin_at(index)?;
        let id = LogId { term, index };
        let copies = (group, id, since)..=(group, id, self.manifest.serial);
        self.entries.range(copies).next_back().map(|(_, place)| (id, place))
    }

    /// An error here is no damage, which would cost the log: the record was intact a moment ago.
    fn record(&self, (file, place): &(usize, Range<usize>)) -> io::Result<Record> {
        let mut bytes = vec![0; place.len()];
        read_at(&self.files[*file], &mut bytes, place.start as u64)?;
        Record::decode(&bytes)
            .ok_or_else(|| io::Error::other("the log has changed while it was read"))
    }
}

impl Salvage for EarlierLog {
    fn manifest(&self) -> Manifest {
        self.manifest.clone()
    }

    fn node_state(&self) -> Option<Vec<u8>> {
        self.node_state.clone()
    }

    fn entry(&self, group: GroupId, index: u64) -> io::Result<Option<Entry>> {
        let Some((id, place)) = self.place(group, index) else { return Ok(None) };
        Ok(self.record(place)?.into_entry((group, id)))
    }
}

fn files_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let files = [segment::list(dir, "rewrite")?, segment::list(dir, "raftlog")?];
    Ok(files.into_iter().flatten().map(|(_, path)| path).collect())
}

fn convert(record: &Record) -> io::Result<Manifest> {
    let EarlierManifest { bootstrap, node_state, groups } = ledger::decode_exact(&record.payload)?;
    let groups = groups.into_iter().map(|(group, earlier)| {
        let EarlierGroup { state, indexes, cleared_in: since, terms, lost_end } = earlier;
        let until = record.serial;
        let span =
            |it: &LogId| Span { first: it.index, origin: Origin { term: it.term, since }, until };
        (group, GroupManifest { state, indexes, spans: terms.iter().map(span).collect(), lost_end })
    });
    Ok(Manifest { serial: record.serial, bootstrap, node_state, groups: groups.collect() })
}
