//! The deduplication window: the most recent decisions, kept in memory.
//!
//! A transfer ID is looked up in the archive before its request is logged. This window covers the
//! decisions made between that lookup and the moment when the request is executed. It has two
//! generations, and the older is dropped when the newer is full.
//!
//! The window holds megabytes, and copying or growing that much at once would stall the partition.
//! So decisions lie in small pages that a checkpoint shares, and each hash index is allocated at
//! its full size and then reused.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::{fmt, mem};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::{ArchiveOffset, DecisionNotice, Epoch, TransferId};

const PAGE_LEN: usize = 256;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct DedupWindow {
    newer: Generation,
    older: Generation,
    generation_len: usize,
    /// The epoch of the last decision that has left the window.
    dropped: Epoch,
    /// The latest epoch that the admin partition has announced as stable.
    stable: Epoch,
}

impl DedupWindow {
    /// Remembers at least the last `window_len` decisions.
    pub fn new(window_len: usize) -> Self {
        Self {
            newer: Generation::default(),
            older: Generation::default(),
            generation_len: window_len,
            dropped: Epoch::default(),
            stable: Epoch::default(),
        }
    }

    pub fn emptied_at(&self, position: ArchiveOffset) -> Self {
        let empty = Generation::from(Decisions { since: position, ..Decisions::default() });
        Self { newer: empty.clone(), older: empty, dropped: Epoch::default(), ..*self }
    }

    /// The window holds every decision from this offset in the archive onwards.
    pub fn since(&self) -> ArchiveOffset {
        self.older.decisions.since
    }

    pub fn note_stable(&mut self, stable: Epoch) {
        self.stable = stable;
    }

    /// Whether this window and a lookup that searched the archive below `absent_below` have seen every
    /// decision between them.
    ///
    /// A lookup counts only for stable epochs, which are all that an archive holds. That matters only
    /// when a disaster recovery has epochs executed again. The lookup may then have searched records
    /// that were given up, and others may have been written at the same offsets since.
    pub fn continues(&self, absent_below: ArchiveOffset) -> bool {
        absent_below >= self.since() && self.dropped <= self.stable
    }

    pub fn get(&self, id: TransferId) -> Option<DecisionNotice> {
        self.newer.get(id).or_else(|| self.older.get(id))
    }

    /// Adds a new decision, which was made in `epoch` and lies at `position` in the archive.
    pub fn push(&mut self, ruling: DecisionNotice, epoch: Epoch, position: ArchiveOffset) {
        if self.newer.index.len() >= self.generation_len {
            self.dropped = self.older.decisions.last;
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.decisions = Decisions { since: position, ..Decisions::default() };
            self.newer.index.clear();
        }
        self.newer.decisions.last = epoch;
        self.newer.push(ruling, self.generation_len);
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(from = "Decisions", into = "Decisions")]
struct Generation {
    decisions: Decisions,
    /// The hash index from a transfer ID to its place in `decisions`.
    index: HashTable<u32>,
    hasher: RandomState,
}

/// Every decision from a position in the archive up to the next generation's.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Decisions {
    since: ArchiveOffset,
    /// The epoch of the last decision.
    last: Epoch,
    pages: Vec<Arc<Vec<DecisionNotice>>>,
}

impl Decisions {
    fn at(&self, place: u32) -> &DecisionNotice {
        &self.pages[place as usize / PAGE_LEN][place as usize % PAGE_LEN]
    }
}

impl Generation {
    fn get(&self, id: TransferId) -> Option<DecisionNotice> {
        let is_it = |&place: &u32| self.decisions.at(place).decision.transfer.id == id;
        self.index.find(self.hasher.hash_one(id), is_it).map(|&place| *self.decisions.at(place))
    }

    fn push(&mut self, ruling: DecisionNotice, final_len: usize) {
        let Self { decisions, index, hasher } = self;
        let place = index.len();
        if place.is_multiple_of(PAGE_LEN) {
            decisions.pages.push(Arc::new(Vec::with_capacity(PAGE_LEN)));
        }
        Arc::make_mut(&mut decisions.pages[place / PAGE_LEN]).push(ruling);
        let hash_of = |&place: &u32| hasher.hash_one(decisions.at(place).decision.transfer.id);
        index.reserve(final_len.saturating_sub(place), hash_of);
        index.insert_unique(hash_of(&(place as u32)), place as u32, hash_of);
    }
}

impl From<Decisions> for Generation {
    fn from(Decisions { since, last, pages }: Decisions) -> Self {
        let mut generation =
            Self { decisions: Decisions { since, last, pages: Vec::new() }, ..Self::default() };
        let len = pages.iter().map(|page| page.len()).sum();
        pages.iter().flat_map(|page| page.iter()).for_each(|&ruling| generation.push(ruling, len));
        generation
    }
}

impl From<Generation> for Decisions {
    fn from(generation: Generation) -> Self {
        generation.decisions
    }
}

/// Leaves out the index, whose random seed would make the simulator's traces differ between runs.
impl fmt::Debug for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.decisions.fmt(formatter)
    }
}
