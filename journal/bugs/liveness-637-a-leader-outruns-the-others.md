# liveness-637: A leader that holds every partition outruns the other machines

**Status:** Open. No fix was tried. The ledger serves, and no check of safety failed.

**Found by:** The simulator, at seed 1530. We do not know whether earlier releases have it.

**How it showed.** After the faults had ended, the status stayed `degraded` for 100 s. Nine of ten data nodes executed about 38 epochs, or 177 ms, behind a5.

**Cause, inferred from the last state.** Changes of machines had left a5 with all three partitions, so it executes without any message. It leads partition 0, and paces new epochs by its own execution.
The others need round trips for each epoch, and never make up the lag. A leader could also wait while it is far ahead of its confirmations.

**Test.** `known_issues_a_leader_that_holds_every_partition_does_not_outrun_the_others` runs that seed, and is expected to fail. The test of random faults runs the other 6,399.
