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
pub mod office_json;
mod port;
mod served_ledger;
mod share;

pub use backend::{Backend, Responder};
pub use http::postings::{CSV_HEADER, DecisionJson, FeedJson, StatementJson, csv_row};
pub use http::{AccountJson, TransferResult};
pub use port::serve;
pub use served_ledger::ServedLedger;
