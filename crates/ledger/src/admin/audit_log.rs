//! The register: every order that an operator has given, with its outcome, and every cut-off.
//!
//! One partition keeps it, so there is one audit log in one order, and one place that knows whether an ID is new.
//! Invariant: an ID is taken up once, and its entry is written when the last partition has reported on it.
//! It only grows, so it lives in persistent collections, which a checkpoint shares rather than copies.

use rpds::{RedBlackTreeMapSync, VectorSync};
use serde::{Deserialize, Serialize};

use crate::{
    Action, AuditEntry, Cutoff, Deed, Epoch, Map, MemberId, Order, OrderId, Origin, PartitionId, Position,
    Refusal, Signature,
};

/// Any more are ignored, and come again.
const IN_PROGRESS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Register {
    entries: VectorSync<AuditEntry>,
    /// Each finished order's place in `entries`, and the call that brought it about.
    finished: RedBlackTreeMapSync<OrderId, (usize, Origin)>,
    cutoffs: VectorSync<Cutoff>,
    in_progress: Map<OrderId, InProgress>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
struct InProgress {
    order: Order,
    first_call: Origin,
    latest_call: Origin,
    reports_left: usize,
    /// The shares so far, if the order is for a cut-off.
    cutoff: Option<Cutoff>,
}

pub(crate) enum Intake {
    /// The caller carries it out.
    New,
    Finished,
    /// It is under way, or there is no room for it.
    Waits,
}

impl Register {
    pub const KEEPER: PartitionId = PartitionId(0);

    /// What was done under an ID, and the call that brought it about.
    pub fn outcome(&self, id: OrderId) -> Option<(Deed, Origin)> {
        self.finished.get(&id).map(|&(place, origin)| (self.entries[place].deed, origin))
    }

    /// With no number, the latest.
    pub fn cutoff(&self, number: Option<Epoch>) -> Option<&Cutoff> {
        let Some(Epoch(number)) = number else { return self.cutoffs.last() };
        self.cutoffs.get(usize::try_from(number.checked_sub(1)?).ok()?)
    }

    pub fn entries_after(&self, number: u64) -> impl Iterator<Item = AuditEntry> {
        (usize::try_from(number).unwrap_or(usize::MAX)..self.entries.len()).map(|place| self.entries[place])
    }

    pub(crate) fn ops_in_progress(&self) -> usize {
        self.in_progress.len()
    }

    /// A new order needs so many `reports`. If it is for a cut-off, it ends `epoch`.
    pub(crate) fn take(
        &mut self,
        call: Origin,
        order: Order,
        reports: usize,
        cutoff_number: Epoch,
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
        let cutoff = (order.action == Action::CutOff).then(|| Cutoff {
            number: cutoff_number,
            asked_at_unix_ms: order.signature.at_unix_ms,
            ..Cutoff::default()
        });
        let in_progress =
            InProgress { order, first_call: call, latest_call: call, reports_left: reports, cutoff };
        self.in_progress.insert(order.id, in_progress);
        Intake::New
    }

    pub(crate) fn add_position(&mut self, cutoff_number: Epoch, member: MemberId, share: Position) {
        let (_, cutoff) = self.cutoff_in_progress(cutoff_number);
        cutoff.total += share.balance;
        let position = cutoff.positions.entry(member).or_default();
        position.balance += share.balance;
        position.opening_balance += share.opening_balance;
    }

    /// Returns the ID of the cut-off's order.
    pub(crate) fn add_issuer(&mut self, cutoff_number: Epoch, share: i128) -> OrderId {
        let (id, cutoff) = self.cutoff_in_progress(cutoff_number);
        cutoff.total += share;
        *cutoff.issuer.get_or_insert(0) += share;
        id
    }

    fn cutoff_in_progress(&mut self, cutoff_number: Epoch) -> (OrderId, &mut Cutoff) {
        let mut cutoffs = self.in_progress.iter_mut().filter_map(|(&id, it)| Some((id, it.cutoff.as_mut()?)));
        cutoffs.find(|(_, cutoff)| cutoff.number == cutoff_number).expect("only an order ends an epoch")
    }

    /// Counts one partition's report. After the last, returns the call that waits for the outcome.
    pub(crate) fn report(&mut self, id: OrderId, refusal: Option<Refusal>) -> Option<Origin> {
        self.in_progress[&id].reports_left -= 1;
        if self.in_progress[&id].reports_left > 0 {
            return None;
        }
        let InProgress { order, first_call, latest_call, cutoff, .. } = self.in_progress.swap_remove(&id)?;
        let deed = match order.action {
            Action::Change(change) => Deed::Changed { id, change, refusal },
            Action::CutOff => {
                // Each partition reports its epochs in order, so cut-offs finish in order.
                self.cutoffs.push_back_mut(cutoff?);
                Deed::CutOff { id, cutoff: Epoch(self.cutoffs.len() as u64) }
            }
        };
        self.finished.insert_mut(id, (self.entries.len(), first_call));
        self.write(order.signature, deed);
        Some(latest_call)
    }

    pub(crate) fn write(&mut self, signature: Signature, deed: Deed) {
        self.entries.push_back_mut(AuditEntry { number: self.entries.len() as u64 + 1, signature, deed });
    }
}
