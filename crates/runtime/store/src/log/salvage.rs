//! Makes a new log from what is intact in a damaged one.
//!
//! It relies on nothing that the engine wrote. It searches every file for [records](super::record),
//! takes the last [manifest](super::manifest), and looks for the entries that this lists. Damage to
//! the engine's framing, or to anything that was out of date, therefore costs nothing.
//!
//! A group's entries must be consecutive, so the new log has the last unbroken run of them. If that
//! begins after the checkpoint, replication closes the gap. If the very last entries are gone, the new
//! log says where it once ended, so that restart recovery knows of the loss.
//!
//! Invariant: the new log has the terms, votes, grant and topology of the last write. If those cannot
//! be found, or the files show that later writes are lost, the salvage fails.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use raft_engine::LogBatch;
use raft_engine::internals::{FileId, FileNameExt, LogQueue};
use replication::disk::{GroupWrite, LogWrite, UNKNOWN_END};
use replication::{GroupId, LogId};

use super::manifest::{GroupManifest, Manifest};
use super::record::{self, Label, Record};
use super::{Log, file_ids, node_state};
use crate::error::damage;

/// A batch ends with its manifest, and then the engine's checksum.
const CHECKSUM_LEN: usize = 4;
const WRITE_LEN: usize = 4 << 20;

/// What is intact in a log's files.
pub struct Salvage {
    dir: PathBuf,
    manifest: Manifest,
    node_state: Option<Record>,
    /// By group, position and the number of the write.
    entries: BTreeMap<(GroupId, LogId, u64), Place>,
}

struct Place {
    file: FileId,
    bytes: Range<usize>,
}

impl Salvage {
    /// Changes nothing. It fails as damaged if the log cannot show how much it has lost.
    pub fn search(dir: &Path) -> io::Result<Self> {
        let (files, mut node_state) = (file_ids(dir)?, node_state::read_copy(dir)?);
        let appended = files.iter().filter(|file| file.queue == LogQueue::Append);
        let newest_file = appended.map(|file| file.seq).max();
        let (mut entries, mut manifest) = (BTreeMap::new(), None);
        let copied = node_state.as_ref().map_or(0, |record| record.serial);
        node_state = node_state.filter(node_state::has_state);
        let mut last_write = copied;
        for file in files {
            let contents = fs_err::read(file.build_file_path(dir))?;
            Record::check_labels(&contents)?;
            for (record, bytes) in Record::all_in(&contents) {
                let serial = record.serial;
                last_write = last_write.max(serial);
                match record.label {
                    Label::Entry { group, id, .. } => {
                        entries.insert((group, id, serial), Place { file, bytes });
                    }
                    Label::NodeState => {
                        node_state = node_state.filter(|it| it.serial > serial).or(Some(record));
                    }
                    Label::Manifest if file.queue == LogQueue::Append => {
                        // After the end of one file, only the next can have a write.
                        let next = file.seq + u64::from(bytes.end + CHECKSUM_LEN == contents.len());
                        manifest = manifest
                            .filter(|(it, _): &(Record, bool)| it.serial > serial)
                            .or(Some((record, Some(next) >= newest_file)));
                    }
                    Label::Manifest => {}
                }
            }
        }
        // A crash may have torn one more write, which was never acknowledged.
        let (manifest, _) = manifest
            .filter(|(record, is_at_the_end)| *is_at_the_end && last_write <= record.serial + 1)
            .ok_or_else(|| damage("the log's last write is lost"))?;
        let mut manifest = Manifest::decode(&manifest)?;
        if copied > manifest.serial {
            manifest.note_truncation();
        }
        if node_state.as_ref().map(|record| record.serial) < manifest.node_state {
            return Err(damage("both copies of the grant and the topology are lost"));
        }
        Ok(Self { dir: dir.to_owned(), manifest, node_state, entries })
    }

    /// Fills an empty log. It does not get the bootstrap mark.
    pub fn write_to(&self, log: &Log) -> io::Result<()> {
        let mut batch = LogBatch::default();
        // Every group begins with all its entries lost, so that each manifest of the new log is true.
        for (&group, listed) in &self.manifest.groups {
            let mut empty = GroupManifest::default();
            (empty.state, empty.lost_end) =
                (listed.state.clone(), listed.lost_end.max(listed.last()));
            log.manifest.lock().groups.insert(group, empty);
        }
        for (&group, listed) in &self.manifest.groups {
            let place = |index| {
                let id = listed.id_at(index)?;
                let copies = (group, id, listed.cleared_in)..=(group, id, self.manifest.serial);
                self.entries.range(copies).next_back().map(|(_, place)| place)
            };
            let backwards = listed.indexes.clone().rev();
            let end = backwards.clone().find(|&it| place(it).is_some()).map_or(0, |it| it + 1);
            let gap = backwards.filter(|&index| index < end).find(|&index| place(index).is_none());
            let kept = gap.map_or(listed.indexes.start.min(end), |index| index + 1)..end;
            if kept.end - kept.start < listed.indexes.end - listed.indexes.start {
                let (partition, had) = (group.0, &listed.indexes);
                tracing::error!(partition, ?had, ?kept, "log entries are damaged");
            }
            let mut places = kept.filter_map(place).peekable();
            while places.peek().is_some() {
                let (mut entries, mut len) = (Vec::new(), 0);
                while let Some(Place { file, bytes }) = places.next_if(|_| len < WRITE_LEN) {
                    let mut record = vec![0; bytes.len()];
                    File::open(file.build_file_path(&self.dir))?
                        .read_exact_at(&mut record, bytes.start as u64)?;
                    entries.push(record::unwrap(&record)?);
                    len += bytes.len();
                }
                let state = listed.state.clone();
                let write = GroupWrite {
                    group,
                    clear: false,
                    entries,
                    compact_below: None,
                    state,
                    forgets_loss: false,
                };
                log.write(LogWrite { node_state: None, groups: vec![write] }, &mut batch)?;
            }
            // Those writes have made the new log grow, but have brought nothing back.
            if listed.lost_end == Some(UNKNOWN_END) {
                log.manifest.lock().groups.entry(group).or_default().lost_end = listed.lost_end;
            }
        }
        let node_state = self.node_state.as_ref().map(|record| record.payload.clone());
        log.write(LogWrite { node_state, groups: Vec::new() }, &mut batch).map(drop)
    }
}
