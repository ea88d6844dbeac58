//! A local cluster, the load for it, and its drills.
