# operations-891: A repeated recovery started survivors that lacked the old history

**Status:** Fixed.

**Found by:** The model that fixed [promises-840](promises-840-the-simulator-took-the-last-whole-copy.md#also-seen), in the simulator only.

**How it showed.** A recovery is interrupted, and the last disk with a partition's whole history is taken away. Repeated with exactly the plan's survivors, `recover` started them instead of refusing, and the ledger waited. The next run refused.

**Cause.** When it completed a plan, the command looked only for the logs.

**Fix.** It also asks whether every copy of some partition has a gap that none can fill, by the planner's own rule. It then goes on as for a lost log: it plans a second recovery, which is refused if no whole copy is left.

**Test.** The script `repeated_recovery_does_not_start_without_the_old_history` failed in 4 of 4 seeds without the fix. We did not run it on real processes.

**Cost.** None.
