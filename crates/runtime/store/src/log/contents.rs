//! The log as of its last durable write, and the reading of its entries.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use replication::disk::{Entry, StoredGroup, StoredLog};
use replication::{GroupId, LogId};

use super::in_parallel;
use super::manifest::Manifest;
use super::segment::{Segment, Stretch};
use crate::error::damage;

pub struct Contents {
    pub manifest: Manifest,
    pub node_state: Option<Vec<u8>>,
    /// Oldest first.
    pub segments: Vec<Segment>,
    /// See [`witness`](super::witness).
    pub is_witness: bool,
}

/// Where some consecutive entries are.
pub struct Located {
    group: GroupId,
    stretches: Vec<Stretch>,
    /// The index of the entry after them, if that is listed and wanted but is in no segment.
    missing: Option<u64>,
}

impl Contents {
    pub fn lists(&self, group: GroupId, index: u64) -> bool {
        self.manifest.groups.get(&group).is_some_and(|it| it.indexes.contains(&index))
    }

    /// Finds the listed entries among the wanted ones: at least one, and then no more than `bytes_max`.
    pub fn locate(&self, group: GroupId, wanted: Range<u64>, bytes_max: usize) -> Located {
        let (mut located, mut bytes) = (Located { group, stretches: Vec::new(), missing: None }, 0);
        for (span, origin) in self.manifest.groups.get(&group).into_iter().flat_map(|it| it.spans())
        {
            let mut rest = span.start.max(wanted.start)..span.end.min(wanted.end);
            while !rest.is_empty() {
                let find =
                    |it: &Segment| it.stretch((group, origin), rest.clone(), bytes_max - bytes);
                let Some(mut stretch) = self.segments.iter().rev().find_map(find) else {
                    return Located { missing: Some(rest.start), ..located };
                };
                bytes += stretch.places.iter().map(|place| place.len()).sum::<usize>();
                rest.start = stretch.indexes().end;
                if bytes > bytes_max && stretch.places.len() + located.stretches.len() > 1 {
                    stretch.places.pop();
                }
                located.stretches.push(stretch);
                if bytes > bytes_max {
                    return located;
                }
            }
        }
        located
    }

    /// Finds the listed entries from the checkpoint's on.
    pub fn locate_from(&self, group: GroupId, checkpoint_index: Option<u64>) -> Located {
        self.locate(group, checkpoint_index.unwrap_or(0)..u64::MAX, usize::MAX)
    }

    /// Returns the entries that follow the checkpoints, in which a group that has none is listed with
    /// `None`. Also returns the groups that have a gap between their checkpoint and their entries.
    ///
    /// It fails as damaged if any of those entries cannot be read. A salvage can then keep the rest.
    /// The witness's entries stay on the disk.
    pub fn load(
        &self,
        checkpoints: &BTreeMap<GroupId, Option<u64>>,
    ) -> io::Result<(StoredLog, Vec<GroupId>)> {
        let listed: Vec<_> = self.manifest.groups.iter().collect();
        let groups = in_parallel(&listed, |&(&group, listed), _| {
            let (mut entries, checkpoint) = (Vec::new(), checkpoints.get(&group).copied());
            if !self.is_witness {
                self.locate_from(group, checkpoint.flatten()).read_into(&mut entries)?;
            }
            Ok(StoredGroup { group, state: listed.state.clone(), entries })
        })?;
        let lost_ends = listed.iter().filter_map(|&(&group, it)| Some((group, it.lost_end?)));
        let gaps = listed.iter().filter(|(group, listed)| {
            checkpoints.get(group).is_some_and(|&it| listed.indexes.start > index_after(it))
        });
        let (bootstrap, node_state) = (self.manifest.bootstrap, self.node_state.clone());
        let (lost_ends, remnants) = (lost_ends.collect(), BTreeMap::new());
        let stored = StoredLog { bootstrap, node_state, groups, lost_ends, remnants };
        Ok((stored, gaps.map(|(group, _)| **group).collect()))
    }
}

impl Located {
    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub fn up_to_the_gap(self) -> Self {
        Self { missing: None, ..self }
    }

    /// Counts the entries of a file that has lost its name as missing.
    pub fn up_to_a_deleted_file(mut self) -> io::Result<Self> {
        for (place, stretch) in self.stretches.iter().enumerate() {
            if stretch.is_file_deleted()? {
                self.missing = Some(stretch.first);
                self.stretches.truncate(place);
                break;
            }
        }
        Ok(self)
    }

    /// If an entry is damaged or missing, it stops there and fails.
    pub fn read_into(&self, entries: &mut Vec<Entry>) -> io::Result<()> {
        for stretch in &self.stretches {
            entries.reserve(stretch.places.len());
            stretch
                .indexes()
                .try_for_each(|index| stretch.entry(index).map(|it| entries.push(it)))?;
        }
        let lack =
            |index| damage(format!("the log lacks entry {index} of partition {}", self.group.0));
        self.missing.map(lack).map_or(Ok(()), Err)
    }
}

pub fn index_after(checkpoint_index: Option<u64>) -> u64 {
    checkpoint_index.unwrap_or(LogId::ORIGIN.index) + 1
}
