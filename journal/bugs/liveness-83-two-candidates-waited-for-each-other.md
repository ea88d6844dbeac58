# liveness-83: Two candidates waited for each other

**Status:** Fixed.

**How it showed.** `lossy_link_gets_a_site_evicted` had a gap of 206 ms at seed 5, where 200 are allowed. Other changes had altered what that seed does.

**Cause.** The leader was in the evicted site. a2 had lost it, and let a3 go first for its longer log. a3 still heard it, so it ignored the logs, and let a2 go first by rank. Both waited 43 ms.

**Fix.** A replica ignores the logs only while the other voter of its site hears the leader too. The gap is then 162 ms. If their logs are equally long they can still both wait, for one turn.

**Test.** That script, unchanged.
