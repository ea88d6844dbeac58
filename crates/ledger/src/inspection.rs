//! One instant of the whole ledger, at which every replica yields an image to be checked.
//!
//! The register's keeper sends a mark down every channel, and so does each partition when it first hears of
//! it. Channels keep order. So the credits that a partition made before it sent its marks are exactly those
//! whose debits and decisions the others wrote before they heard from it. Unlike a cut-off, this leaves
//! no trace that a member could see.
//! Invariant: a partition yields its sample on hearing the last mark, which is one point in its log.

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::{ArchivePosition, Image, Partition, PartitionId};

/// Chosen at random by whoever asks for an inspection.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct InspectionId(pub u64);

/// A later round ends an earlier one that is still open.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Round {
    number: u64,
    id: InspectionId,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Inspection {
    round: Round,
    sent_at: ArchivePosition,
    heard_at: Vec<Option<ArchivePosition>>,
}

impl Inspection {
    pub fn round_number(&self) -> u64 {
        self.round.number
    }
}

/// Which of a partition's records are about transfers that had committed by the instant.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub credits_below: ArchivePosition,
    /// For debits and decisions, by the partition of their credit.
    pub endings_below: Vec<ArchivePosition>,
}

/// A partition as an inspection found it. See [`crate::Proof`].
#[derive(Clone, Debug)]
pub struct Sample {
    pub inspection: InspectionId,
    pub image: Image,
    pub(crate) cut: Cut,
}

impl Partition {
    /// The last one that has begun here.
    pub fn inspection(&self) -> InspectionId {
        self.state.inspection.round.id
    }

    /// The sample that was made since the last call, if any. Its records may not have been taken yet.
    pub fn take_sample(&mut self) -> Option<Box<Sample>> {
        self.sample.take()
    }

    pub(crate) fn begin_inspection(&mut self, id: InspectionId) {
        if id != self.inspection() {
            self.enter_round(Round { number: self.state.inspection.round.number + 1, id });
        }
    }

    pub(crate) fn hear_of_inspection(&mut self, sender: PartitionId, round: Round) {
        if round.number > self.state.inspection.round.number {
            self.enter_round(round);
        }
        let (here, inspection) = (self.archive_end(), &mut self.state.inspection);
        if round != inspection.round {
            return;
        }
        inspection.heard_at[sender.index()] = Some(here);
        if let Some(endings_below) = inspection.heard_at.iter().copied().collect() {
            let cut = Cut { credits_below: inspection.sent_at, endings_below };
            self.sample = Some(Box::new(Sample { inspection: round.id, image: self.freeze(), cut }));
        }
    }

    fn enter_round(&mut self, round: Round) {
        let (sent_at, post) = (self.archive_end(), &mut self.state.post);
        let heard_at = post.placement.all().map(|_| None).collect();
        post.placement.all().for_each(|to| post.send_to(to, Message::Inspect(post.id, round)));
        self.state.inspection = Inspection { round, sent_at, heard_at };
    }
}
