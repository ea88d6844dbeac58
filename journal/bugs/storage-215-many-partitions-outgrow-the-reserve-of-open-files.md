# storage-215: With many partitions, connections could take the files that the store needs

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. Each file of a checkpoint or a fallback stayed open, and with over a dozen partitions that passed the 1,024 that were reserved.

## Cause
The reserve was a constant, and so was the least limit with which a node starts. A fallback's files stayed open only so that they could be freed gradually,
and [nothing bounds the number of fallbacks](liveness-82-a-site-keeps-one-fallback-too-many.md), so no reserve was enough.

## Fix
A fallback's files are closed, and opened again for its deletion. The reserve and the least limit both grow by 100 for each partition beyond six. `meridian doctor` checks the same figure.
That figure is counted from the code: 25 files of checkpoint, 32 segments of log, and the rest for the index.

A first fix only took the reserve from members' connections, so that no node would refuse to start amid an upgrade. But the store alone can need more than the limit.
A refusal meets one node while an operator watches. Running out would stop a whole site as it catches up.

## Tests
`fallbacks_keep_no_file_open`, `a_node_starts_only_with_enough_open_files_for_its_partitions`, and `the_least_limit_that_a_node_accepts_has_room_for_the_files_of_every_partition`, which was an expected failure.

## Cost
A data node with more than six partitions and a hard limit near 4,096 must get a higher limit before its upgrade. The systemd unit allows 524,288.
