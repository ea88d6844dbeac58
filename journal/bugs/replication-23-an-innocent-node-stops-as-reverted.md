# replication-23: A node that had never been reverted stopped as if it had been

**Status:** Fixed.

**Found by:** A random run of the simulator.

## How it showed
Random seed 4653 failed with "b5 stops for no reason: InTime". That check had just been added, with the fix of [membership-13](membership-13-a-nodes-own-lost-claim-looks-like-a-clone.md).
A clone of b3 and its original had outbid each other many times, and some packets were half a second late.

## Cause
A node keeps the newest stamp of each of a peer's last 64 incarnations. It stops if it is said to have answered a later one. A late heartbeat brought back an incarnation that had been dropped
from that list, with an earlier stamp than the node had answered. A late report of that answer then looked like proof of a revert.

## Fix
The node remembers the greatest claim that it has dropped, and draws no conclusion from answers to that claim or lower ones.

## Tests
`a_late_heartbeat_of_a_dropped_incarnation_does_not_make_an_answer_look_forgotten` fails without the fix. Seed 4653 passes with it.

## Cost
If a peer's claims fall after 64 of its starts, because it has lost its disk and its clock is behind, that peer's reports no longer reveal a revert. No format changed.
