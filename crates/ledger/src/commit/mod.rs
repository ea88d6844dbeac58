//! x

pub(crate) mod barrier;
pub(crate) mod channel;
pub(crate) mod channels;
pub(crate) mod coordinator;
pub(crate) mod dedup_window;
pub(crate) mod early_ack;
pub(crate) mod expected_credits;
pub(crate) mod id_claims;
pub(crate) mod reservations;
