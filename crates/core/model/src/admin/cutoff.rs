//! Cut-offs: every member's position at the end of one epoch.
//!
//! No transfer is half done between two epochs, so a cut-off holds both legs of a transfer or
//! neither, and adds up to zero. No transfer waits for it and no account is visited, because each
//! member's sum is updated with every posting.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{CutoffTotals, MemberId};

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

/// A cut-off as a caller is told of it: what is stored, and what follows from the cut-off before.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CutoffReport {
    pub cutoff: Cutoff,
    /// For each of the positions, the member's balance in the cut-off before, or 0 if it had none.
    pub previous_balances: BTreeMap<MemberId, i128>,
    /// A cut-off from before [`Rules::PAYMENTS`](crate::Rules::PAYMENTS) has none. Otherwise each
    /// position has its own.
    pub totals: Option<CutoffTotals>,
}

impl CutoffReport {
    pub fn new(cutoff: Cutoff, previous: Option<&Cutoff>) -> Self {
        let previous_balance = |&member| {
            (member, previous.and_then(|it| it.positions.get(&member)).map_or(0, |it| it.balance))
        };
        let previous_balances = cutoff.positions.keys().map(previous_balance).collect();
        Self { cutoff, previous_balances, totals: None }
    }

    /// Takes the totals of the members that it shows.
    pub fn with_totals(mut self, all: Option<&CutoffTotals>) -> Self {
        self.totals = all.map(|all| {
            let own = |&member| (member, all.members.get(&member).copied().unwrap_or_default());
            CutoffTotals { members: self.positions.keys().map(own).collect(), ..*all }
        });
        self
    }

    /// A member is shown only its own part, and an operator all of it.
    pub fn part_for(&self, member: Option<MemberId>) -> Self {
        let Some(member) = member else { return self.clone() };
        let previous = self.previous_balances.get(&member).map(|&balance| (member, balance));
        let previous_balances = previous.into_iter().collect();
        Self { cutoff: self.cutoff.as_shown_to(member), previous_balances, totals: None }
            .with_totals(self.totals.as_ref())
    }
}

impl Deref for CutoffReport {
    type Target = Cutoff;

    fn deref(&self) -> &Cutoff {
        &self.cutoff
    }
}
