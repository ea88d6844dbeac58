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

mod admission;
mod causes;
mod clock;
mod cluster;
pub mod disk;
mod duty;
mod facts;
mod grant;
mod log;
mod machines;
mod members;
mod moves;
pub mod offline;
mod overview;
mod packet;
mod peers;
mod replica;
mod replicator;
mod report;
mod routes;
mod rules;
#[cfg(feature = "simulation")]
pub mod simulation;
mod story;
mod topology;
mod tuning;
mod voters;
mod witness;
mod writer;

pub use causes::Cause;
pub use clock::Time;
pub use duty::{Duty, Orders};
pub use facts::{Applied, Position};
pub use machines::{Change, ChangeRefused};
pub use members::Move;
pub use overview::{GroupOverview, Mode, NodeOverview, Overview};
pub use packet::Packet;
pub use replicator::{Effect, Replicator};
pub use routes::Route;
pub use topology::{Address, GroupId, Location, Machine, NODES_MAX, NodeId, Site, Topology, TopologyError};
pub use tuning::Tuning;
