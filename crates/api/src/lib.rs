//! The front: gRPC and HTTP with JSON, on one mutual-TLS port.
//!
//! It turns requests into [`service::Call`]s for a [`Backend`], and replies into responses. It decides
//! nothing about money. What it owes the rest of the node is that only well-formed calls of a known
//! caller get through, and only so many at a time. The interface is published in `proto/`.

mod backend;
mod callers;
mod clerk;
mod connection;
mod follow;
mod grpc;
mod http;
mod machines;
pub mod office_json;
mod port;
mod problem;
mod served_ledger;
mod share;
pub mod text;
pub mod wire;

pub use backend::{Backend, Responder};
pub use follow::SIGN_OF_LIFE;
pub use http::postings::{CSV_HEADER, DecisionJson, FeedJson, StatementJson, csv_row};
pub use http::{AccountJson, TransferResult};
pub use port::serve;
pub use problem::Problem;
pub use served_ledger::ServedLedger;

/// The types and stubs that are generated from `proto/meridian/v1/ledger.proto`.
pub mod proto {
    tonic::include_proto!("meridian.v1");
}

/// The most calls in one message of a stream, and the most transfers in one HTTP batch.
pub const BATCH_MAX: usize = 1_000;

/// HTTP/2's window for a whole connection, at both ends. `h2` hangs up once its unread small frames, at up
/// to 256 bytes each, fill half of it. This leaves room for a frame for each call that may be in flight,
/// so that the backlog after a stall is not taken for an attack.
pub const CONNECTION_WINDOW: u32 = 2 * 256 * share::IN_FLIGHT_MAX as u32;
