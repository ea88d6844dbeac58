# replication-47: The log of an idle node kept growing if the node often restarted

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In the review of [replication-37](replication-37-an-idle-nodes-log-keeps-growing.md), on the real store with small files. It was not seen on real processes.

## Cause
A log that was over its usual size was purged at the first write after a start, when nothing yet showed that the node was idle. The next purge waited until the log had grown by half, which takes days on an idle node.
A restart before then began that wait again.

## Fix
The first purge waits until the log begins its next file. The node counts as idle if most of the bytes that it has written since the last purge, or its start, were its own state alone.

## Tests
`the_log_of_an_idle_node_does_not_keep_growing_although_it_often_restarts` left 20,355,138 bytes without the fix, and leaves less than 10 MiB with it.

## Cost
After a start, old files are freed up to one file later. A node that begins a new file before it has logged much may copy its old entries once. No format changed.

## Review
A second model read the fix, and found nothing. It changes only when files are purged and entries copied, and not what is kept.
