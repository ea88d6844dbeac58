//! The audit log: every admin operation with its outcome, and every cut-off.
//!
//! Only the admin partition keeps it. There is therefore one log in one order, and one place that
//! deduplicates the operations' IDs.
//!
//! Invariant: an ID is accepted once, and its entry is written when the last partition concerned
//! has reported. Accepting an ID twice would, for example, let a retried funding credit the account
//! twice.
//!
//! The log only grows, so it lives in persistent collections, which a checkpoint shares instead of
//! copying.

use rpds::{RedBlackTreeMapSync, VectorSync};
use serde::{Deserialize, Serialize};

use crate::{
    AdminAction, AdminOp, AdminOpId, Attribution, AuditAction, AuditEntry, CallRef, Cutoff,
    CutoffNumber, Map, MemberId, PartitionId, Position, Refusal,
};

/// The most operations that may be in progress. Further ones are ignored until they are resent.
const IN_PROGRESS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct AuditLog {
    entries: VectorSync<AuditEntry>,
    /// For each finished operation, its place in `entries` and the call that caused it.
    finished: RedBlackTreeMapSync<AdminOpId, (usize, CallRef)>,
    cutoffs: VectorSync<Cutoff>,
    in_progress: Map<AdminOpId, InProgress>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
struct InProgress {
    order: AdminOp,
    first_call: CallRef,
    latest_call: CallRef,
    reports_left: usize,
    /// The sum of the partitions' shares so far, if the operation is a cut-off.
    cutoff: Option<Cutoff>,
}

pub(crate) enum Intake {
    /// The ID is new, and the caller must carry the operation out.
    New,
    Finished,
    /// The operation is in progress, or there is no room for it.
    Waits,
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

    pub fn entries_after(&self, number: u64) -> impl Iterator<Item = AuditEntry> {
        (usize::try_from(number).unwrap_or(usize::MAX)..self.entries.len())
            .map(|place| self.entries[place])
    }

    pub(crate) fn ops_in_progress(&self) -> usize {
        self.in_progress.len()
    }

    /// Accepts an operation unless its ID is known. It will finish after this many `reports`. If it
    /// is a cut-off, it gets `cutoff_number`.
    pub(crate) fn take(
        &mut self,
        call: CallRef,
        order: AdminOp,
        reports: usize,
        cutoff_number: CutoffNumber,
    ) -> Intake {
        if self.finished.contains_key(&order.id) {
            return Intake::Finished;
        }
        if let Some(known) = self.in_progress.get_mut(&order.id) {
            known.latest_call = call;
            return Intake::Waits;
        }
        if self.in_progress.len() >= IN_PROGRESS_MAX {
            return Intake::Waits;
        }
        let cutoff = (order.action == AdminAction::CutOff).then(|| Cutoff {
            number: cutoff_number,
            asked_at_unix_ms: order.attribution.at_unix_ms,
            ..Cutoff::default()
        });
        let in_progress = InProgress {
            order,
            first_call: call,
            latest_call: call,
            reports_left: reports,
            cutoff,
        };
        self.in_progress.insert(order.id, in_progress);
        Intake::New
    }

    pub(crate) fn add_position(
        &mut self,
        cutoff_number: CutoffNumber,
        member: MemberId,
        share: Position,
    ) {
        let (_, cutoff) = self.cutoff_in_progress(cutoff_number);
        cutoff.total += share.balance;
        let position = cutoff.positions.entry(member).or_default();
        position.balance += share.balance;
        position.opening_balance += share.opening_balance;
    }

    /// Adds a partition's share of the issuer's balance, and returns the ID of the operation that
    /// asked for the cut-off.
    pub(crate) fn add_issuer(&mut self, cutoff_number: CutoffNumber, share: i128) -> AdminOpId {
        let (id, cutoff) = self.cutoff_in_progress(cutoff_number);
        cutoff.total += share;
        *cutoff.issuer.get_or_insert(0) += share;
        id
    }

    fn cutoff_in_progress(&mut self, cutoff_number: CutoffNumber) -> (AdminOpId, &mut Cutoff) {
        let mut cutoffs =
            self.in_progress.iter_mut().filter_map(|(&id, it)| Some((id, it.cutoff.as_mut()?)));
        cutoffs
            .find(|(_, cutoff)| cutoff.number == cutoff_number)
            .expect("every cut-off has an admin operation")
    }

    /// Counts one partition's report. After the last, returns the call that waits for the outcome.
    pub(crate) fn report(&mut self, id: AdminOpId, refusal: Option<Refusal>) -> Option<CallRef> {
        self.in_progress[&id].reports_left -= 1;
        if self.in_progress[&id].reports_left > 0 {
            return None;
        }
        let InProgress { order, first_call, latest_call, cutoff, .. } =
            self.in_progress.swap_remove(&id)?;
        let action = match order.action {
            AdminAction::Change(change) => AuditAction::Changed { id, change, refusal },
            AdminAction::CutOff => {
                // Each partition reports its cut-offs in order, so they finish in order.
                let cutoff = cutoff?;
                assert_eq!(
                    cutoff.number.0,
                    self.cutoffs.len() as u64 + 1,
                    "a cut-off finished out of order"
                );
                self.cutoffs.push_back_mut(cutoff);
                AuditAction::CutOff { id, cutoff: CutoffNumber(self.cutoffs.len() as u64) }
            }
        };
        self.finished.insert_mut(id, (self.entries.len(), first_call));
        self.write(order.attribution, action);
        Some(latest_call)
    }

    pub(crate) fn write(&mut self, attribution: Attribution, action: AuditAction) {
        self.entries.push_back_mut(AuditEntry {
            number: self.entries.len() as u64 + 1,
            attribution,
            action,
        });
    }
}
