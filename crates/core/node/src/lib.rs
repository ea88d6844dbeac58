//! One node's decisions: its replicas, the partitions it leads, and its gateway.
//!
//! There is no I/O here, no clock and no randomness. [`Input`]s go into [`Node::step`], and
//! [`Node::poll`] yields [`Effect`]s. `server` runs this under threads and sockets, and `sim` under
//! a fake network, clock and disk.
//!
//! A transfer's way: `gateway` screens it and sends its two halves; each `leader` puts its half in
//! the log; every `replica` applies it; the leader's `channel_sender` carries the vote to the
//! credit partition, whose ruling goes back to the gateway. `resolver` sends a lost half again.

mod admin;
mod apply;
mod channel_sender;
mod config;
pub mod disk;
mod duplicate_waiters;
mod entry;
mod gateway;
mod leader;
mod message;
mod node;
mod outbox;
mod query_handler;
mod read_index;
mod replica;
mod resolver;
mod status;
mod tuning;

pub use apply::ApplyTask;
pub use config::Config;
pub use entry::commands;
pub use message::{LeaderRequest, Message};
pub use node::{CallId, Effect, Input, Node};
pub use replication::Time;
pub use tuning::{Bounds, Tuning};

/// Its order of iteration does not depend on the hash's random seed, so a simulation replays
/// exactly.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// Each partition is one replicated log.
fn group(partition: ledger::PartitionId) -> replication::GroupId {
    replication::GroupId(partition.0)
}
