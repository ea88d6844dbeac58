# liveness-637: A leader that holds every partition outran the other machines

**Status:** Fixed.

**Found by:** The simulator, at seed 1530.

**How it showed.** After the faults had ended, the status stayed `degraded` for 100 s. Nine of ten data nodes executed about 38 epochs, or 177 ms, behind a5.

**Cause.** Changes of machines had left a5 alone with all three partitions, so it executed without any message, and paced new epochs by its own execution.
The others believe a message only once a second machine has sent it, so each of their epochs needed hops, and they never made up the lag. With three such machines the lag did not arise.

**Fix.** While it is the only working machine with every partition, and two of its epochs await a peer's confirmation, a leader starts one epoch a tick. It does not stop, so silent peers cost no service.
A first try allowed eight epochs. That left a lag of 57 ms, and the status stayed `degraded`.

**Tests.** `leader_that_holds_every_partition_does_not_outrun_the_others` failed at six of six seeds without the fix. Seed 1530 is among the random faults again. It was not run on a lab.

**Cost.** Nothing with three machines in each site. Where the rule applies, a call can wait up to 10 ms longer for its epoch.
