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
    pub fn push(&mut self, notice: DecisionNotice, epoch: Epoch, position: ArchiveOffset) {
        if self.newer.index.len() >= self.generation_len {
            self.dropped = self.older.decisions.last;
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.decisions = Decisions { since: position, ..Decisions::default() };
            self.newer.index.clear();
        }
        self.newer.decisions.last = epoch;
        self.newer.push(notice, self.generation_len);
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
    full_pages: Vec<Arc<Vec<DecisionNotice>>>,
    /// It is not shared, so that adding a decision takes no atomic operation.
    last_page: Vec<DecisionNotice>,
}

impl Decisions {
    fn at(&self, place: u32) -> &DecisionNotice {
        let page = self.full_pages.get(place as usize / PAGE_LEN);
        &page.map_or(&self.last_page, |page| page)[place as usize % PAGE_LEN]
    }

    fn push(&mut self, notice: DecisionNotice) {
        self.last_page.push(notice);
        if self.last_page.len() == PAGE_LEN {
            let full = mem::replace(&mut self.last_page, Vec::with_capacity(PAGE_LEN));
            self.full_pages.push(Arc::new(full));
        }
    }
}

impl Generation {
    fn get(&self, id: TransferId) -> Option<DecisionNotice> {
        let is_it = |&place: &u32| self.decisions.at(place).decision.transfer.id == id;
        self.index.find(self.hasher.hash_one(id), is_it).map(|&place| *self.decisions.at(place))
    }

    fn push(&mut self, notice: DecisionNotice, final_len: usize) {
        let Self { decisions, index, hasher } = self;
        let place = index.len();
        decisions.push(notice);
        let hash_of = |&place: &u32| hasher.hash_one(decisions.at(place).decision.transfer.id);
        index.reserve(final_len.saturating_sub(place), hash_of);
        index.insert_unique(hash_of(&(place as u32)), place as u32, hash_of);
    }
}

impl From<Decisions> for Generation {
    fn from(Decisions { since, last, full_pages, last_page }: Decisions) -> Self {
        let decisions = Decisions { since, last, ..Decisions::default() };
        let mut generation = Self { decisions, ..Self::default() };
        let notices = || full_pages.iter().flat_map(|page| page.iter()).chain(&last_page);
        let len = notices().count();
        notices().for_each(|&notice| generation.push(notice, len));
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
