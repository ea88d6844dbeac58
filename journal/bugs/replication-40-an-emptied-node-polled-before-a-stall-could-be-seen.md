# replication-40: An emptied node rejoined a partition by a poll, before the stall of another could be seen

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The last script of [replication-15](replication-15-emptied-nodes-rejoin-a-partition-that-kept-its-leader.md) failed with six machines a site. a1, a2 and b1 lose their volumes, and a1 is late. 15 ms after its start,
a2 had rejoined two partitions on its empty disk, while partition 0 went on to wait for those volumes. Mounting them then takes back what a2 has promised, which can leave `meridian recover` as the only way out.

## Cause
For one failure timeout, the survivors still report the stopped nodes as up, so partition 0 does not look stalled. Only recovery entries were held back for that time, and polls were not.
With three machines a site, every poll waits that long for the late node anyway. With more, some partitions have no replica on it.

## Fix
A node whose own disk is empty or seen to be old, in any partition, finishes no poll in its first 150 ms, unless it has heard from every data replica of every partition.

A first version lacked that exception. Two existing scripts, which need a quick poll on an old disk, could then no longer be set up. They are unchanged, and pass.

## Tests
`no_emptied_node_polls_its_way_into_a_partition_before_the_stall_of_another_can_be_seen` runs with six machines a site. It failed 6 of 6 runs without the fix, and passes 12 of 12. It is the first half of the script that showed the bug,
which failed 3 of 3 runs with six machines before the fix, and passes 6 of 6.

## Cost
A node or witness that starts on a lost disk while a data node is down rejoins up to 150 ms later. An ordinary restart is not delayed.

## Review
A second model read the fix, and found nothing. The delay ends with the clock alone, so it cannot last.
