# operations-50: A fallback that one recovery had left behind made the next refuse, as if there were two histories

**Status:** Partly fixed. The first recovery still gives up what only that fallback has, and a test of that is expected to fail.

## How it showed
The author of [operations-43](operations-43-a-recovery-ends-an-outage-too-early.md) suspected it, and a script showed it. One machine's fallback had site B's only copy of partition 1's last commits.
That machine's log became unreadable, and site A was lost. The recovery gave those commits up, as its verdict warned, and the fallback stayed on the disk. Before the outage had ended, more was lost,
and a second recovery could not use that machine's new copy. It refused, because "the survivors disagree about what partition 1 has committed", although another survivor had a consistent state.

## Cause
A recovery looks at a fallback only when it gives up the replica's present copy, and deletes only those that it has looked at. A replica without a log has no copy to give up. The second recovery
went back to the leftover fallback, whose commits the new ledger had replaced.

## Fix
A recovery does not go back to a fallback from before an earlier recovery, if a log that has committed since that recovery contradicts it. It empties that replica instead, which also deletes the fallback.
Logs that have diverged in any other way are still refused.

We did not make the first recovery use or delete the fallback. A directory that has lost its log may also have lost the topology by which a fallback is read, and the plan then never hears of it.
The first recovery therefore still gives up commits that only such a fallback has. That takes the loss of the serving site during a catch-up and a damaged disk in the other, and the verdict counts that machine as lost.

## Tests
Without the fix, the script `second_recovery_passes_over_a_fallback_whose_commits_the_first_gave_up` ended in that refusal in 6 of 6 runs. With it, it passed 12 of 12. We ran nothing on real processes.

## Cost
None. No format changed.

## Review
A second engineer read the fix, and found no way for it to hide two histories. It passes over only a fallback that ends before an earlier recovery, and at that recovery an operator chose the history. Present logs are compared as before.

A third engineer added `recovery_keeps_the_commits_in_the_fallback_of_a_machine_that_has_lost_its_logs` for the limit under "Fix". It fails in 12 of 12 runs, as expected. No fix was tried: it would change how a recovery chooses among the copies,
and trust part of a disk that is known to be damaged.
