# storage-245: Disks that filled one after another ended their nodes one by one

**Status:** Fixed.

**Found by:** a model that read 45a28ac3.

## How it showed
[Decision 200](../decisions/200-a-reserve-of-disk.md) admitted it. It also left the mode `normal` while every new transfer was refused, and left no room for the second log of a salvage or a migration.

## Cause
One short replica is spared, and a node that had exited no longer counted. So each next one was the only one.

## Fix
Nodes remember who fell silent within its reserve, and tell each other. No further replica of its partitions is then spared, until it reports again. The reserve includes the log's size,
and the mode is `degraded` while the ledger is out of space.

## Tests
`node_that_exited_for_space_leaves_no_other_to_spare`, and the mode in `full_disks_refuse_only_new_transfers_until_they_are_freed`.

## Cost
Transfers stop sooner. The memory is not stored, so a restart of every node forgets it, and one more node may then exit.
