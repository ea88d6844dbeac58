# ledger-73 Confirmed payments miss their aims at 40,000 a second

**Status:** Open with one site lost, and fixed with both up. Of two runs with one site, one passed. The other had one stall of 106 ms, 4.5 s into the load, which took the steps' p99 to 35 to 40 ms.
The disk was quick meanwhile, and the cause is not known.

**How it showed.** In three runs of `meridian bench --confirmed`, p99 was 15 to 98 ms for a hold and 23 to 139 for a post, where the aim is 20. A hold's way to its payee's
feed took 73 ms to 7.9 s, where the aim is 50 ms. The rate was carried, and no answer was wrong.

**Causes.** Each page of a live feed waited for the newest epoch to become stable. A post that overtook its hold crossed the link twice. Steps were slow to encode.

**Fix.** [300](../decisions/300-live-feeds-read-what-is-stable.md) and [301](../decisions/301-a-post-as-fast-as-its-hold.md), which has the runs.

**Tests.** That command, at full size. The scripts `live_feed_shows_what_is_stable_and_does_not_wait_for_the_rest` and `post_that_overtakes_its_hold_does_not_wait_for_its_barrier`.

**Cost.** A feed that shows holds is polled twice as often.
