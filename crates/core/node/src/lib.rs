//! Everything that one node decides: it joins the ledger's state machines to the Raft groups, and
//! serves clients' calls through its gateway.
//!
//! This crate does no I/O, reads no clock and draws no random numbers. [`Input`]s go into
//! [`Node::step`], and [`Node::poll`] returns [`Effect`]s. The `server` crate runs it with real
//! threads and sockets, and the simulator runs it with a fake network, clock and disk.
//!
//! A transfer passes through these modules:
//!
//! - `gateway` checks the caller and the ID, and sends the claim and the reservation to their
//!   partitions' leaders.
//! - `leader` proposes each of them to its log, and every `replica` applies what commits.
//! - `channel_sender` carries the resulting votes to the credit partition, which sends the decision
//!   to the gateway.
//! - `resolver` sends the claim or the reservation again if its vote does not arrive.

mod admin;
mod apply;
mod channel_sender;
mod config;
pub mod disk;
mod duplicate_waiters;
mod effect;
mod entry;
mod gateway;
mod leader;
mod message;
mod node;
mod outbox;
mod query;
mod query_handler;
mod read_index;
mod replica;
mod resolver;
mod status;
mod tuning;

pub use apply::ApplyTask;
pub use config::Config;
pub use effect::{CallId, Effect};
pub use entry::commands;
pub use message::{LeaderRequest, Message};
pub use node::{Input, Node};
pub use replication::Time;
pub use tuning::{Bounds, Tuning};

/// A hash map whose order of iteration does not depend on the hash's random seed, so that a
/// simulation replays exactly.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// Returns the Raft group that replicates a partition.
fn group(partition: ledger::PartitionId) -> replication::GroupId {
    replication::GroupId(partition.0)
}
