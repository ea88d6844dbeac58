//! Makes a new log from what is intact in a damaged one, or in one of an earlier format.
//!
//! A group's entries must be consecutive, so the new log has the last unbroken run of them. If that
//! begins after the checkpoint, replication closes the gap. If the very last entries are gone, the new
//! log says where it once ended, so that restart recovery knows of the loss. The old log is kept, and a start
//! hands over what is intact in it as [remnants](super::Reader::add_remnants), for as long as the gap is open.
//!
//! Invariant: the new log has the terms, votes, grant and topology of the old one's manifest.

use std::collections::btree_map::Entry::Vacant;
use std::io;
use std::ops::Range;

use replication::GroupId;
use replication::disk::{Entry, GroupWrite, LogWrite, Remnants, UNKNOWN_END};

use super::Log;
use super::manifest::{GroupManifest, Manifest};

const WRITE_LEN: usize = 16 << 20;

/// A log as far as it can be read.
pub trait Salvage {
    fn manifest(&self) -> Manifest;

    fn node_state(&self) -> Option<Vec<u8>>;

    /// A listed entry, unless it is damaged.
    fn entry(&self, group: GroupId, index: u64) -> io::Result<Option<Entry>>;

    /// Fills an empty log, and returns whether that has every listed entry. It does not get the
    /// bootstrap mark.
    fn write_to(&self, log: &Log) -> io::Result<bool> {
        let (manifest, mut is_whole) = (self.manifest(), true);
        // Every group begins with all its entries lost, so that each manifest of the new log is true.
        for (&group, listed) in &manifest.groups {
            let empty = GroupManifest {
                state: listed.state.clone(),
                indexes: if listed.indexes.is_empty() { listed.indexes.clone() } else { 0..0 },
                spans: Vec::new(),
                lost_end: listed.lost_end.max(listed.last()),
            };
            log.appender.lock().manifest.groups.insert(group, empty);
        }
        for (&group, listed) in &manifest.groups {
            let mut backwards = Vec::new();
            for index in listed.indexes.clone().rev() {
                match self.entry(group, index)? {
                    Some(entry) => backwards.push(entry),
                    None if backwards.is_empty() => {}
                    None => break,
                }
            }
            if (backwards.len() as u64) < listed.indexes.end - listed.indexes.start {
                let kept =
                    backwards.last().zip(backwards.first()).map(|it| it.0.index..=it.1.index);
                let (partition, had) = (group.0, &listed.indexes);
                tracing::error!(partition, ?had, ?kept, "log entries are damaged");
                is_whole = false;
            }
            while !backwards.is_empty() {
                let (mut entries, mut len) = (Vec::new(), 0);
                while let Some(entry) = backwards.pop_if(|_| len < WRITE_LEN) {
                    len += entry.data.len();
                    entries.push(entry);
                }
                let (state, compact_below) = (listed.state.clone(), None);
                let write = GroupWrite {
                    group,
                    clear: false,
                    entries,
                    compact_below,
                    state,
                    forgets_loss: false,
                };
                log.write(LogWrite { node_state: None, groups: vec![write] })?;
            }
            // Those writes have made the new log grow, but have brought nothing back.
            if listed.lost_end == Some(UNKNOWN_END) {
                log.appender.lock().manifest.groups.entry(group).or_default().lost_end =
                    listed.lost_end;
            }
        }
        log.write(LogWrite { node_state: self.node_state(), groups: Vec::new() }).map(|_| is_whole)
    }
}

impl super::Reader {
    /// Adds each of the wanted entries that can be read. One that is there already stays.
    pub fn add_remnants(&self, group: GroupId, wanted: Range<u64>, remnants: &mut Remnants) {
        let Some(listed) = self.contents.manifest.groups.get(&group) else { return };
        for index in wanted.start.max(listed.indexes.start)..wanted.end.min(listed.indexes.end) {
            if let Vacant(place) = remnants.entry(index)
                && let Ok(Some(entry)) = self.entry(group, index)
            {
                place.insert(entry);
            }
        }
    }
}

impl Salvage for super::Reader {
    fn manifest(&self) -> Manifest {
        self.contents.manifest.clone()
    }

    fn node_state(&self) -> Option<Vec<u8>> {
        self.contents.node_state.clone()
    }

    fn entry(&self, group: GroupId, index: u64) -> io::Result<Option<Entry>> {
        let mut entries = Vec::new();
        let read = self.contents.locate(group, index..index + 1, 0).read_into(&mut entries);
        match read {
            Err(error) if !crate::error::is_damage(&error) => Err(error),
            _ => Ok(entries.pop()),
        }
    }
}
