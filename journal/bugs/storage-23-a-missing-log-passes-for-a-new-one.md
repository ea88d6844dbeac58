# storage-23: With `log/` missing on every machine, the cluster resumed from its checkpoints

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a lab with one partition, we stopped every machine, deleted each `log/`, and started them. They elected a leader and logged `normal`, without the transfers after the last checkpoint.
Some replaced their checkpoints with a peer's. Three then halted as corrupt, because the log's epochs or receipts were out of order.

## Cause
A start made a new log where there was none, and kept the checkpoints. That passes for an old disk, which only a peer's log can expose. A log that is merely damaged beyond
repair takes the checkpoints with it, for just that reason.

## Fix
A log without any write is damaged if the directory has a checkpoint and the note `up-to-date`. The node then sets all three aside, and starts as from an empty disk. A restored directory has no note yet.
The checkpoints now go before the note, so that a crash between the two changes nothing.

## Tests
`a_node_whose_whole_log_is_missing_starts_as_from_an_empty_disk` failed with "the checkpoint passes for the whole log". The lab now waits for a node with the cluster's data.
When we put the logs and the checkpoints back, it served again and had its last transfer.

## Cost
One node that has lost its log copies its checkpoints again. A node that has no note, because it has not caught up since it was last empty or damaged, still looks like an old disk if `log/node-state` is gone too.

## Review
By reading, no honest directory has a note, a checkpoint and an unwritten log. A first start and a restore have no note, a salvage removes it before it moves the log, and a move or a fetch leaves the log's manifest.
A store test showed that a recovery lacked the check: see [storage-25](storage-25-a-recovery-trusts-a-missing-log.md).
Another showed that `log/node-state` can stand in for a missing note: see [storage-22](storage-22-a-missing-log-without-a-note.md).
