# replication-15: While one partition waits for its volumes, the emptied nodes rejoin another that kept its leader

**Status:** Open. Nothing is lost, but mounting the volumes can then leave the ledger waiting for `meridian recover`. No fix has been tried.

## How it showed
In a random run, nine of twelve data nodes started on empty disks while the rest ran on. Partition 0 waited for its volumes. Partition 1 still had a quorum, took the
emptied nodes back, and made three of them voters. Once all the volumes were mounted, those three had old disks, and every partition waited for good.

## Cause
A stalled partition holds back the others' polls (replication-7), but not a recovery entry from a leader that still has its quorum.

## Fix
None. A node could refuse to rejoin by a recovery entry while some partition is stalled.

## Tests
`no_emptied_node_rejoins_a_led_partition_while_another_waits_for_its_volume` is expected to fail. Random runs lose more disks than the cluster must survive
only in a power loss, so they do not reach this.

## Cost
None.
