# storage-244: Reads used up the reserve of disk while a node was down

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
One node was down, the other disks were at their reserve, and members only read balances. After 15 minutes four nodes exited with full disks. The reserve was scaled down by six.

## Cause
Each read logs a barrier, and a node kept 512 MiB of each partition's entries for an absent peer. Their files take five times as much. By calculation, the logs between two checkpoints
of a few dozen partitions also outgrew the reserve, with every node up.

## Fix
A node within its reserve keeps no log for peers that are absent or far behind. While the ledger is out of space, a node's partitions share 32 MiB of entries between their checkpoints.
The same run then answered 1.5 million reads, and the log levelled off at 193 MiB.

## Tests
`full_disks_keep_no_log_for_an_absent_node`. The sooner checkpoints have no test of their own.

## Cost
A node that returns to short peers copies a checkpoint. Checkpoints are more frequent while the ledger is out of space.
