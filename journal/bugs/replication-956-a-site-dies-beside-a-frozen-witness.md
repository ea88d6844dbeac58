# replication-956: The ledger waits for a site that died while the witness was frozen

**Status:** Fixed on bare metal and with a generation counter, by [decision 1062](../decisions/1062-a-freeze-is-no-crash-where-no-revert-is-possible.md). Elsewhere the wait cannot be avoided, and [a vouch](../decisions/1060-operators-vouch-for-the-disks.md) ends it. The rest of this file is from before that, and its expected failure is now an ordinary script.

**Found by:** A model that checked a record of requests at `0fbc43b2`, on real processes.

**How it showed.** The witness froze for about 1.8 s, and a site died meanwhile. The other site went on waiting after the witness woke, until the dead site returned. Nothing was lost.
It did so in 3 of 3 runs, and at `4702c5b8` too. After a freeze of 0.5 s, the other site served.

**Cause.** By reading, a freeze of over a second counts as a restart, because a reverted machine looks the same. The witness must then hear the voters, and two of them are dead.

**Fix.** None was tried. The manual allowed this wait after the witness's death, and now names the freeze too.

**Test.** `site_dies_while_the_witness_is_frozen` is expected to fail.
