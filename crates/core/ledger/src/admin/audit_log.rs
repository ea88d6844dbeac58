//! The audit log: every act of an operator with its outcome, and every cut-off.
//!
//! Only the admin partition keeps it. There is therefore one log in one order, and one place that
//! deduplicates the operations' IDs.
//!
//! What was written before [`Rules::OVERSIGHT`](crate::Rules::OVERSIGHT) stays in memory, in persistent
//! collections, which a checkpoint shares instead of copying. The rest is in `archived_log`.

use std::ops::Deref;

use model::{
    AdminOpId, AdminOutcome, Approval, ArchiveOffset, Attribution, AuditAction, AuditEntry, Cutoff,
    CutoffNumber, CutoffReport, CutoffTotals, MemberId, PartitionId, Record, Sealed, StepKey,
    Upgrade,
};
use rpds::{RedBlackTreeMapSync, VectorSync};
use serde::{Deserialize, Serialize};

use crate::{Admin, Books, CallRef, RecentOutcome};

/// The part of the audit log that lies in memory.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct AuditLog {
    entries: VectorSync<Sealed<(u64, Attribution, AuditAction)>>,
    /// For each finished operation, its place in `entries` and the call that caused it.
    finished: RedBlackTreeMapSync<AdminOpId, (usize, CallRef)>,
    cutoffs: VectorSync<Sealed<Cutoff>>,
}

impl AuditLog {
    /// The admin partition, which keeps the audit log.
    pub const ADMIN_PARTITION: PartitionId = PartitionId::ADMIN;

    pub(crate) fn entry_count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub(crate) fn cutoff_count(&self) -> u64 {
        self.cutoffs.len() as u64
    }

    fn outcome(&self, key: StepKey) -> Option<RecentOutcome> {
        let &(place, origin) = self.finished.get(&{ key.id })?;
        let outcome = self.entries[place].2.outcome().filter(|it| it.key() == key)?;
        Some(RecentOutcome { outcome, origin: Some(origin) })
    }

    fn cutoff(&self, number: u64) -> Option<&Cutoff> {
        self.cutoffs.get(usize::try_from(number.checked_sub(1)?).ok()?).map(Deref::deref)
    }

    /// A cut-off for a caller, without its totals. A member is shown only its own position.
    pub(crate) fn cutoff_report(
        &self,
        CutoffNumber(number): CutoffNumber,
        member: Option<MemberId>,
    ) -> Option<CutoffReport> {
        let cutoff = self.cutoff(number)?;
        let cutoff = member.map_or_else(|| cutoff.clone(), |member| cutoff.as_shown_to(member));
        Some(CutoffReport::new(cutoff, self.cutoff(number - 1)))
    }

    pub(crate) fn entries_after(&self, number: u64) -> impl Iterator<Item = AuditEntry> {
        (usize::try_from(number).unwrap_or(usize::MAX)..self.entries.len()).map(|place| {
            let (number, attribution, action) = self.entries[place].clone().open();
            AuditEntry { number, attribution, action, recorded: None, approval: None }
        })
    }
}

/// The audit log is empty except in the admin partition.
impl Admin {
    pub fn audit_entry_count(&self) -> u64 {
        self.audit_log.entry_count() + self.oversight.log.entries.len()
    }

    /// The latest cut-off that the audit log has, or 0.
    pub fn audited_cutoff(&self) -> CutoffNumber {
        let archived = self.oversight.log.cutoffs.len();
        CutoffNumber(self.audit_log.cutoff_count() + archived)
    }

    /// What was done under this key, unless that lies below [`Self::outcomes_window_start`] in the archive.
    pub fn recent_outcome(&self, key: StepKey) -> Option<RecentOutcome> {
        let recent = self.oversight.log.window.get(key);
        recent.or_else(|| self.audit_log.outcome(key))
    }

    pub fn outcomes_window_start(&self) -> ArchiveOffset {
        self.oversight.log.window.since()
    }

    /// Whether nothing was done under this key, given a lookup that found nothing below `absent_below`.
    /// If that ended before the window begins, a funding could lie in between, and be paid twice.
    pub(crate) fn is_unaudited(&self, key: StepKey, absent_below: ArchiveOffset) -> bool {
        self.oversight.log.window.continues(absent_below) && self.recent_outcome(key).is_none()
    }

    pub(crate) fn write_cutoff(
        &mut self,
        books: &mut Books,
        cutoff: Cutoff,
        totals: Option<CutoffTotals>,
    ) {
        let in_memory = &mut self.audit_log.cutoffs;
        if self.oversight.is_off() {
            if let Some(totals) = totals {
                books.state.payments.cutoff_totals.insert_mut(cutoff.number, totals.into());
            }
            return in_memory.push_back_mut(cutoff.into());
        }
        let log = &mut self.oversight.log;
        let previous = log.latest_cutoff.as_ref().map(|latest| &latest.cutoff);
        let previous = previous.or_else(|| in_memory.last().map(Deref::deref));
        let report = CutoffReport::new(cutoff, previous).with_totals(totals.as_ref());
        log.push_cutoff(report, &mut books.records);
    }

    /// Stores an outcome under its ID. Its entry must be the next to be written.
    pub(crate) fn write_outcome(
        &mut self,
        books: &mut Books,
        outcome: AdminOutcome,
        origin: CallRef,
    ) -> RecentOutcome {
        let (recent, epoch) =
            (RecentOutcome { outcome, origin: Some(origin) }, books.epoch().next());
        if self.oversight.is_off() {
            let log = &mut self.audit_log;
            log.finished.insert_mut(outcome.key().id, (log.entries.len(), origin));
        } else {
            let offset = books.records.push(&Record::AdminDecided(outcome));
            self.oversight.log.window.push(recent, epoch, offset);
        }
        recent
    }

    pub(crate) fn write_audit_entry(
        &mut self,
        books: &mut Books,
        attribution: Attribution,
        approval: Option<Approval>,
        action: AuditAction,
    ) {
        let (number, recorded) = (self.audit_entry_count() + 1, Some(books.time()));
        if self.oversight.is_off() {
            self.audit_log.entries.push_back_mut((number, attribution, action).into());
        } else {
            let entry = AuditEntry { number, attribution, action, recorded, approval };
            self.oversight.log.push_entry(&entry, &mut books.records);
        }
    }

    /// In the admin partition, writes the audit entry of each of an epoch's switches that raises the
    /// rules.
    pub(crate) fn audit_upgrades(&mut self, books: &mut Books, upgrades: Vec<Upgrade>) {
        let mut reached = books.rules();
        for Upgrade { rules, attribution } in upgrades {
            if let Some(attribution) = attribution
                && books.id() == AuditLog::ADMIN_PARTITION
                && rules > reached
            {
                self.write_audit_entry(books, attribution, None, AuditAction::Upgraded { rules });
            }
            reached = reached.max(rules);
        }
    }
}
