//! Changes to the topology: which machines there are, and where the replicas live. These modules
//! work out the next version of the topology, which the first group's leader then logs.

pub mod machines;
pub mod rebalance;
