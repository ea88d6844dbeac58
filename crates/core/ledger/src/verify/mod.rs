//! Online verification: every replica yields an image at the end of the same epoch, for `proof` to
//! check.
//!
//! No transfer is half done between two epochs, so the images of all partitions must add up. Healthy
//! replicas of one partition yield the same image. Unlike a cut-off, this leaves no trace that a
//! member could see.

pub(crate) mod clues;
pub(crate) mod payments;
pub(crate) mod proof;
mod repeats;
mod state_digest;
pub(crate) mod totals;
