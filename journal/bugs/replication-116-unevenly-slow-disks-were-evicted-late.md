# replication-116: A site whose disks were all too slow, but unevenly, was evicted after six seconds

**Status:** Fixed.

**Found by:** A model that tested 7cc306b0 from outside.

## How it showed
b1 took 110 ms for a sync, and b2 and b3 took 400. Answers were slow for 6.4 s, where the manual promises 1.5 s. With all three at 400 ms it took 1.0 s.

## Cause
An eviction waits six seconds if a fast node could take over a vote. `has_a_fast_node` compared the site's best node only with its worst.

## Fix
That node must also be under the threshold, by the measure that `is_too_slow` uses.

With leaders on the slow machines, answers were still slow for 3.6 s. The leader sidelined itself just before the eviction was due, and the witness ignored a sidelined leader's commits, although its handover took 1.6 s.
They now count while its whole site is late. That left 2.6 s, because the handover to an equally slow neighbour went on after the eviction.
A leader now gives such a handover up, unless it has already told the transferee to campaign.

## Test
`site_with_unevenly_slow_disks_is_evicted_as_soon`, with the leaders in the other site.
`leaders_site_with_unevenly_slow_disks_is_evicted_as_soon` has them in the slow one. It allows a pause of two writes, as the script for a large site does. Its first draft allowed one.

## Cost
If the fast node also stalls beyond the threshold during those six seconds, its site is evicted then.
