//! What each member has paid and received between two cut-offs, and what it had on hold at the second.
//!
//! Like the positions, the sums are updated with every posting, and each partition reports its share.
//!
//! Invariant: a member's `net` and `issued`, and the opening balances of its new accounts, add up to the
//! change in its position. The members' `net` adds up to zero.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::MemberId;

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct MemberTotals {
    /// Each leg counts by itself, also if it lies between two accounts of this member.
    pub debits: Turnover,
    pub credits: Turnover,
    /// The fundings, less the withdrawals.
    pub issued: i128,
    /// Held money is still the payer's, and is part of its balance.
    pub held: i128,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Turnover {
    pub sum: i128,
    pub count: u64,
}

impl Turnover {
    /// Only a corrupt share can make a sum wrap around, and the checksums of the messages catch that.
    pub fn add(&mut self, Self { sum, count }: Self) {
        *self = Self { sum: self.sum.wrapping_add(sum), count: self.count.wrapping_add(count) };
    }
}

impl MemberTotals {
    pub fn net(&self) -> i128 {
        self.credits.sum.wrapping_sub(self.debits.sum)
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct CutoffTotals {
    /// Whether the period may have postings from before the switch of the rules, which are not counted.
    pub is_partial: bool,
    /// A member whose totals are all zero may be left out.
    pub members: BTreeMap<MemberId, MemberTotals>,
}

impl CutoffTotals {
    pub fn plus(mut self, share: Self) -> Self {
        self.is_partial |= share.is_partial;
        for (member, part) in share.members {
            let totals = self.members.entry(member).or_default();
            totals.debits.add(part.debits);
            totals.credits.add(part.credits);
            totals.issued = totals.issued.wrapping_add(part.issued);
            totals.held = totals.held.wrapping_add(part.held);
        }
        self
    }
}
