# liveness-2366: Beside a witness in its reserve, a site's return did not end the refusals

**Status:** Fixed, except for [a site that was judged slow](liveness-2462-a-slow-site-may-not-end-the-refusals.md).

**Found by:** A model acting as a tester, on a lab.

**How it showed.** The witness's disk was in its reserve, and the link was cut five times for a second. After each cut, payments got `disk_full` for 2, 4, 8, 16 and 32 s more, with every machine up and caught up.

**Cause.** A lone site refuses new work while the witness's disk is in its reserve. It stayed alone for the whole hold-down, which doubles with each flap.

**Fix.** There is no hold-down in that state, unless protection is waived. The site must still be caught up, and the change of voters is the usual one, so no commit and no grant depends on this.

**Test.** `site_that_returns_beside_a_witness_in_its_reserve_votes_at_once`. On the lab, a payment now waits 0.1 to 0.2 s after each cut.

**Cost.** A link that keeps flapping then costs a failover each time, in place of one long outage. A false witness can bring that about too.
