# ledger-2424: A machine on trial answered members from its own results

**Status:** Fixed, for mistakes in executing and in reading. A mistake in the newer gateway or API can still reach a member.

**Found by:** A model, by reading [decision 1511](../decisions/1511-newer-machines-are-on-trial.md). The simulator then showed it.

**How it showed.** A newer machine had a wrong balance. It reported that balance, and answered a transfer from it, before the comparison with the older replicas halted it.

**Cause.** A gateway takes its answers from the nearest replica, which is its own machine's.

**Fix.** While that replica is on trial, the gateway takes outcomes and reads from the nearest older one. It asks for them as a machine without the partition does, so release 9 needs no change.
Its own replica still checks offers, feeds the other partitions and serves feeds, which show only what an older replica has confirmed. That keeps most of the work off the few older machines.

We rejected holding each answer until an older replica has confirmed its epoch. Release 9 reports that only every 10 ms, and the digest does not cover a read.

**Test.** `newer_machine_gives_no_member_an_answer_of_its_own`.

**A tester found** that a newer site went on asking an evicted older one, across the slow link that had caused the eviction. Transfers took 520 ms. A site that serves alone now asks only its own older replicas, and answers by itself if it has none.
Its receipts still wait for the other site. The test is `a_site_that_serves_alone_takes_no_answer_from_the_other_sites_older_replicas`.

**What remains.** That lone site can give a wrong answer before it halts. A gateway of release 9 that lacks a partition may choose a newer replica. Without two working older replicas, nobody is on trial.

**Cost.** During a trial, a newer machine's answers take one more hop, which crosses the link if its site has no older machine. The older machines answer every balance and lookup.
