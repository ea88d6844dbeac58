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

use model::{ArchiveOffset, StepAction, StepDecision, StepKey};
use serde::{Deserialize, Serialize};

use crate::{Books, Epoch, StepRequest};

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

impl Books {
    /// Whether the step follows from a decision of this ledger's history, or needs none.
    pub(crate) fn has_sound_basis(&self, StepRequest { step, basis, .. }: &StepRequest) -> bool {
        let key = step.key();
        let Some(basis) = basis else { return key.number == 0 };
        if matches!(step.action, StepAction::Return { previous, .. } if previous != basis.digest) {
            return false;
        }
        let (key, placement) = (StepKey { number: basis.number, ..key }, &self.state.placement);
        if self.state.payments.window.vouches_for(key, basis.digest.0) {
            return true;
        }
        let plain = (key.number == 0).then(|| self.recent_decision(key.id)).flatten();
        let plain = plain.map(|it| StepDecision::from(it.decision).digest(placement));
        let of_step =
            || self.state.payments.window.find(key).map(|it| it.decision.digest(placement));
        match plain.or_else(of_step) {
            Some(digest) => digest == basis.digest,
            None => basis.at.is_some_and(|at| at < self.state.payments.stable_archive.end),
        }
    }
}
