//! Two-phase commit of a transfer across partitions.
//!
//! - **Prepare.** The ID's partition claims the ID (`id_claims`, `dedup_window`), and the debit
//!   partition sets the amount aside (`reservations`). Each sends a vote to the credit partition.
//! - **Commit or abort.** The credit partition is the `coordinator`. When it has both votes, it
//!   posts the credit or declines the transfer, and sends a finish message to each partition that
//!   holds something for it.
//!
//! Every role is part of a replicated state machine, so the crash of a node does not lose the
//! coordinator, as it would in classic two-phase commit. Votes and finish messages travel over a
//! `channel`, which delivers each exactly once.
//!
//! The client is usually answered before the second phase has been logged (`early_ack`).
//! `expected_credits` and `barrier` are what make that safe.

pub(crate) mod barrier;
pub(crate) mod channel;
pub(crate) mod channels;
pub(crate) mod coordinator;
pub(crate) mod dedup_window;
pub(crate) mod early_ack;
pub(crate) mod expected_credits;
pub(crate) mod id_claims;
pub(crate) mod reservations;
