# replication-81: A slow disk hides among busy nodes

**Status:** Fixed for one slow disk. Stalls and queues keep the excuse, by design.

**Found by:** A model that read the code.

## How it shows

All nodes execute for most of the time, in turns of 3 ms, and keep up. Each of the leader's writes then begins to take 80 ms. It still has its roles five seconds later, in 4 of 4 simulated runs. The promise is about 500 ms.

## Cause

Busy nodes count as 100 ms slow, and a removal must gain three times. That excuse covers every part, lasts as long as the load does, and also outranks the threshold for evicting a site.
[Decision 243](../decisions/243-slow-or-only-busy.md) names this price, and the manual did not. At 40,000/s at most one node is busy, and at 250,000/s all are.

## Fix

The excuse ends once a node's disk has averaged 15 ms, and three times any delay of any other node, for 3 s. In bursts a healthy disk was up to 78 ms late, for up to 2 s, and the readings
remember that for another second. So a shorter wait would bring [liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md) back, and the 500 ms stay missed under such a load.
Stalls do not get the same rule, because on a starved machine the leader really does stall more than the others.

## Tests

The script `slow_disk_among_busy_nodes_is_sidelined`, unchanged, which was expected to fail until then.
