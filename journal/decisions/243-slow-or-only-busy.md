# 243: A node is slow only if the load does not explain its delay

## Problem
Forty seconds of `meridian drill healthy` had 30 elections and 4 removals, and a run at 250,000/s had 18 elections and a p99 of 3.5 s
([liveness-41](../bugs/liveness-41-an-overload-sidelines-busy-nodes.md)). We logged every node's samples at every tick, on a 32-core machine.

| Load | Execution over half busy | Mean lateness of a tick | Longest delays |
|---|---|---|---|
| 40,000/s | No node; at times the leader alone, on a busy host | 0 to 0.8 ms | Disks, 30 ms |
| 250,000/s, quiet host | All six | 0.1 to 0.7 ms | The leader's execution, 40 to 70 ms throughout, and no other's |
| Bursts to 250,000/s, busy host | All six, within the same 250 ms | 0.3 to 3.8 ms | Any part of any node: execution 281 ms, stalls 138, link 129, disk 78 |

So under load one node is often three times as late as all the others, in any part. But they all turn busy together.

## The rule
A node is *busy* while it executes for over half of the time, or its last ten ticks were 1 ms late on average. For that time it counts a delay of 100 ms, and averages
it exactly as it does a real delay. A removal must promise a gain of three times over that figure too, as reported by the second busiest of those that would take the work.
The same goes for evicting a site, and for a lagging node that sends its clients away.

| Option | Why not |
|---|---|
| A flag, as before | It falls at the end of a burst, while the readings last another second |
| A flag that stays up for a second | Catching up after a stutter of the leader could raise it, and the stutter would then be excused |
| The busiest of the rest | The leader alone can be busy at 40,000/s, and would excuse every slow follower. The traced build did this |
| A smaller excuse for late ticks, of 10 to 40 ms or twice that | Starved nodes were sidelined in 1 of 10 and 2 of 20 simulated runs |
| Time for each transfer | The leader and a popular gateway rightly take longer, and it says nothing of the disk or the event loop. Not built |
| The thread's time off the core, from the kernel | A late tick shows the same with no system call, and the simulator has it too. Not built |
| Being late at a rate that the node has carried before | A machine that was slow from its start would never be removed. Not built |

The price: while two other nodes are busy, a node stays until its mean delay is 300 ms. A leader that is really slow leaves the others idle, and so loses that excuse.

## Results
| Run | Before | With the rule for sidelining alone |
|---|---|---|
| `healthy`, 40 s, seed 471396248 | 30 elections, 4 removals | No election, 2 removals. The host stole 184 s |
| `healthy`, 25 s, seed 5 | | No election or removal; 205 s stolen |
| `overload` | 12 elections, 1 removal | No election, 2 removals; 164 s stolen |
| 250,000/s | 18 elections in one run of three | No election or removal in one run of 10 s, with 4 million accounts; 18 s stolen |

No node was sidelined in those runs. The four removals came from the rule for lagging nodes, which we had overlooked, and which now has the same excuse.

## Found on the way
The simulator's new fault, turns of execution that take time, showed a blind spot. A node whose every turn took 30 to 40 ms was never slow: it learnt that it was behind
only in the turn in which it caught up. The length of a turn now counts as a delay of execution.
