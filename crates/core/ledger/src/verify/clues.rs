//! Lets a proof find repeated steps and unfounded returns in one reading, however long the archive is.
//!
//! Both searches compare decisions that may lie years apart. By itself, a proof reads the archive again for each share
//! of them that fits in memory, so its time is quadratic. Instead it can hand out a *clue* for each thing to compare.
//! Its caller has a disk, brings the clues with the same hash together, and so finds the *leads*, the hashes whose clues disagree. Nearly always
//! there are none. Otherwise the proof then searches as usual, but only among those, so the verdict is the same.

use std::collections::BTreeSet;

const KIND_BITS: u32 = 2;
/// So many cannot all be innocent: a trillion steps give about 100,000 by chance.
const LEADS_MAX: usize = 1 << 20;

/// A keyed hash in the high bits, and a kind in the lowest two.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Clue(pub u64);

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// A step's key, which no other may have.
    Key,
    /// What a decision leaves to be returned.
    Offer,
    /// What a return was derived from. Some decision must offer it, and no other return may need it.
    Need,
}

impl Clue {
    fn hash(self) -> u64 {
        self.0 >> KIND_BITS
    }
}

/// The hashes whose clues do not agree.
#[derive(Debug, Default)]
pub struct Leads(BTreeSet<u64>);

impl Leads {
    /// Takes some clues, which must include all that have the hash of any of them.
    pub fn add_among(&mut self, clues: &mut [Clue]) {
        clues.sort_unstable();
        for alike in clues.chunk_by(|one, next| one.hash() == next.hash()) {
            let count =
                |kind| alike.iter().filter(|it| it.0 % (1 << KIND_BITS) == kind as u64).count();
            let [keys, offers, needs] = [Kind::Key, Kind::Offer, Kind::Need].map(count);
            if (keys > 1 || needs > offers.min(1)) && self.0.len() < LEADS_MAX {
                self.0.insert(alike[0].hash());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Which decisions a proof compares by itself.
#[derive(Debug)]
pub(super) enum Search {
    All,
    /// None. These clues have yet to be taken.
    ByClues(Vec<Clue>),
    Among(Leads),
}

impl Search {
    /// Whether the proof itself must look at the thing with this hash.
    pub fn includes(&mut self, kind: Kind, hash: impl FnOnce() -> u64) -> bool {
        let clue = || Clue(hash() << KIND_BITS | kind as u64);
        match self {
            Self::All => true,
            Self::ByClues(clues) => {
                clues.push(clue());
                false
            }
            Self::Among(Leads(hashes)) => hashes.contains(&clue().hash()),
        }
    }

    pub fn gives_clues(&self) -> bool {
        matches!(self, Self::ByClues(_))
    }
}
