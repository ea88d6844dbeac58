//! The rulings that a home still remembers: a newer and an older generation.
//!
//! They are megabytes, and copying or growing that much at once stops a partition for longer than a
//! transfer may take. So rulings lie in small pages that an image shares, and each index is made at its
//! full size and used over and over.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::{fmt, mem};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::{ArchivePosition, Ruling, TransferId};

const PAGE_LEN: usize = 256;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Recent {
    newer: Generation,
    older: Generation,
    generation_len: usize,
}

impl Recent {
    /// Remembers at least the last `recall` rulings.
    pub fn new(recall: usize) -> Self {
        Self { newer: Generation::default(), older: Generation::default(), generation_len: recall }
    }

    pub fn emptied_at(&self, position: ArchivePosition) -> Self {
        let empty = Generation::from(Rulings { since: position, pages: Vec::new() });
        Self { newer: empty.clone(), older: empty, ..*self }
    }

    /// Every decision from this position of the archive on is here.
    pub fn since(&self) -> ArchivePosition {
        self.older.rulings.since
    }

    pub fn get(&self, id: TransferId) -> Option<Ruling> {
        self.newer.get(id).or_else(|| self.older.get(id))
    }

    /// The decision is new, and lies at `position` in the archive.
    pub fn push(&mut self, ruling: Ruling, position: ArchivePosition) {
        if self.newer.index.len() >= self.generation_len {
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.rulings = Rulings { since: position, pages: Vec::new() };
            self.newer.index.clear();
        }
        self.newer.push(ruling, self.generation_len);
    }
}

#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(from = "Rulings", into = "Rulings")]
struct Generation {
    rulings: Rulings,
    /// Places among the rulings, found by ID.
    index: HashTable<u32>,
    hasher: RandomState,
}

/// Every decision from a position in the archive up to the next generation's.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Rulings {
    since: ArchivePosition,
    pages: Vec<Arc<Vec<Ruling>>>,
}

impl Rulings {
    fn at(&self, place: u32) -> &Ruling {
        &self.pages[place as usize / PAGE_LEN][place as usize % PAGE_LEN]
    }
}

impl Generation {
    fn get(&self, id: TransferId) -> Option<Ruling> {
        let is_it = |&place: &u32| self.rulings.at(place).decision.transfer.id == id;
        self.index.find(self.hasher.hash_one(id), is_it).map(|&place| *self.rulings.at(place))
    }

    fn push(&mut self, ruling: Ruling, final_len: usize) {
        let Self { rulings, index, hasher } = self;
        let place = index.len();
        if place.is_multiple_of(PAGE_LEN) {
            rulings.pages.push(Arc::new(Vec::with_capacity(PAGE_LEN)));
        }
        Arc::make_mut(&mut rulings.pages[place / PAGE_LEN]).push(ruling);
        let hash_of = |&place: &u32| hasher.hash_one(rulings.at(place).decision.transfer.id);
        index.reserve(final_len.saturating_sub(place), hash_of);
        index.insert_unique(hash_of(&(place as u32)), place as u32, hash_of);
    }
}

impl From<Rulings> for Generation {
    fn from(Rulings { since, pages }: Rulings) -> Self {
        let mut generation = Self { rulings: Rulings { since, pages: Vec::new() }, ..Self::default() };
        let len = pages.iter().map(|page| page.len()).sum();
        pages.iter().flat_map(|page| page.iter()).for_each(|&ruling| generation.push(ruling, len));
        generation
    }
}

impl From<Generation> for Rulings {
    fn from(generation: Generation) -> Self {
        generation.rulings
    }
}

/// The index differs from run to run, and the simulator's traces must not.
impl fmt::Debug for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rulings.fmt(formatter)
    }
}
