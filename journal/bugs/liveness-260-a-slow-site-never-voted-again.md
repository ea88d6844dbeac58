# liveness-260: A slow site under the threshold never voted again

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** With `evict --over-ms 0` and fsyncs of 300 ms in site B, one short cut left every later transfer in site A alone.

**Cause.** A follower was caught up only with what had been committed 180 to 360 ms ago. Once commits no longer waited for the site, its steady delay passed for a backlog.

**Fix.** The other site's horizon is older by the round trip and two writes of its second fastest replica. An evicted site and a late peer get no such allowance, and one slow node earns none.

**Test.** `slow_site_under_the_threshold_votes_again` failed 6 of 6 runs without the fix.

**Cost.** The nodes of such a site count as ready while they are that far behind. Their reads wait, as before.
