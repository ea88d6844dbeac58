# storage-4: One flipped bit in a checkpoint cost a node its intact log, for every partition

**Status:** Partly fixed. A damaged checkpoint, archive or log entry no longer costs a log. Damage to the log's own framing still costs the node's
whole log, and the cluster waits if that leaves no copy.

## How it showed
Site A served alone, and only a1 and a2 had 100 acknowledged transfers when it lost power. a1 had a flipped bit in partition 0's checkpoint, and a2
in partition 1's. Both started as if empty. The cluster reported `normal`, and knew none of the 100.

## Cause
A start had one answer to damage anywhere: it set the log and all checkpoints aside. Replication had no state for a log without its checkpoint.

## Fix
- The store sets aside only a checkpoint's damaged file and the increments above it. Past a damaged log entry it keeps the later ones. It removes
  the bootstrap mark and the `up-to-date` note first.
- A replica whose entries begin beyond its checkpoint keeps them (`replication/src/replica/stranded.rs`), fetches any peer's checkpoint that they
  continue, and starts again. It gives them up only once restart recovery shows that another replica has every commit.
- A restart no longer compacts the log up to the node's own checkpoint, which would make a peer's older one useless.

Dropping the damaged partition's entries would have been simpler, but it loses the last copies if both nodes have damage in the same partition.

**Still open:** raft-engine cannot pass over a batch whose header or footer is corrupt. That batch may have held a vote, the grant or a topology, so
the later ones cannot simply be trusted. The same holds for a missing log file, and for a partition's very last entry. No fix was tried.

## Tests
- The seven scripts in `testing/sim/src/scripts/damage.rs`. Five fail if stranded entries are dropped, such as
  `last_copies_both_follow_a_damaged_checkpoint`. One of them also fails with the old compaction at a start. Random runs now damage checkpoints and entries.
- `a_node_that_has_lost_a_checkpoint_keeps_its_log_and_its_other_partitions`, `changes_that_are_damaged_or_lost_cost_only_themselves_and_those_above`
  and `a_damaged_entry_costs_neither_the_later_entries_nor_another_group` fail on the old store.
- Expected to fail: `a_batch_that_cannot_be_parsed_does_not_cost_the_later_ones`.

On real processes the reproduction ends in `normal`, with all 100 transfers. So it does with the same partition damaged on both nodes, with a
segment missing on both, and with the only intact checkpoint coming back late. The reproduction now leaves the witness up until the power
fails, because a site that serves alone no longer answers without it.

## Cost
A start that finds damage reads its files up to three times. After a restart, old entries stay on disk until the peers' checkpoints pass them. A
heartbeat has one more field. Nothing was measured.

## Review
A second engineer read the rule for giving up stranded entries, with a move, with a source whose checkpoint is corrupt, and with a power loss while files are set aside,
and found no way to lose a commit. Those cases were not run. A stranded replica did get an empty fallback, which a test showed: see operations-10.
