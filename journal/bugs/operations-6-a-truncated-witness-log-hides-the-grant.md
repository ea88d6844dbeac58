# operations-6: `recover` said that nothing can be lost after the witness's log was truncated

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site B was down while site A served alone. The witness's log lost its last 866 bytes, with the grant. The verdict gave no warning, and transfers were lost.

## Cause
Truncation is noticed by comparing the log with the node's `up-to-date` note, which held only log positions. The witness notes none.

## Fix
The first attempt put the grant into that note. A review showed the gap: the note is written about once a second, and the witness may lose its power before then.

The node's state, which has the grant, is now also fsynced to `log/node-state` before the write is reported as done, and so before the grant is announced. If that file is
newer than the log, the node and a recovery take the grant from it, and the directory counts as lost until its node has caught up again.

## Tests
- `a_log_that_is_truncated_to_before_a_grant_keeps_the_grant_and_admits_the_loss` fails on the old store.
- `recovery_warns_although_the_witness_lost_a_grant_that_it_had_not_noted` failed 17 of 20 runs on a simulated disk without the second copy.
- `a_witness_whose_log_has_lost_the_grant_that_it_noted_counts_as_lost` failed without the note's grant.

The reproduction warns that site A held the grant, and names the witness.

## Cost
One more fsync on each node whenever the grant, the witness's claim or the topology changes, so a failover waits for it too. It was not measured. An older copy of the whole
directory still looks intact, as it does for any node.

## Review
A second model cut short, deleted and overwrote the log's files at random, and the grant never went back while `node-state` was intact, unless the whole log was set aside and so counted as lost.
