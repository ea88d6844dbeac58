//! Cut-offs: every member's position at one instant, taken while transfers continue. The algorithm
//! is a Chandy-Lamport snapshot over the channels.
//!
//! Each partition has one *open* cut-off, and cut-off N holds everything that happened while N or
//! an earlier one was open. Both legs of a transfer belong to the cut-off that was open in the
//! credit partition when it committed. Otherwise a cut-off could hold one leg without the other,
//! and would not add up to zero.
//!
//! A partition that hears of a new cut-off opens it at once, and says so on every channel before it
//! sends anything else. Channels keep their order, so nothing in the old cut-off can depend on the
//! new one. Once a partition has heard from all the others, no debit of the old cut-off is still to
//! come.
//!
//! No transfer waits and no account is visited, because each member's sum is updated with every
//! posting.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Map, MemberId, PartitionId, Placement};

/// The number of a cut-off. The first is 1.
#[derive(
    Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize,
)]
pub struct CutoffNumber(pub u64);

impl fmt::Display for CutoffNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cutoff {
    pub number: CutoffNumber,
    pub asked_at_unix_ms: u64,
    /// The sum of every balance, including the issuer's. It should be zero, but it is really added
    /// up so that an error would show.
    pub total: i128,
    /// The other side of all opening balances and fundings. A member is not shown it.
    pub issuer: Option<i128>,
    pub positions: BTreeMap<MemberId, Position>,
}

/// Sums over one member's accounts. The difference between the two is the sum of its postings.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Position {
    pub balance: i128,
    pub opening_balance: i128,
}

impl Cutoff {
    pub fn as_shown_to(&self, member: MemberId) -> Self {
        let own = self.positions.get(&member).map(|&position| (member, position));
        Self { issuer: None, positions: own.into_iter().collect(), ..*self }
    }
}

/// One partition's sums: the current ones, and those of each earlier cut-off for which debits may
/// still arrive.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Positions {
    now: Sums,
    /// Oldest first.
    closing: VecDeque<Sums>,
    /// For each partition, the cut-off that was open there when it sent the last message applied
    /// here.
    heard: Vec<CutoffNumber>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Sums {
    pub cutoff_number: CutoffNumber,
    pub members: Map<MemberId, Position>,
    pub issuer: i128,
}

impl Positions {
    pub fn new(placement: Placement) -> Self {
        let now = Sums { cutoff_number: CutoffNumber(1), members: Map::default(), issuer: 0 };
        Self {
            heard: placement.all().map(|_| now.cutoff_number).collect(),
            now,
            closing: VecDeque::new(),
        }
    }

    pub fn open_cutoff(&self) -> CutoffNumber {
        self.now.cutoff_number
    }

    pub fn cutoff_of(&self, sender: PartitionId) -> CutoffNumber {
        self.heard[sender.index()]
    }

    /// The latest cut-off that will get no more postings here, or 0.
    pub fn closed_cutoff(&self) -> CutoffNumber {
        CutoffNumber(self.closing.front().unwrap_or(&self.now).cutoff_number.0 - 1)
    }

    pub fn issuer(&self) -> i128 {
        self.now.issuer
    }

    pub fn members(&self) -> impl Iterator<Item = (MemberId, Position)> {
        self.now.members.iter().map(|(&member, &position)| (member, position))
    }

    /// Adds a posting to the given cut-off and to every later one.
    pub fn post(&mut self, member: MemberId, change: i64, cutoff_number: CutoffNumber) {
        assert!(cutoff_number > self.closed_cutoff(), "a posting would change a finished cut-off");
        for sums in self
            .closing
            .iter_mut()
            .filter(|sums| sums.cutoff_number >= cutoff_number)
            .chain([&mut self.now])
        {
            sums.members.entry(member).or_default().balance += i128::from(change);
        }
    }

    /// Moves money from the issuer to a member.
    pub fn issue(&mut self, member: MemberId, change: i64) {
        self.post(member, change, self.now.cutoff_number);
        self.now.issuer -= i128::from(change);
    }

    pub fn open(&mut self, member: MemberId, balance: i64) {
        self.issue(member, balance);
        self.now.members[&member].opening_balance += i128::from(balance);
    }

    /// Opens the next cut-off. The caller must announce it to every partition, including this one.
    pub fn begin_next_cutoff(&mut self) -> CutoffNumber {
        self.closing.push_back(self.now.clone());
        self.now.cutoff_number.0 += 1;
        self.now.cutoff_number
    }

    /// Notes that `sender` has opened this cut-off. Returns the final sums of an earlier one, if
    /// `sender` was the last partition to leave it.
    pub fn hear(&mut self, sender: PartitionId, cutoff_number: CutoffNumber) -> Option<Sums> {
        self.heard[sender.index()] = cutoff_number;
        self.closing.pop_front_if(|sums| self.heard.iter().all(|&heard| heard > sums.cutoff_number))
    }
}
