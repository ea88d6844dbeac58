//! The basis of a later step: the earlier decision from which its gateway derived it.
//!
//! Decisions never change, so a gateway's copy is normally right. But a disaster recovery executes the
//! last epochs again, and they may end differently. A return that is still in the log would then pay
//! back a transfer that never settled.
//!
//! Invariant: the home votes a later step new only if it sees the earlier decision itself, in its dedup
//! window, or if the gateway read that decision in a part of the archive that is stable. While epochs
//! are executed again, the stable epoch stays at or before the last one that both histories share.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::encoding::with_frame;
use crate::{
    ArchiveOffset, Epoch, Partition, Placement, StepAction, StepDecision, StepKey, StepRequest,
    Timestamp,
};

/// A hash of a decision. It is keyed, so that no member can make two decisions that share one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct StepDigest(#[serde(with = "crate::encoding::fixed::word")] pub(crate) u64);

impl StepDecision {
    pub fn digest(&self, placement: &Placement) -> StepDigest {
        StepDigest(with_frame(|frame| self.write(frame), |bytes| placement.hash(bytes)))
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Basis {
    /// The number of the earlier step.
    pub number: u8,
    pub digest: StepDigest,
    /// Where its record is, if the archive supplied it.
    pub at: Option<ArchiveOffset>,
    /// If it is a hold, when that expires. The payer's partition finds the hold by this.
    pub expires: Option<Timestamp>,
}

impl Basis {
    pub fn of(earlier: &StepDecision, at: Option<ArchiveOffset>, placement: &Placement) -> Self {
        let (number, digest) = (earlier.step.key().number, earlier.digest(placement));
        Self { number, digest, at, expires: earlier.expires() }
    }
}

/// How far the archive is stable, by the admin partition's announcements.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct StableArchive {
    end: ArchiveOffset,
    /// Where each later epoch that wrote records ends.
    unstable: VecDeque<(Epoch, ArchiveOffset)>,
}

impl StableArchive {
    pub fn through(end: ArchiveOffset) -> Self {
        Self { end, unstable: VecDeque::new() }
    }

    pub fn note_end(&mut self, epoch: Epoch, end: ArchiveOffset) {
        if end > self.unstable.back().map_or(self.end, |&(_, last)| last) {
            self.unstable.push_back((epoch, end));
        }
    }

    pub fn note_stable(&mut self, stable: Epoch) {
        while let Some((_, end)) = self.unstable.pop_front_if(|(epoch, _)| *epoch <= stable) {
            self.end = end;
        }
    }
}

impl Partition {
    /// Whether the step follows from a decision of this ledger's history, or needs none.
    pub(crate) fn has_sound_basis(&self, StepRequest { step, basis, .. }: &StepRequest) -> bool {
        let key = step.key();
        let Some(basis) = basis else { return key.number == 0 };
        if matches!(step.action, StepAction::Return { previous, .. } if previous != basis.digest) {
            return false;
        }
        match self.recent_step(StepKey { number: basis.number, ..key }) {
            Some(earlier) => earlier.decision.digest(&self.placement()) == basis.digest,
            None => basis.at.is_some_and(|at| at < self.state.payments.stable_archive.end),
        }
    }
}
