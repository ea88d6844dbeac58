//! The latest verification and the latest backup cut that have been asked for. Each request may be repeated.

use model::{CutTag, VerifyId};
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The latest verification, and the epoch in which it began.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Round {
    pub id: VerifyId,
    pub epoch: Epoch,
}

impl Round {
    /// Begins a verification, unless the request is a repeat of the latest.
    pub fn begin(&mut self, id: VerifyId, epoch: Epoch) {
        if id != self.id {
            *self = Self { id, epoch };
        }
    }
}

/// The latest cut, and the epoch at whose end it was taken.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct LatestCut {
    pub(crate) tag: CutTag,
    pub epoch: Epoch,
}

impl LatestCut {
    /// Begins a cut, unless the request is a repeat of the latest.
    pub fn begin(&mut self, tag: CutTag, epoch: Epoch) {
        if tag != self.tag {
            *self = Self { tag, epoch };
        }
    }
}
