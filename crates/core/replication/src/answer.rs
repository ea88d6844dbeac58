//! The news that a process has answered a heartbeat. A process that does not remember such an answer
//! has been reverted: see `replicator::duplicates`. The nodes pass the news on, and store it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::claim::Claim;
use crate::topology::NodeId;

/// Identifies one heartbeat of one incarnation. It is the sender's clock, adjusted so that it never
/// repeats.
pub type Stamp = Duration;

/// The fact that a process has echoed the heartbeat with this stamp, from the process of `to` that has
/// this claim.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Answer {
    pub to: NodeId,
    pub claim: Claim,
    pub stamp: Stamp,
    /// The incarnation of the witness that has reported this or passed it on, and may have made it up.
    pub by_witness: Option<u64>,
}

/// The answers that one incarnation of a node is known to have given.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Relayed {
    pub of: NodeId,
    pub incarnation: u64,
    pub answers: Vec<Answer>,
}

/// The newest heartbeat that a process has had from this incarnation of a node.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Heard {
    pub from: NodeId,
    pub incarnation: u64,
    pub stamp: Stamp,
}

impl Heard {
    /// Whether the process had by then heard the heartbeat that it has answered.
    pub fn covers(&self, answer: &Answer) -> bool {
        (self.from, self.incarnation) == (answer.to, answer.claim.incarnation)
            && answer.stamp <= self.stamp
    }
}
