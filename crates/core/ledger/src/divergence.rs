//! How a replica says that it has found a wrong result.

use crate::Epoch;

/// Proof that some replica has computed a wrong result, most likely because its memory is corrupt.
/// The replica that finds it must stop, and start again from its checkpoint.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Divergence {
    #[error("another partition's message contradicts this replica's state")]
    Message,
    #[error("this replica's result for epoch {0} differs from the one in its log")]
    Receipt(Epoch),
    #[error("this replica's result for epoch {0} differs from those of most other replicas")]
    Outvoted(Epoch),
    #[error("the messages that the partitions received in epoch {0} are not those that were sent")]
    Traffic(Epoch),
    #[error("the log's epochs or receipts are out of order at epoch {0}")]
    Log(Epoch),
    #[error(
        "an account, a decision, an entry or a message in this replica's memory does not match its check value"
    )]
    CheckValue,
    #[error("the receipt that this replica was about to log for epoch {0} is corrupt")]
    Seal(Epoch),
    #[error("an epoch number in this replica's memory is corrupt")]
    EpochNumber,
    #[error("this replica's result for epoch {0} differs from the older release's; put that back")]
    OlderRelease(Epoch),
}
