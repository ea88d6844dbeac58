//! The audit log: every admin operation with its outcome, and every cut-off.
//!
//! Only the admin partition keeps it. There is therefore one log in one order, and one place that
//! deduplicates the operations' IDs.
//!
//! The log only grows, so it lives in persistent collections, which a checkpoint shares instead of
//! copying.

use rpds::{RedBlackTreeMapSync, VectorSync};
use serde::{Deserialize, Serialize};

use crate::{
    AdminOpId, Attribution, AuditAction, AuditEntry, CallRef, Cutoff, CutoffNumber, CutoffReport,
    MemberId, PartitionId,
};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct AuditLog {
    entries: VectorSync<AuditEntry>,
    /// For each finished operation, its place in `entries` and the call that caused it.
    finished: RedBlackTreeMapSync<AdminOpId, (usize, CallRef)>,
    cutoffs: VectorSync<Cutoff>,
}

impl AuditLog {
    /// The admin partition, which keeps the audit log.
    pub const ADMIN_PARTITION: PartitionId = PartitionId(0);

    /// What was done under an ID, and the call that brought it about.
    pub fn outcome(&self, id: AdminOpId) -> Option<(AuditAction, CallRef)> {
        self.finished.get(&id).map(|&(place, origin)| (self.entries[place].action, origin))
    }

    /// The cut-off with this number, or the latest if no number is given.
    pub fn cutoff(&self, number: Option<CutoffNumber>) -> Option<&Cutoff> {
        let Some(CutoffNumber(number)) = number else { return self.cutoffs.last() };
        self.cutoffs.get(usize::try_from(number.checked_sub(1)?).ok()?)
    }

    /// The same cut-off for a caller, without its totals. A member is shown only its own position.
    pub(crate) fn cutoff_report(
        &self,
        number: Option<CutoffNumber>,
        member: Option<MemberId>,
    ) -> Option<CutoffReport> {
        let cutoff = self.cutoff(number)?;
        let cutoff = member.map_or_else(|| cutoff.clone(), |member| cutoff.as_shown_to(member));
        let previous = self.cutoff(Some(CutoffNumber(cutoff.number.0.saturating_sub(1))));
        let previous_balance = |&member| {
            (member, previous.and_then(|it| it.positions.get(&member)).map_or(0, |it| it.balance))
        };
        let previous_balances = cutoff.positions.keys().map(previous_balance).collect();
        Some(CutoffReport { cutoff, previous_balances, totals: None })
    }

    /// The numbers of the cut-offs after this one, oldest first.
    pub fn cutoffs_after(&self, after: CutoffNumber) -> impl Iterator<Item = CutoffNumber> {
        (after.0..self.cutoffs.len() as u64).map(|before| CutoffNumber(before + 1))
    }

    pub fn entries_after(&self, number: u64) -> impl Iterator<Item = AuditEntry> {
        (usize::try_from(number).unwrap_or(usize::MAX)..self.entries.len())
            .map(|place| self.entries[place])
    }

    pub(crate) fn write_cutoff(
        &mut self,
        id: AdminOpId,
        origin: CallRef,
        attribution: Attribution,
        cutoff: Cutoff,
    ) {
        let action = AuditAction::CutOff { id, cutoff: cutoff.number };
        self.cutoffs.push_back_mut(cutoff);
        self.write_outcome(id, origin, attribution, action);
    }

    pub(crate) fn write_outcome(
        &mut self,
        id: AdminOpId,
        origin: CallRef,
        attribution: Attribution,
        action: AuditAction,
    ) {
        self.finished.insert_mut(id, (self.entries.len(), origin));
        self.write(attribution, action);
    }

    pub(crate) fn write(&mut self, attribution: Attribution, action: AuditAction) {
        let number = self.entries.len() as u64 + 1;
        self.entries.push_back_mut(AuditEntry { number, attribution, action });
    }
}
