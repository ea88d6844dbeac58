# promises-840: The simulator took a recovery's last whole copy away

**Status:** Fixed. The fault was the simulator's. In the product, only one message changed. What was [also seen](#also-seen) is [operations-891](operations-891-a-repeated-recovery-starts-without-the-old-history.md).

**Found by:** The simulator, with seed 55001359 at `4702c5b8`.

## How it showed
The run ended in "the recovery cannot be finished", because `recover` found no whole copy of partition 1.

## Cause
During a recovery from site B, the simulator may swap a survivor's disk if another survivor has each log. It did not look at the archives. We printed each disk's state in that run:

| At | Event | Partition 1 on the survivors |
|---|---|---|
| 6,992 ms | b2 copies the checkpoint at 493 | b1 and b3 are whole. b2 lacks the archive's bytes 4,227 to 8,167, and is stopped before it has them |
| 7,061 ms | b3 gets a disk without data | b1 is whole |
| 7,077 ms | So does b1, because b2 has the log | None is whole |

So the refusal was right. With the volume of b1 or of b3 put back, before or after the refusal, the recovery finished and every check passed.

## Did the product's advice destroy a copy?
Not in this run.

- b1 and b3 were emptied as advised, but those disks had no data.
- a1, which the plan had given up, still had an older whole copy. The refusal says to name it as lost and keep a copy. Emptying it was the simulated operator's own step.

But the advice for b1 and b3 would have been the same for a recent snapshot, which could have had the last copy of the history. It now says to keep a copy first, as the other refusals do.

## Fix
A copy with a gap counts only if another converted survivor can fill it.

## Test
`interrupted_recovery_needs_the_last_disk_with_the_old_history` fails with "b2 counts as a whole copy" under the old rule. It also takes the disk away, requires the refusal, and recovers without a loss once the disk is back.

## Cost
The random runs no longer make such a swap.

## Also seen
If the command is repeated in that state with exactly the plan's survivors, it completes the plan and starts them, because it looks only for the logs. The status then waits for an election and for the old history.
The next run gives the refusal, and the volume still mends it. We saw that in the simulator only.
