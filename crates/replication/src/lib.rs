//! Replicated logs across two sites and a witness.

pub mod disk;
mod replicator;
mod topology;

pub use replicator::{
    Applied, Effect, GroupOverview, Mode, NodeOverview, Overview, Packet, Replicator, Route, Time, Tuning,
};
pub use topology::{GroupId, Location, NodeId, Site, Topology};
