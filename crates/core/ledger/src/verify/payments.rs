//! The parts of a proof about payments that no sketch can do, because they concern only a few of the
//! decisions: the holds that are still open, and the steps that a return was derived from.
//!
//! The open holds are known from the start. A return is met only after the step before it, so an archive
//! that has returns is read again, once for every [`RETURNS_MAX`] of them.

use std::collections::BTreeMap;
use std::mem;

use model::{
    AccountId, ArchiveOffset, Discrepancy, HoldEvent, HoldNews, Leg, Payment, Placement, Record,
    StepAction, StepDecision, StepDigest,
};

use crate::books::holds::{AccountSums, Holds};
use crate::verify::clues::{Kind, Search};

/// How many returns are checked in one reading. Two such sets take about 250 MB.
const RETURNS_MAX: usize = 1 << 22;

/// Hashes of what must turn up in the archive, each with the account to blame if it does not.
type Expected = BTreeMap<u64, AccountId>;

/// Checks that each open hold is what its payer was told when it was granted.
#[derive(Debug)]
pub(super) struct OpenHolds {
    pub funds: AccountSums,
    unannounced: Expected,
}

impl OpenHolds {
    pub fn of(holds: &Holds, key: &Placement, mut rest: impl FnMut()) -> Self {
        let mut unannounced = Expected::new();
        for ((expires, id), &Payment { debit, legs, reference, .. }) in holds.iter() {
            let terms = (expires, id, debit, legs.first(), legs.total(), reference);
            unannounced.insert(key.hash_encoded(&terms), debit);
            if unannounced.len().is_multiple_of(1024) {
                rest();
            }
        }
        Self { funds: holds.sums(), unannounced }
    }

    pub fn take_news(&mut self, news: &HoldNews, key: &Placement) {
        if let HoldEvent::Held { expires } = news.event {
            let terms =
                (expires, news.transfer, news.debit, news.first, news.total, news.reference);
            self.unannounced.remove(&key.hash_encoded(&terms));
        }
    }

    pub fn discrepancy(&self) -> Option<Discrepancy> {
        self.unannounced.values().min().copied().map(Discrepancy::Hold)
    }
}

/// Checks that each return follows from the step before it (P11).
#[derive(Debug)]
pub(super) struct Returns {
    room: usize,
    /// The returns whose earlier steps this reading seeks, and those that it gathers for the next.
    sought: Expected,
    gathered: Expected,
    /// The returns below this offset have been gathered.
    gathered_below: ArchiveOffset,
    unfounded: Option<AccountId>,
}

impl Returns {
    pub fn new() -> Self {
        let (sought, gathered, gathered_below, unfounded) = Default::default();
        Self { room: RETURNS_MAX, sought, gathered, gathered_below, unfounded }
    }

    pub fn take_record(
        &mut self,
        record: &Record,
        at: ArchiveOffset,
        key: &Placement,
        search: &mut Search,
    ) {
        let hash = |earlier: StepDigest, number: u8, rest: Payment| {
            key.hash_encoded(&(earlier, number, rest))
        };
        if (search.gives_clues() || !self.sought.is_empty())
            && let Some(earlier) = record.decision()
            && let Ok(rest) = earlier.returnable()
        {
            let offered = hash(earlier.digest(key), earlier.next_number(), rest);
            if search.includes(Kind::Offer, || offered) {
                self.sought.remove(&offered);
            }
        }
        if let Record::StepDecided(StepDecision { step, .. }) = record
            && let StepAction::Return { label, left, previous } = step.action
            && at >= self.gathered_below
            && self.gathered.len() < self.room
        {
            self.gathered_below = ArchiveOffset(at.0 + 1);
            let legs = Leg { amount: left, ..step.payment.legs.first() }.into();
            let rest = Payment { legs, ..step.payment };
            let needed = hash(previous, label.number, rest);
            let has_rival = search.includes(Kind::Need, || needed)
                && self.gathered.insert(needed, rest.debit).is_some();
            if has_rival || !step.is_well_formed() {
                self.unfounded.get_or_insert(rest.debit);
            }
        }
    }

    /// Ends a reading of the archive. Returns whether another is needed.
    pub fn end_reading(&mut self) -> bool {
        self.unfounded = self.unfounded.or(self.sought.values().min().copied());
        self.sought = mem::take(&mut self.gathered);
        !self.sought.is_empty()
    }

    pub fn discrepancy(&self) -> Option<Discrepancy> {
        self.unfounded.map(Discrepancy::Return)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        CallRef, Decision, FollowUp, Outcome, Preparation, ReturnId, StepOutcome, Timestamp,
        Transfer, TransferId,
    };

    fn returned(id: u64, key: &Placement) -> [Record; 2] {
        let (payer, payee) = (99.try_into().unwrap(), id.try_into().unwrap());
        let (id, amount, time) = (TransferId(id.into()), 5.try_into().unwrap(), Timestamp(1));
        let transfer = Transfer::new(id, payer, payee, amount).unwrap();
        let original = Decision { transfer, outcome: Outcome::Settled, time };
        let follow_up = FollowUp::Return(ReturnId([1; 16]), amount, Default::default());
        let mut preparation = Preparation::new(id, follow_up);
        preparation.found(original.into(), None);
        let step = preparation.absent(ArchiveOffset(0), CallRef(0), key).unwrap().step;
        let decision = StepDecision { step, outcome: StepOutcome::Settled, time };
        [Record::Decided(original), Record::StepDecided(decision)]
    }

    #[test]
    fn returns_that_do_not_fit_in_memory_together_are_all_checked() {
        let key = Placement { key: [7; 16], partitions: 1.try_into().unwrap() };
        for lost in 0..=5 {
            let kept = |id| returned(id, &key).into_iter().skip((id == lost).into());
            let archive: Vec<_> = (1..=5).flat_map(kept).collect();
            let (mut returns, mut readings) = (Returns { room: 2, ..Returns::new() }, 0);
            while readings == 0 || returns.end_reading() {
                for (at, record) in (0..).map(ArchiveOffset).zip(&archive) {
                    returns.take_record(record, at, &key, &mut Search::All);
                }
                readings += 1;
            }
            let blamed = lost.try_into().ok().map(Discrepancy::Return);
            assert_eq!((readings, returns.discrepancy()), (4, blamed));
        }
    }
}
