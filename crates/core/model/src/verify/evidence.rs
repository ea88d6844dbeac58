//! The result of a proof on one replica. It is small enough to send, however large the partition
//! is.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ArchiveDigest, ArchiveOffset, CutoffNumber, MemberId, PartitionId, Placement,
    Sketch, Suspects,
};

const MILESTONES_MAX: usize = 512;

/// All healthy replicas give the same evidence for the same point in their log.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Evidence {
    pub partition: PartitionId,
    /// The epoch at whose end it was taken. If two operators verify at once, one ID can stand for two
    /// epochs, and this tells them apart.
    pub round: u64,
    pub accounts: u64,
    pub postings: u64,
    pub archive_end: ArchiveOffset,
    /// Empty if the balances follow from the postings.
    pub discrepancies: Vec<Discrepancy>,
    pub rows: Sketch,
    /// A digest of everything in memory besides the accounts, such as the dedup window and the
    /// audit log.
    pub state: u64,
    pub archive: Milestones,
    pub legs: Legs,
    /// A digest of the records from the watermark on.
    pub recent: ArchiveDigest,
    /// Whether the records below the watermark were left out.
    pub is_partial: bool,
    /// Always 1. The command of a release that sampled the IDs compares it, as during an upgrade.
    #[serde(skip_deserializing, default = "every_id")]
    pub ids_per_sample: u64,
}

fn every_id() -> u64 {
    1
}

impl Evidence {
    /// Fills in what only the old records show, from a replica that has read them. If the recent records
    /// differ, so do the results' archives.
    pub fn completed_by(self, whole: &Self) -> Self {
        let Self { postings, mut discrepancies, archive, legs, .. } = whole.clone();
        discrepancies.retain(|it| !self.discrepancies.contains(it));
        Self {
            postings,
            discrepancies: [self.discrepancies, discrepancies].concat(),
            archive: if self.recent == whole.recent { archive } else { self.archive },
            legs: Legs { net: self.legs.net, loans: self.legs.loans, ..legs },
            is_partial: false,
            ..self
        }
    }
}

/// Something that one replica's own state and archive show to be wrong.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Discrepancy {
    #[error("the postings do not lead to the balance, for {0}")]
    Unexplained(Suspects),
    /// The first such account.
    #[error("account {0} is overdrawn past its limit")]
    PastLimit(AccountId),
    /// The first such member.
    #[error("the position of member {0} is not the sum of its accounts")]
    Position(MemberId),
    #[error("the issuer's balance is not the other side of the openings and fundings")]
    Issuer,
    /// The first such account.
    #[error("a hold on account {0} is not the one that was granted")]
    Hold(AccountId),
    /// The first such account.
    #[error("a return from account {0} does not follow from the steps before it")]
    Return(AccountId),
    /// One such ID.
    #[error("transfer {}, or a step of it, has been decided twice", as_uuid(*.0))]
    DecidedTwice(u128),
}

fn as_uuid(id: u128) -> String {
    let digits = format!("{id:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}

/// One partition's share of the transfers up to the end of some epoch. Double-entry
/// bookkeeping requires each field to add up to zero over all partitions.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Legs {
    /// The balances, the issuer's included.
    pub net: i128,
    /// Credit postings minus debit postings, filed under the debit account.
    pub unmatched: Sketch,
    /// Credit postings minus the decisions that say `settled`, filed in the same way. Notices, open
    /// holds and listed declines are set against their decisions here too.
    pub undecided: Sketch,
    /// The postings minus the totals of their cut-offs.
    pub uncounted: UncountedPostings,
    /// What the partition has borrowed of each capped member's headroom, unless that is zero.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub loans: BTreeMap<MemberId, i128>,
}

impl Legs {
    pub fn merge(&mut self, other: &Self) {
        self.net = self.net.saturating_add(other.net);
        self.unmatched.merge(&other.unmatched);
        self.undecided.merge(&other.undecided);
        self.uncounted.merge(&other.uncounted);
        self.add_loans(other.loans.iter().map(|(&member, &loan)| (member, loan)));
    }

    pub fn add_loans(&mut self, loans: impl Iterator<Item = (MemberId, i128)>) {
        for (member, loan) in loans {
            let sum = self.loans.remove(&member).unwrap_or(0).wrapping_add(loan);
            self.loans.extend((sum != 0).then_some((member, sum)));
        }
    }

    /// Says what is wrong if a member's loans do not cancel out, once every partition has been merged.
    pub fn loose_loan(&self) -> Option<String> {
        let (member, sum) = self.loans.first_key_value()?;
        Some(format!("the partitions' shares of the cap of member {member} are off by {sum}"))
    }

    /// Whether nothing is left over, once every partition has been merged.
    pub fn add_up(&self) -> bool {
        let nothing = Self { uncounted: self.uncounted.clone(), ..Self::default() };
        *self == nothing && self.uncounted.first_cutoff().is_none()
    }
}

/// Digests of an archive from its start up to a few evenly spaced positions, and up to its end.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Milestones {
    passed: Vec<(ArchiveOffset, u64)>,
    last: (ArchiveOffset, u64),
    steps: u64,
    /// How many times every other milestone has been dropped.
    thinnings: u32,
}

impl Milestones {
    pub fn pass(&mut self, key: &Placement, bytes: &[u8], end: ArchiveOffset) {
        self.last =
            (end, key.hash([self.last.1, key.hash(bytes)].map(u64::to_le_bytes).as_flattened()));
        self.steps += 1;
        if self.steps.is_multiple_of(1 << self.thinnings) {
            self.passed.push(self.last);
        }
        if self.passed.len() == MILESTONES_MAX {
            self.passed = self.passed.iter().copied().skip(1).step_by(2).collect();
            self.thinnings += 1;
        }
    }

    /// The bytes among which the first difference lies, if there is one.
    pub fn first_difference(&self, other: &Self) -> Option<Range<u64>> {
        let shared =
            self.passed.iter().rfind(|it| other.passed.contains(it)).map_or(0, |(at, _)| at.0);
        let next =
            |it: &Self| it.passed.iter().find(|(at, _)| at.0 > shared).unwrap_or(&it.last).0.0;
        (self.last != other.last).then(|| shared..next(self).max(next(other)))
    }
}

/// For each cut-off, the fingerprint of its postings less that of its totals, unless that is zero.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct UncountedPostings {
    periods: BTreeMap<CutoffNumber, i128>,
    /// The periods up to this one may have postings from before the rules kept totals.
    partial_through: CutoffNumber,
}

impl UncountedPostings {
    /// The first cut-off with wrong totals, once every partition has been merged. It may be the one that
    /// is still to be taken.
    pub fn first_cutoff(&self) -> Option<CutoffNumber> {
        self.periods.keys().copied().find(|&it| it > self.partial_through)
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.partial_through = self.partial_through.max(other.partial_through);
        other.periods.iter().for_each(|(&cutoff, &part)| self.add(cutoff, part));
    }

    pub fn add(&mut self, cutoff: CutoffNumber, part: i128) {
        let sum = self.periods.remove(&cutoff).unwrap_or(0).wrapping_add(part);
        self.periods.extend((sum != 0).then_some((cutoff, sum)));
    }

    pub fn subtract(&mut self, cutoff: CutoffNumber, is_partial: bool, totals: i128) {
        if is_partial {
            self.partial_through = self.partial_through.max(cutoff);
        }
        self.add(cutoff, totals.wrapping_neg());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_archive_keeps_few_milestones_and_they_still_close_in_on_a_difference() {
        let key = Placement { key: [7; 16], partitions: 1.try_into().unwrap() };
        let archive = |odd_step| {
            let mut milestones = Milestones::default();
            (0..100_000).for_each(|it| {
                milestones.pass(&key, &[(it == odd_step).into()], ArchiveOffset(it + 1))
            });
            milestones
        };
        let truth = archive(u64::MAX);
        assert!(truth.passed.len() < MILESTONES_MAX && truth.first_difference(&truth).is_none());
        for step in [0, 54_321, 99_999] {
            let range = archive(step).first_difference(&truth).unwrap();
            assert!(range.contains(&step) && range.end - range.start <= 256, "{step} in {range:?}");
        }
    }
}
