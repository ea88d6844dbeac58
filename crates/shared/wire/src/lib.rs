//! What a node's API and its clients must agree on: the protocol buffers, the errors, the text
//! forms of IDs and money, and the limits of a connection.
//!
//! Both ends use this code, so they cannot disagree. A bank links it with the Rust client, so it
//! must not depend on any part of the server.

pub mod checksum;
mod machines;
mod problem;
mod protobuf;
pub mod text;

use std::time::Duration;

pub use machines::machine_change;
pub use problem::{Class, Problem, refusal};
pub use protobuf::{
    Terms, cursor, decode_call, decode_feed_query, decode_payment, decode_reply, decode_transfer,
    encode_call, encode_reply, feed_query, open_accounts, page_limit, statement_query, time_span,
};

/// The types and stubs that are generated from `proto/meridian/v1/ledger.proto`.
pub mod proto {
    tonic::include_proto!("meridian.v1");

    /// The encoded `FileDescriptorSet`, for reflection.
    pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

/// The most calls in one message of a stream, and the most transfers in one batch.
pub const BATCH_MAX: usize = 1_000;

/// The most calls that one connection may have unanswered, or answered and not yet collected.
pub const IN_FLIGHT_MAX: usize = 16_384;

/// The HTTP/2 flow-control window for a whole connection, at both ends.
///
/// The `h2` crate closes a connection once its unread small frames, counted at up to 256 bytes
/// each, fill half of the window. This size allows one frame for each call that may be in flight,
/// so that the backlog after a stall is not mistaken for an attack.
pub const CONNECTION_WINDOW: u32 = 2 * 256 * IN_FLIGHT_MAX as u32;

/// A live feed sends an empty page this often, so that a client can tell a quiet feed from a failed
/// node.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
