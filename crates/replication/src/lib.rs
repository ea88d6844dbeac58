//! Replicated logs across two sites and a witness.
//!
//! Each group is a Raft group with two voters and a spare in each site, and the witness as a fifth
//! voter. The two-site behaviour comes from what the witness is told and from who the voters are.
//! Nothing here does I/O or reads a clock, and no promise depends on a timeout.
//!
//! [`Replicator`] is the way in. Behind it, in an order fit for reading:
//!
//! | Module | Idea |
//! |---|---|
//! | `topology`, `members`, `voters` | who holds a group, and what makes a quorum |
//! | `peers`, `report`, `cluster` | who is alive, in which boot, and what each says of itself |
//! | `admission` | why every start is suspect, and how the suspicion ends |
//! | `grant`, `witness` | the one decision that lets a site go on alone |
//! | `facts`, `log` | what a log says of its own group, and how much of it is kept |
//! | `replica` | raft-rs, and around it elections, feeding, the gate, reads and changes of voters |
//! | `duty` | planned work: who is drained or stopping, and which site is evicted |
//! | `machines`, `moves` | replacing, adding and removing a machine, and moving replicas to suit |
//! | `offline`, `causes` | what a disaster recovery reads from a stopped node's log, and writes to it |
//! | `routes`, `overview` | where work should go, and what an operator is told |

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
