# replication-81: A slow disk hides among busy nodes

**Status:** Open.

**Found by:** A model that read the code.

## How it shows

All nodes execute for most of the time, in turns of 3 ms, and keep up. Each of the leader's writes then begins to take 80 ms. It still has its roles five seconds later, in 4 of 4 simulated runs. The promise is about 500 ms.

## Cause

Busy nodes count as 100 ms slow, and a removal must gain three times. That excuse covers every part, lasts as long as the load does, and also outranks the threshold for evicting a site.
[Decision 243](../decisions/243-slow-or-only-busy.md) names this price, and the manual did not. At 40,000/s at most one node is busy, and at 250,000/s all are.

## Fix

None yet. In bursts a healthy disk was up to 78 ms late, so a smaller excuse would bring [liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md) back. The excuse for a disk could end once that disk alone has been slow for some seconds. That needs measurements at full load.

## Tests

The script `slow_disk_among_busy_nodes_is_sidelined`, which is expected to fail.
