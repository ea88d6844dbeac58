//! Online verification: picks one consistent instant of the whole ledger, at which every replica
//! yields an image for `proof` to check.
//!
//! The instant is a Chandy-Lamport snapshot. The admin partition sends a marker down every channel,
//! and so does each other partition when it first receives one. Channels keep their order. The
//! credits that a partition posted before it sent its markers are therefore exactly those whose
//! debits and decisions the others wrote before its marker arrived. Unlike a cut-off, this leaves
//! no trace that a member could see.
//!
//! Invariant: a partition yields its image when the last marker arrives. That is the same point in
//! the log on every replica, so healthy replicas are never reported as different.

pub(crate) mod evidence;
pub(crate) mod proof;
pub(crate) mod sketch;

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::{ArchiveOffset, CheckpointImage, Partition, PartitionId};

/// A random number chosen by whoever asks for a verification.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct VerifyId(pub u64);

/// One verification. A later round cancels an earlier one that is still open.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Round {
    number: u64,
    id: VerifyId,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct VerifyState {
    round: Round,
    sent_at: ArchiveOffset,
    heard_at: Vec<Option<ArchiveOffset>>,
}

impl VerifyState {
    pub fn round_number(&self) -> u64 {
        self.round.number
    }
}

/// Which of a partition's records are about transfers that had committed by the instant.
#[derive(Clone, Debug)]
pub(crate) struct VerifyCut {
    pub credits_below: ArchiveOffset,
    /// The same bound for debits and decisions, indexed by the transfer's credit partition.
    pub finishes_below: Vec<ArchiveOffset>,
}

/// A partition as it was at a verification's instant. See [`crate::Proof`].
#[derive(Clone, Debug)]
pub struct VerifyImage {
    pub id: VerifyId,
    pub image: CheckpointImage,
    pub(crate) cut: VerifyCut,
}

impl Partition {
    /// The latest verification that has begun here.
    pub fn verify_id(&self) -> VerifyId {
        self.state.verify.round.id
    }

    /// The image that was made since the last call, if any. Its records may not have been taken for
    /// the archive yet.
    pub fn take_verify_image(&mut self) -> Option<Box<VerifyImage>> {
        self.verify_image.take()
    }

    pub(crate) fn begin_verify(&mut self, id: VerifyId) {
        if id != self.verify_id() {
            self.enter_round(Round { number: self.state.verify.round.number + 1, id });
        }
    }

    pub(crate) fn receive_verify_marker(&mut self, sender: PartitionId, round: Round) {
        if round.number > self.state.verify.round.number {
            self.enter_round(round);
        }
        let (here, verify) = (self.archive_end(), &mut self.state.verify);
        if round != verify.round {
            return;
        }
        verify.heard_at[sender.index()] = Some(here);
        if let Some(finishes_below) = verify.heard_at.iter().copied().collect() {
            let cut = VerifyCut { credits_below: verify.sent_at, finishes_below };
            self.verify_image =
                Some(Box::new(VerifyImage { id: round.id, image: self.freeze(), cut }));
        }
    }

    fn enter_round(&mut self, round: Round) {
        let (sent_at, channels) = (self.archive_end(), &mut self.state.channels);
        let heard_at = channels.placement.all().map(|_| None).collect();
        channels
            .placement
            .all()
            .for_each(|to| channels.send_to(to, Message::VerifyMarker(channels.id, round)));
        self.state.verify = VerifyState { round, sent_at, heard_at };
    }
}
