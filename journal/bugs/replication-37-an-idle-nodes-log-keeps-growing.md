# replication-37: The log of an idle node kept growing, although almost nothing in it was needed

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix for [replication-5](replication-5-reverted-machine-votes-at-once.md), and then on the real store. With files of 256 KiB, a log that held 100 entries took 40 MB of writes of the node's own state,
and freed none of it. By calculation, a data node's log would have reached about 40 GiB before anything was freed, where it should stay near 1 GiB. That takes months on an idle ledger. It was not seen on real processes.

## Cause
Since that fix, a data node stores its own state every second. A purge copies a partition's old entries forward only if they are few compared with the entries that were logged since the last purge.
On an idle node none were, so every partition passed for a busy one, and kept the oldest file. The engine gives in only at the tenth purge, and each waits until the log has grown by half.

## Fix
The log counts the bytes of the writes that have only the node's own state. If those since the last purge come to an eighth of the log's usual size, no partition counts as busy.

## Tests
`the_log_of_an_idle_node_does_not_keep_growing` left 40,797,818 bytes without the fix, and leaves less than 10 MiB with it.
`a_long_tail_that_is_kept_for_an_absent_peer_is_not_written_twice` passes unchanged.

## Cost
An idle node copies its live entries once. Its log still fills its 1 GiB of files in time, as a busy node's does, and a start reads them. No format changed.

## Review
A second model ran the test with restarts in it, and the log kept growing: see [replication-47](replication-47-restarts-kept-an-idle-log-growing.md), which has changed how a purge recognises an idle node.
