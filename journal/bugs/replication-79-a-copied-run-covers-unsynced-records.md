# replication-79: A copied run of the index covers records that are not synced

**Status:** Fixed.

**Found by:** A model that read the code.

## How it shows

It was not seen in a run. If a node is killed just after it has copied a run, its next start takes the records under that run for durable. A later checkpoint may then skip their segment's fsync, and a power loss could leave damage for a peer to repair.

## Cause

A peer's run may reach beyond this node's checkpoint. A flush syncs the segments before it stores a run, and a copy did not.

## Fix

The copy syncs them too, which costs one fsync for each run.

## Tests

`the_records_that_a_copied_run_covers_are_synced`.
