# A replica in three parts

The patch gives replication's `Replica` a module each for health, fencing and log identity. Apply it with `git am`, before any other work on that crate.

It is a pure move: the full traces of 30 random seeds and 42 scripts are the same before and after. Clippy and rustdoc pass.
The whole test suite and the planted build have not been run with it.
`liveness/peers.rs` and `ClusterView` still mix fencing with the detection of failures.
