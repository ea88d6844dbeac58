# replication-68: One stall made the link look congested for as long as a replica caught up

**Status:** Fixed.

**Found by:** A model that logged the budget for catching up during `meridian drill rejoin`, on an overloaded machine.

## How it showed

The lab's link takes 2 ms for a round trip. The leader's estimate of the empty link fell to 1.2 ms and then to zero, and its budget stayed at a hundredth of its limit.

## Cause

The estimate was the shortest round trip ever seen. A round trip is the sender's elapsed time, less the time for which the peer held the heartbeat. The sender's clock counts only 30 ms of a stall and the peer's counts it all,
so the difference can be zero. The link's whole length then passed for a queue.

## Fix

The estimate is the least median of eight ticks, so a few wrong samples do not move it. A node's budget stays at rest for its first eight ticks.

## Test

`one_round_trip_that_looks_too_short_does_not_make_the_empty_link_look_congested`. Catching up took 3.4 s without the fix, and takes under 1.5 s with it.
