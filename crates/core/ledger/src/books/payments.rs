//! The state that [`Rules::PAYMENTS`] add to the books, with the latest decisions of steps.

use model::encoding::weighted_check;
use model::{
    ArchiveOffset, CutoffNumber, CutoffTotals, PaymentStep, Rules, Sealed, StepDecision, StepKey,
    StepOutcome, Timestamp,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::books::basis::StableArchive;
use crate::books::blocking::Blocks;
use crate::books::declines::DeclineLists;
use crate::books::dedup_window::{DedupWindow, Remembered};
use crate::books::holds::Holds;
use crate::books::quotas::Quotas;
use crate::books::skip_links::Ladders;
use crate::books::totals::RunningTotals;
use crate::{Books, CallRef, Epoch, RecentStep};

/// For each decision of its dedup window, a partition has this many slots for holds, and as many for
/// members' blocks. That makes 2^19, and a test that shrinks the window reaches these bounds too.
const SLOTS_PER_DECISION: usize = 16;

/// The replicated state that [`Rules::PAYMENTS`] add to a partition. It is stored only once they are on.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Payments {
    is_on: bool,
    /// The latest steps. They are three times the size of plain decisions, so they lie apart.
    pub(crate) window: DedupWindow<RecentStep>,
    pub(crate) stable_archive: StableArchive,
    pub holds: Holds,
    pub quotas: Quotas,
    pub blocks: Blocks,
    pub declines: DeclineLists,
    pub ladders: Ladders,
    pub running_totals: RunningTotals,
    /// Only the admin partition uses this.
    pub cutoff_totals: RedBlackTreeMapSync<CutoffNumber, Sealed<CutoffTotals>>,
}

impl Remembered for RecentStep {
    type Key = StepKey;

    fn key(&self) -> StepKey {
        self.decision.step.key()
    }

    fn check_value(&self) -> u64 {
        let StepDecision { ref step, outcome, time } = self.decision;
        check_value_of_step((step, outcome, time), self.origin)
    }
}

/// That of a [`RecentStep`], from its parts.
#[inline]
pub(crate) fn check_value_of_step(
    (step, outcome, time): (&PaymentStep, StepOutcome, Timestamp),
    origin: Option<CallRef>,
) -> u64 {
    let outcome = match outcome {
        StepOutcome::Settled => 0,
        StepOutcome::Held => 1,
        StepOutcome::Voided => 2,
        StepOutcome::Expired => 3,
        StepOutcome::Declined(reason) => 4 + reason as u64,
    };
    let form = outcome << 1 | u64::from(origin.is_some());
    weighted_check([step.check_value(), form, time.0, origin.map_or(0, |call| call.0)])
}

impl Payments {
    pub fn is_off(&self) -> bool {
        !self.is_on
    }

    /// Whether no step has this key, given a lookup that found none below `absent_below`.
    pub fn is_unused(&self, key: StepKey, absent_below: ArchiveOffset) -> bool {
        self.is_off() || self.window.continues(absent_below) && self.window.find(key).is_none()
    }

    pub fn window_start(&self) -> ArchiveOffset {
        self.window.since()
    }

    pub fn note_stable(&mut self, stable: Epoch) {
        self.window.note_stable(stable);
        self.stable_archive.note_stable(stable);
    }

    pub fn is_corrupt(&self) -> bool {
        self.window.is_corrupt()
    }

    /// Whether every step and every hold matches its check value. It visits them all.
    pub fn is_intact(&self) -> bool {
        self.window.is_intact() && self.holds.is_intact()
    }

    /// Leaves every step to the archive, which ends here. A restored ledger has all of it.
    pub fn cut_for_backup(&mut self, archive_end: ArchiveOffset) {
        self.window = self.window.emptied_at(archive_end);
        self.stable_archive = StableArchive::through(archive_end);
    }
}

impl Books {
    /// The step's decision, if that lies at or after [`Self::dedup_window_start`] in the archive.
    pub fn recent_step(&self, key: StepKey) -> Option<RecentStep> {
        let plain = (key.number == 0).then(|| self.recent_decision(key.id)).flatten();
        plain.map(RecentStep::from).or_else(|| self.state.payments.window.get(key))
    }

    /// Warms the CPU's cache with what [`Self::recent_step`] reads for these keys.
    pub fn prefetch_steps(&self, keys: impl Iterator<Item = StepKey> + Clone) {
        keys.clone().for_each(|key| self.prefetch_slots_of_step(key));
        self.state.payments.window.prefetch_decisions(keys);
    }

    #[inline]
    pub(crate) fn prefetch_slots_of_step(&self, key: StepKey) {
        self.prefetch_ids((key.number == 0).then_some(key.id).into_iter());
        self.state.payments.window.prefetch(std::iter::once(key));
    }

    /// Runs once an epoch has written its last record, and has switched the rules if it does.
    pub(crate) fn end_epoch_of_payments(&mut self) {
        if self.rules() < Rules::PAYMENTS {
            return;
        }
        let (archive_end, state) = (self.archive_end(), &mut self.state);
        if state.payments.is_off() {
            let window_len = state.dedup_window.least_len();
            state.payments = Payments {
                is_on: true,
                window: DedupWindow::new(window_len),
                holds: Holds::new(window_len * SLOTS_PER_DECISION),
                blocks: Blocks::new(window_len * SLOTS_PER_DECISION),
                declines: DeclineLists::new(state.time),
                running_totals: RunningTotals::new(!state.feeds.is_empty()),
                ..Payments::default()
            };
        }
        state.payments.stable_archive.note_end(state.epoch, archive_end);
    }
}

#[cfg(test)]
mod tests {
    use model::DeclineReason;

    use super::*;
    use crate::messages::codec::tests::requests;

    /// Every other value that differs from this one in one bit of its encoding.
    fn flipped<T>(value: T) -> impl Iterator<Item = T>
    where
        T: serde::Serialize + serde::de::DeserializeOwned + PartialEq,
    {
        let bytes = postcard::to_stdvec(&value).unwrap();
        (0..8 * bytes.len()).filter_map(move |bit| {
            let mut bytes = bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            postcard::from_bytes(&bytes).ok().filter(|other| *other != value)
        })
    }

    #[test]
    fn any_flipped_bit_in_a_step_changes_the_check_values_of_its_request_and_its_decision() {
        use StepOutcome::*;
        let outcomes = [Settled, Declined(DeclineReason::Overflow), Held, Voided, Expired];
        let of_decision = |RecentStep { decision: it, origin }| {
            check_value_of_step((&it.step, it.outcome, it.time), origin)
        };
        for (request, outcome) in requests().take(200).zip(outcomes.into_iter().cycle()) {
            assert!(flipped(request).count() > 200);
            assert!(flipped(request).all(|other| other.check_value() != request.check_value()));
            let decision = StepDecision { step: request.step, outcome, time: Timestamp(9) };
            let recent = RecentStep { decision, origin: request.basis.map(|_| request.origin) };
            assert!(flipped(recent).all(|other| of_decision(other) != of_decision(recent)));
        }
    }
}
