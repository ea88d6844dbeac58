# liveness-611: Site B won a cut that should have gone to site A

**Status:** Fixed.

**Found by:** CI, in [operations-525](operations-525-tests-assumed-who-wins-a-cut.md).

**Cause.** After a hiccup, the first 75 ms of a cut look like a link that flaps, and the witness evicts a site at once. It gives no more work to a busy site, and site A is the busier because it leads.
So it evicted site A, and every partition needed an election.

**Fix.** The preferred site is evicted for the link only once that verdict has held for a failure timeout. By then a cut has been seen as one.

**Test.** `site_a_wins_a_cut_although_it_is_busier` failed 20 of 20 runs without the fix.

**Cost.** If the link is failing and only site A is busy, the eviction comes 130 ms later, or at the next flap. Short flaps that are over half a second apart then evict nothing, as when both sites are busy.
