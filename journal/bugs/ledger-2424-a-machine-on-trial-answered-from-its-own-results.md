# ledger-2424: A machine on trial answered members from its own results

**Status:** Fixed, for mistakes in executing and in reading. A mistake in the newer gateway or API can still reach a member.

**Found by:** A model, by reading [decision 1511](../decisions/1511-newer-machines-are-on-trial.md). The simulator then showed it.

**How it showed.** A newer machine had a wrong balance. It reported that balance, and answered a transfer from it, before the comparison with the older replicas halted it.

**Cause.** A gateway takes its answers from the nearest replica, which is its own machine's.

**Fix.** While that replica is on trial, the gateway takes outcomes and reads from the nearest older one. It asks for them as a machine without the partition does, so release 9 needs no change.
Its own replica still checks offers, feeds the other partitions and serves feeds, which show only what an older replica has confirmed. That keeps most of the work off the few older machines.

We rejected holding each answer until an older replica has confirmed its epoch. Release 9 reports that only every 10 ms, and the digest does not cover a read.

**Test.** `newer_machine_gives_no_member_an_answer_of_its_own`.

**What remains.** A gateway of release 9 that lacks a partition may choose a newer replica. Without two working older replicas, nobody is on trial.

**Cost.** During a trial, a newer machine's answers take one more hop, which crosses the link if its site has no older machine. The older machines answer every balance and lookup.
