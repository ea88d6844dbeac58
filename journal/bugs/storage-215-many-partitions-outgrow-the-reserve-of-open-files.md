# storage-215: With many partitions, connections could take the files that the store needs

**Status:** Fixed, unless the limit is too low for the store alone.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. Each file of a checkpoint or a fallback stays open, and with over a dozen partitions that passes the 1,024 that were reserved.

## Cause
The reserve was a constant.

## Fix
It is 160 for each partition, and at least 1,024. Members still get 512 connections, so a node with many partitions and a limit near 4,096 starts as before, and can still run short. The systemd unit allows 524,288.

## Test
`connections_leave_room_for_the_files_of_every_partition`.

## Cost
Fewer connections under a low limit, with more than six partitions.
