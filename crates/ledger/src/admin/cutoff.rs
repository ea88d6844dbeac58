//! A cut-off: every member's position at one instant, taken while transfers flow.
//!
//! Time is divided into epochs, and cut-off N is all that happened in epochs up to N. A transfer belongs,
//! with both its legs, to the epoch in which its credit's partition committed it.
//!
//! A partition that hears of a new epoch enters it at once, and says so on every channel before it says
//! anything else. Channels keep order, so nothing of the old epoch can depend on the new one, and once a
//! partition has heard from all the others, no debit of the old epoch is still to come. Nobody waits, and
//! no account is visited: each member's sum is kept as the postings go by.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Map, MemberId, PartitionId, Placement};

/// From 1. It is also the number of the cut-off that ends it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Epoch(pub u64);

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Cutoff {
    pub number: Epoch,
    pub asked_at_unix_ms: u64,
    /// The sum of every balance, the issuer's included. It is added up, not assumed.
    pub total: i128,
    /// The other side of all opening balances and fundings. A member is not shown it.
    pub issuer: Option<i128>,
    pub positions: BTreeMap<MemberId, Position>,
}

/// Sums over one member's accounts. Its postings make up the difference between the two.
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

/// One partition's sums, now and at the end of each epoch whose last debits may be on their way.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Positions {
    now: Sums,
    /// Oldest first.
    closing: VecDeque<Sums>,
    /// For each partition, the epoch in which it sent the last message that was applied here.
    heard: Vec<Epoch>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Sums {
    pub cutoff_number: Epoch,
    pub members: Map<MemberId, Position>,
    pub issuer: i128,
}

impl Positions {
    pub fn new(placement: Placement) -> Self {
        let now = Sums { cutoff_number: Epoch(1), members: Map::default(), issuer: 0 };
        Self { heard: placement.all().map(|_| now.cutoff_number).collect(), now, closing: VecDeque::new() }
    }

    pub fn open_cutoff(&self) -> Epoch {
        self.now.cutoff_number
    }

    pub fn cutoff_of(&self, sender: PartitionId) -> Epoch {
        self.heard[sender.index()]
    }

    /// The latest epoch that will get no more postings here, or 0.
    pub fn closed_cutoff(&self) -> Epoch {
        Epoch(self.closing.front().unwrap_or(&self.now).cutoff_number.0 - 1)
    }

    pub fn issuer(&self) -> i128 {
        self.now.issuer
    }

    pub fn members(&self) -> impl Iterator<Item = (MemberId, Position)> {
        self.now.members.iter().map(|(&member, &position)| (member, position))
    }

    pub fn post(&mut self, member: MemberId, change: i64, cutoff_number: Epoch) {
        for sums in
            self.closing.iter_mut().filter(|sums| sums.cutoff_number >= cutoff_number).chain([&mut self.now])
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

    /// The caller tells every partition of the new epoch, this one included.
    pub fn begin_next_cutoff(&mut self) -> Epoch {
        self.closing.push_back(self.now.clone());
        self.now.cutoff_number.0 += 1;
        self.now.cutoff_number
    }

    /// Returns the final sums of an epoch, if `sender` was the last to leave it.
    pub fn hear(&mut self, sender: PartitionId, cutoff_number: Epoch) -> Option<Sums> {
        self.heard[sender.index()] = cutoff_number;
        self.closing.pop_front_if(|sums| self.heard.iter().all(|&heard| heard > sums.cutoff_number))
    }
}
