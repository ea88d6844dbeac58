//! The front: gRPC and HTTP with JSON, on one mutual-TLS port.
//!
//! It turns requests into [`service::Call`]s for a [`Backend`], and replies into responses. It
//! decides nothing about money. What it owes the rest of the node is that only well-formed calls of
//! a known caller get through, and only so many at a time. The interface is published in `proto/`.

pub mod admin_json;
mod admission;
mod backend;
mod callers;
mod connection;
mod fair_executor;
mod follow;
mod grpc;
mod http;
mod listener;
mod served_ledger;

pub use backend::{Backend, Responder};
pub use http::postings::{CSV_HEADER, DecisionJson, FeedJson, StatementJson, csv_row};
pub use http::{AccountJson, TransferResult};
pub use listener::serve;
pub use served_ledger::ServedLedger;
