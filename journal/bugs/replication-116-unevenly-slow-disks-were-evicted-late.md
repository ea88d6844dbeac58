# replication-116: A site whose disks were all too slow, but unevenly, was evicted after six seconds

**Status:** Fixed, if the slow site has no leaders.

**Found by:** A model that tested 7cc306b0 from outside.

## How it showed
b1 took 110 ms for a sync, and b2 and b3 took 400. Answers were slow for 6.4 s, where the manual promises 1.5 s. With all three at 400 ms it took 1.0 s.

## Cause
An eviction waits six seconds if a fast node could take over a vote. `has_a_fast_node` compared the site's best node only with its worst.

## Fix
That node must also be under the threshold, by the measure that `is_too_slow` uses.

## Test
`site_with_unevenly_slow_disks_is_evicted_as_soon`, with the leaders in the other site. With leaders on the slow machines too, one simulated run still had slow answers for 2.7 s, amid three elections. That is open.

## Cost
If the fast node also stalls beyond the threshold during those six seconds, its site is evicted then.
