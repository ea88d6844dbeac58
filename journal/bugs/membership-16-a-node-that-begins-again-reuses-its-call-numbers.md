# membership-16: A reverted node that began again in place took old answers for new calls

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, every data node restarted after a snapshot of a3, as in an upgrade. a3 was then reverted with its memory. Nothing proved that it had a rival, so it began again in place.
A barrier that it had logged before the revert then released a new read, which was answered without a barrier of its own.

A reverted leader also went on logging during its wait of 260 ms, under terms and indexes that it had used before.

## Cause
The fix of membership-13 caused it. Such a process used to exit. Beginning again renewed only the replicator, and the gateway went on numbering calls and barriers from where the snapshot
had left off. By reading, the result of an old opening or admin call could have answered a new one in the same way.

## Fix
- When the incarnation changes, the gateway ends its calls as `outcome_unknown`, and takes new numbers for calls and barriers.
- A leader steps down as soon as a data node tells it of a greater claim. What it logs before that is replication-18.

## Tests
Without the fix, `reverted_node_that_begins_again_takes_no_old_answer_for_a_new_read` failed in 3 of 6 seeds, and `reverted_leader_logs_nothing_once_it_has_been_outbid` in 6 of 6.
Each passes 18 of 18 with it.

## Cost
The calls that are in flight when a node begins again must be sent again. Speed was not measured.

## Review
A second model read the fix and found nothing: only a received packet changes the incarnation, and the gateway checks for that after each one.
