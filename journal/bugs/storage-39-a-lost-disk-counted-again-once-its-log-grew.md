# storage-39: A lost disk counted again as soon as its log grew, so a transfer could be lost

**Status:** Fixed.

**Found by:** The author of the fix of storage-18, and its reviewing model.

## How it showed
The author of the fix of [storage-18](storage-18-a-damaged-last-write-passes-for-a-torn-one.md) named the gap, and its reviewing model showed it in a script. Only a1, a2 and b1 have two transfers, and the power fails
before any disk records that the second is committed. b1 starts with a shortened or empty log, rejoins, and gets the first transfer back. a1 and a2 then lose their disks.
The ledger resumed without the second transfer, although all three disks had shown their loss. It took no second power loss, because b1 lowers its vote floor when it polls again.

## Cause
Every sign of a lost disk goes as its log grows. It is no longer empty, it no longer admits a loss, and it passes the commit that its peers have recorded for it. All that can happen below its vote floor.

## Fix
A replica that rejoins on a disk that is seen to be lost takes its vote floor as its lost end, and stores it with its first write, as in [liveness-22](liveness-22-given-up-logs-look-like-old-disks.md).
The floor covers every commit that the replica may have acknowledged. So until its log reaches the floor, the disk counts as lost unless another running replica's log does.

We rejected storing the floor after every restart. It may come from a learner's uncommitted entries, and two ordinary power losses would then make the ledger wait for that learner.
An old disk that leaves no sign is still not noticed, which is [the documented limit](../../docs/failures.md#the-fault-model).

## Tests
Without the fix, `truncated_voter_has_half_caught_up_when_the_other_two_lose_their_disks` lost the entry in 5 of 6 runs, and
`emptied_voter_has_half_caught_up_when_the_power_fails_and_the_other_two_lose_their_disks` in 4 of 6. Each passes 12 of 12. We did not run them on real processes.

## Cost
None is known. A disk that is catching up no longer counts as lost while another log reaches its floor, so the ledger waits less often in that case.

## Review
A second model looked for a loss that is never forgotten, and found none. A temporary check that no replica ends a run with a lost end passed in 240 random seeds and in 405 runs of the scripts.
A temporary script emptied or shortened one disk at a time, and cut the power as it caught up, with and without load or a second site. It passed 112 of 112 runs. A restore was only read.
By reading, a stranded log can close its gap before it rejoins. If that disk is also old or shortened, the sign of that can go before the replica has a floor. That has since been shown and fixed for an old disk: see [storage-42](storage-42-a-checkpoint-hid-an-old-disk.md).
