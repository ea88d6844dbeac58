# 168 A replica's health, fencing and log identity get a module each

**Status:** Kept as a patch on 73bba7db. Nobody has reviewed it.

## The problem

Replication's `Replica` had 27 fields, and any of its 19 files could change any of them. Work on speed and on slow failures would collide there,
above all in `leader.rs`, which both sent entries and judged who keeps up.

## The choice

| Module | Its private state |
|---|---|
| `health` | The execution's health, and a leader's record of which peers are caught up |
| `fencing` | When peers joined, the entry that is vouched for, and the proposed and committed recovery entries |
| `log_identity` | The peers that have diverged, have forked, or are vouched for |

Functions moved whole, so those that also read the log or raft-rs are still methods of `Replica`, in the module that owns the state.
The other option was one judgement of health for each node, one `admit(packet)` and one `compare`. That rewrites safety rules, and was not tried.
`liveness/peers.rs` and `ClusterView` still mix fencing with failure detection.

## The evidence

The full traces (`-vv`) of random seeds 101 to 130, and of 42 scripts with seed 1, have the same lengths and checksums before and after: 27 GB on each side.
Speed was not measured.
