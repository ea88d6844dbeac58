# liveness-262: Each short lag began the hold-down again

**Status:** Fixed for short lags. The starved run was not repeated.

**Found by:** A model's audit of an earlier release.

**How it showed.** On a starved machine, a site that had returned took over 90 s to vote again.

**Cause.** By reading: a lag of 300 ms, or a moment in which the leader could not commit, began the hold-down again, and after several grants it is 32 s long. The original run was not traced.

**Fix.** Such a lag only pauses it. A lag of 2 s, a silence of the whole site or a new leader still begins it again.

**Test.** `site_that_lags_now_and_then_votes_again` failed 4 of 6 runs without the fix.

**Cost.** A site that lags now and then votes again, and commits then wait for its lags.
