//! Online verification: every replica yields an image at the end of the same epoch, for `proof` to
//! check.
//!
//! No transfer is half done between two epochs, so the images of all partitions must add up. Healthy
//! replicas of one partition yield the same image. Unlike a cut-off, this leaves no trace that a
//! member could see.

pub(crate) mod evidence;
mod payments;
pub(crate) mod proof;
mod repeats;
pub(crate) mod sketch;
pub(crate) mod totals;

use serde::{Deserialize, Serialize};

use crate::{CheckpointImage, Epoch, Partition};

/// A random number chosen by whoever asks for a verification.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct VerifyId(pub u64);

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

/// A partition as it was at the end of a verification's epoch. See [`crate::Proof`].
#[derive(Clone, Debug)]
pub struct VerifyImage {
    pub id: VerifyId,
    pub image: CheckpointImage,
}

impl Partition {
    /// The latest verification that has begun here.
    pub fn verify_id(&self) -> VerifyId {
        self.state.verify.id
    }

    /// The image that was made since the last call, if any. Its records may not have been taken for
    /// the archive yet.
    pub fn take_verify_image(&mut self) -> Option<Box<VerifyImage>> {
        self.verify_image.take()
    }
}
