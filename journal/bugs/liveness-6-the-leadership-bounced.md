# liveness-6: With one link cut, the leadership bounced between two nodes

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
On real processes and an overloaded machine, a1 lacked one link. The leadership went to a2 and back every few seconds, with a pause each time, and the grant was not released in 90 s.

## Cause
The fix of [liveness-3](liveness-3-a-returning-site-never-voted-again.md) returned the leadership if the usual leader reached as many peers at one instant. One late heartbeat at a2 made that true.

## Fix
The usual leader must have reached as far for a second. A peer that stays silent for longer than that still sends the leadership back.

## Tests
`late_heartbeats_do_not_return_the_leadership_to_a_node_that_lacks_a_link` failed in 36 of 36 runs without the fix. The run on real processes was not repeated.

## Cost
After a link is repaired or a node restarts, the usual leader may get the leadership back up to a second later.
