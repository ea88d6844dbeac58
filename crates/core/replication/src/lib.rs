//! Raft replication across two sites and a witness, with automatic failover and no split brain.
//!
//! Each partition has one Raft group, with two voters and a learner in each site, and the witness
//! as the fifth voter. raft-rs does the elections and log matching. This crate adds three things:
//! the witness gate, the grant and restart recovery. It does no I/O, reads no clock and knows
//! nothing about money. Timeouts affect only how soon it recovers, and never safety.
//!
//! Read docs/design/replication.md first. [`Replicator`] is the entry point.
//!
//! | Module | What it holds |
//! |---|---|
//! | `replicator` | The public interface, the filtering of incoming packets, and the poll loop |
//! | `replica` | One Raft replica: elections, log replication, the witness gate, ReadIndex |
//! | `failover` | The witness, the grant, and restart recovery |
//! | `liveness` | Heartbeats, failure detection and incarnation numbers |
//! | `log` | The log in memory, its control entries, and writes to the write-ahead log |
//! | `topology` | The machines, placement, quorums, draining and rebalancing |
//! | `status` | Routing to leaders, and what operators are told |
//! | `cluster_view` | The node's view of the cluster, which all its groups share |
//! | `packet`, `disk` | What goes over the network, and what goes to the disk |
//! | `offline` | What a disaster recovery reads from and writes to a stopped node's log |
//! | `rules`, `tuning` | The list of safety rules, and the timeouts and size limits |

mod cluster_view;
pub mod disk;
mod failover;
mod liveness;
mod log;
pub mod offline;
mod packet;
mod replica;
mod replicator;
mod rules;
#[cfg(feature = "simulation")]
pub mod simulation;
mod status;
mod topology;
mod tuning;

pub use liveness::clock::Time;
pub use log::config::{Applied, LogId};
pub use log::dependencies::CommitDependency;
pub use packet::Packet;
pub use replicator::{Effect, Replicator};
pub use status::overview::{GroupOverview, Mode, NodeOverview, Overview};
pub use status::routes::Route;
pub use topology::drain::{DrainState, Maintenance};
pub use topology::group_config::Move;
pub use topology::machines::{Change, ChangeRefused};
pub use topology::{
    Address, GroupId, Location, Machine, NODES_MAX, NodeId, Site, Topology, TopologyError,
};
pub use tuning::Tuning;
