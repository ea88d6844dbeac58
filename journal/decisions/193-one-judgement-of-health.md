# 193: Each node times the commit's path, and the least that explains a delay is removed

## Problem
Only silence counted as a failure. At 40,000 transfers a second, a link whose delay grew gradually to 500 ms stopped the ledger, a site with fsyncs of 100 ms gave a p99 of 5.8 s
with the status `normal`, and a leader that froze for 160 ms every 1.7 s caused 84 elections. Six separate rules dealt with slow disks, very slow disks, very slow sites, shared stalls,
lagging execution and nodes that were far behind. Their thresholds ignored the 20 ms, and none of them had a memory.

## The choices
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is measured | Six parts, each where it happens, and the real time of commits at the leader | One probe that is echoed after the next write and execution. It cannot name the part. Heartbeats now overtake entries, so it would not see a thin link either |
| A link's time | The shortest round trip to any node of a site | One figure for each pair. The report would grow with the cluster, and a loss on the leader's busy connection would look like the leader's fault |
| Stalls | The node's own clock | The peers' view. Heartbeats are 10 ms apart each way, so a stall of 20 ms drowns in the noise |
| The statistic | Time spent late decides *whether*, and the mean delay decides *who* | A mean alone never notices a node that runs half the time in turns of 20 ms. Time alone cannot rank a 900 ms disk above 200 ms ones, which is liveness-4 |
| Who decides | A node judges itself, and the witness judges the sites | Every node judging every other: they disagree, and leadership bounces. The witness judging all: its death would end the judgement, and it is the least trusted node |
| "The rest are fit" | They are three times as fast | An absolute limit. It was the cause of liveness-4 |
| Distance | The shortest round trip ever seen, up to 50 ms, is no fault | A configured distance, which is one more thing to get wrong |
| The mode while both sites serve slowly | `degraded`, with no grant, and only while the logs grow | A fifth mode, which installed clients could not parse |
| The wait after a relapse | Four times the last, from 1 s for a node and 4 s for a site | 10 s, doubled. One hiccup would then cost a node's clients 10 s |

None of the rejected options was built. A failed leader is the one exception to self-judgement: a crash wipes its memory, so its successor keeps the record.
A hung disk still counts as down after a second, because an operator may turn eviction off.

## Results
On a quiet 32-core machine, at 40,000 transfers a second with 300,000 accounts. Each figure is one drill of a few seconds, and no answer was wrong.
The runs before had seeds of their own, and also lacked the new log and the thinner traffic on the link, so they show the kind of change and not its own gain.

| Drill and fault | `slow_ms` | Gap, ms | Removals | Before |
|---|---|---|---|---|
| `slow-leader`: 59 ms away | 500 | 92 | 1 | `slow_ms` 3,100, the whole fault |
| `stutter`: stops and runs of 157 and 917 ms; 61 and 68; 33 and 114 | 200; 400; **800** | 142; 63; 37 | 1 each | |
| `slow-disk`: the leader's fsyncs take 73 ms | 0 | 10 | 1 | |
| `slow-follower`: 34 ms away | 200 | 5 | 1 | |
| `slow-site`: fsyncs of 295; 119 ms | 200; 200 | 155; 120 | 1 each | No way out |
| `slow-link`: 690 ms, over 3.2 s | 700 | 12 | 1 | No service |
| `thin-link`: 45 of 85 Mbit/s | 500 | 21 | 1 | `slow_ms` 3,700, gaps of 248 to 836 ms |
| `lossy-link`: 7.1% | 1,200 | **215** | 5, with 24 elections | |
| `mild-syncs`: 13 ms; `mild-loss`: 0.5% | 3,000; 600 | 22; 6 | None, and no election | |
| `healthy`, twice | | | None, and no election | |

The bold figures miss their limits of 500 and 200 ms. `flapping` and `overload` were not run, and nothing ran for ten minutes.

## What went wrong on the way
- **An overload evicted the leader's site.** On real processes that were offered far more than they could take, the leader was slow and site B, which led nothing, looked three times as fast.
  A site is now blamed only if its second-best node is slow too, and the link only if neither site is. For the same reason a node that executes for over half of its time does not count as fast.
- **A sudden slow site cost a gap of 322 ms** on real processes with fsyncs of 295 ms, because commits had to pass 100 ms and then stay there for 150. A steady stream of entries without any commit for 120 ms now suffices,
  if the other site answers. The simulator's gap is then under 200 ms for fsyncs of 100 to 900 ms. The price is that one stall of that length, of one site's disks alone, costs the second copy for about 5 s.
- **Campaigning against the evicted site's leader split the vote,** for a gap of 228 ms. That leader was still appending, so each candidate found its own log the longest. Candidates now wait for its hand-over unless the link is slow, and then go by rank.
- **A freeze of 2 s sidelined the node after it woke.** Three scenarios noticed. Such a freeze already counts as a crash, so it is no stall.
- **A node that lacked one partition's log gave up all its roles.** It can take that partition's results from a peer, so only the logs that it leads count, or all of them together.
- **An eviction lapsed at once** if the slow site heard of the grant late, and so reported nothing yet. The witness now begins the wait when the grant takes effect.
- **Two slow voters of one site** cannot be replaced quickly, because the change of voters needs their commits. Above the threshold their site is evicted, as it would be if they had died.

## What it does not do
- A very lossy link can stop commits for 350 to 480 ms in the simulator before a site is evicted. Its peers keep timing out and returning, so neither the failure detector nor the rule for stopped commits applies throughout.
- Short, rare stalls take a while to add up to 150 ms: that is the miss of `stutter` above. Counting each stall for more would sideline nodes of a busy test machine, so we did not.
- On a machine with four times as many runnable threads as cores, `healthy` with its bursts still had 6 and 11 removals and a grant. Nodes were also timing out there, and a starved relay looks like a slow link.
- Uneven loss can make one node look at fault, and it is then sidelined before the site is evicted.
- One slow pair of nodes is not named, unless it makes one of them fall behind.
- A site that keeps failing outright still waits at most 32 s.
