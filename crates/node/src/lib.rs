//! One node's decisions: replicas, partitions and the gateway, with no I/O.

pub mod disk;
