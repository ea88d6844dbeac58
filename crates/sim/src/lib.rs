//! A seeded simulation of a whole cluster.
