# replication-15: While one partition waits for its volumes, the emptied nodes rejoin another that kept its leader

**Status:** Fixed.

**Found by:** A random run of the simulator.

## How it showed
In a random run, nine of twelve data nodes started on empty disks while the rest ran on. Partition 0 waited for its volumes. Partition 1 still had a quorum, took the
emptied nodes back, and made three of them voters. Once all the volumes were mounted, those three had old disks, and every partition waited for good.

## Cause
A stalled partition held back the others' polls (replication-7), but not a recovery entry from a leader that still had its quorum.

## Fix
A node uses no recovery entry while some partition is stalled, unless that partition has committed one for it too.

That alone failed in 3 of 18 runs. The node rejoined 9 ms after its start, while its peers still counted on the nodes that had stopped with it. So in its first
150 ms a node needs a recovery entry from every partition.

The fix of replication-19 let a node use its entry if the partition had no quorum without it. That brought back a narrow case: a partition gives an emptied node an entry and then loses its quorum,
while the loss in another cannot yet be seen, because a third emptied node is late. So that exception no longer holds for a node whose own disk is empty or seen to be old, in either partition.
Those are the nodes whose volumes the status may ask for.

## Tests
`no_emptied_node_rejoins_a_led_partition_while_another_waits_for_its_volume` failed without the fix with "a2 has rejoined on its empty disk", and passes 72 of 72 runs.
Random runs now also lose any number of disks while the other nodes run on. 450 runs with many such losses passed, 150 of them with six machines a site.
So did 680 without the fix, so the script is the real guard.

`no_emptied_node_rejoins_a_partition_that_needs_it_before_the_loss_in_another_can_be_seen` shows the narrow case. It failed 6 of 6 runs without the last rule, and passes 18 of 18.

## Cost
Availability. While one partition waits, a restarted node rejoins no other. A node that is cut off from every replica of some partition rejoins none. With more than three
machines in a site, most nodes rejoin no sooner than 150 ms after a start if a voter is out of their reach. Otherwise they poll, which took 18 ms in the simulator.

Two nodes that have both lost their disks can wait for each other's partitions, as in replication-19, if the other site dies before either has rejoined. The ledger then waits for that site, and the status names it.

## Review
Running it with six machines a site showed that two waits could depend on each other: see replication-19. An ordinary restart is not held for 150 ms, because a poll is not.

A second model ran the last script with six machines a site, and it failed: see [replication-40](replication-40-an-emptied-node-polled-before-a-stall-could-be-seen.md).
`site_dies_just_after_one_voter_was_emptied_and_another_restarted` shows that one lost disk brings no circular wait. With two, the ledger waited for the dead site and named it, as Cost says.
