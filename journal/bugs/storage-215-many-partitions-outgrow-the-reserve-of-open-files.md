# storage-215: With many partitions, connections could take the files that the store needs

**Status:** Partly fixed. A limit near 4,096 can be too low for a store of many partitions.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. Each file of a checkpoint or a fallback stays open, and with over a dozen partitions that passes the 1,024 that were reserved.

## Cause
The reserve was a constant.

## Fix
It is 160 for each partition, and at least 1,024. Members still get 512 connections, so a node with many partitions and a limit near 4,096 starts as before, and can still run short. The systemd unit allows 524,288.

No sharing of such a limit helps, since the store alone can need more. Refusing to start would stop nodes that run well today, in the middle of an upgrade, to prevent a stop that needs three fallbacks in most partitions.
What is left to try is to close a fallback's files while nothing reads them.

## Test
`connections_leave_room_for_the_files_of_every_partition`. `the_least_limit_that_a_node_accepts_has_room_for_the_files_of_every_partition` is expected to fail.

## Cost
Fewer connections under a low limit, with more than six partitions.
