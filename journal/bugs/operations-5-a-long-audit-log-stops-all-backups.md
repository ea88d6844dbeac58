# operations-5: Once the audit log passed 64 MiB, no backup ever succeeded again

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
After 240 cut-offs of 20,000 members, `backup take` failed with "length limit exceeded" at every node, while the mode was `normal`.

## Cause
Partition 0's snapshot holds the whole audit log. The client limited any answer to 64 MiB and 3 s.

## Fix
A backup's answers have no limit on their length. The first attempt stopped there, so the node still had to encode the whole snapshot within 3 s, and one that
trickled could hold a backup for ever. The node now sends the snapshot while it encodes it. The client gives up a node that is silent for 3 s, or that sends
less than 20 kB a second.

## Tests
`a_backup_takes_an_answer_of_more_than_64_mib` failed with "length limit exceeded" under the old limit. `a_snapshot_is_sent_while_it_is_encoded` failed with the snapshot encoded first,
though it sees only that no length is stated. `a_long_answer_may_take_a_minute_unless_the_node_trickles_or_falls_silent` failed without the lowest rate. The reproduction took a snapshot of 68 MB in 3.8 s.

## Cost
Every backup still copies the whole audit log, and the command holds it in memory.

## Review
A second model read how a backup asks for the snapshots and tries other nodes, and found nothing. The large snapshot was not run again.
