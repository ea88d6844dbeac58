# 244: The surer the cause, the shorter the wait that evicts a site

## Problem
[The first judgement](193-one-judgement-of-health.md) was too quick and too slow at once. One stall of 120 ms of a site's disks evicted it. A lossy link cost a pause of up to 480 ms,
and a large site's disks one of 295, where the aim is 200. Four short spells kept a site out for 256 s. Short, rare stalls of a node took a second to add up.

## When commits count against a site
Each leader says how its commits compare with the threshold. The witness needs less, the more else it knows.

| What else the nodes report | Commits must have |
|---|---|
| Nothing, as with a thin link | Stayed over the threshold for 150 ms |
| Two of the site's nodes are late themselves, or the link is late at two nodes | Stopped for 1.4 times the threshold |
| The link is late at two nodes, and a peer across it is silent again soon after another silence | Reached the threshold, or the whole site is silent for three quarters of it |

This replaces three conditions on a stop: a steady stream of entries, a site that still answers, and no stale report. Each was there to rule out a dead node, and each failed for a large site or a lossy link.
Dropping the third went too far: in 1 of 600 random runs, with a low threshold, a site got the grant 75 ms after its death. So two nodes of the site that stays must have answered the witness within two heartbeats.

**A stall of over 140 ms still evicts.** At that moment nothing tells one stall of 300 ms from disks that now take 300 ms for every write, and the eviction needs 45 ms more.
The simulator's pause for slow disks rose to 185 ms, so the limit of 200 leaves no more room. An operator who prefers the second copy raises the threshold.

## The lossy link, step by step
Runs of `lossy_link_gets_a_site_evicted` with a pause over 200 ms. Every late run had an election before the eviction, so the witness must act before any peer times out.

| Rule | Leaders on one node | Leaders in both sites |
|---|---|---|
| Before | 9 of 20 | 16 of 20 |
| A stop of 140 ms, without the three conditions | 4 of 20 | 10 of 20 |
| Or the threshold, after the leader has seen a silence of 35 ms end | 0 of 20 | 5 of 20 |
| The same after a silence of 65 ms, seen in both sites | 1 of 40 | 9 of 40 |
| ... of 35 ms, seen in both sites | 1 of 40 | 4 of 40 |
| ... of 35 ms, seen by any node, with the two changes to elections | 0 of 40 | 0 of 40 |

Those two changes were not measured by themselves. A candidate does not wait for an evicted leader's hand-over while the link flaps. And a replica of the site with the grant
campaigns at once when a neighbour with a shorter log asks for its vote, where it used to wait 65 ms.

What failed: remembering a silence for a fixed 2 s missed cuts that came 2.1 s apart, so the memory is now a hundred times the silence. Without a second silence as a condition,
the commits that had waited for a single stall of 107 ms evicted the site after it was over. And two stalls of 65 ms of a whole site's machines looked like a flapping link,
so the link now counts as late only while two nodes of each site run without stalls.

While one site serves alone, a node's link no longer counts against it. In one drill, the leader had been sidelined for a link that it did not need.

## How long a site stays out
A site should vote again within 32 s, and no rhythm of a fault may cause more than seven removals in ten minutes. Both cannot always hold: a fault every 35 s would cause 17.
The waits are now 4, 16 and then 32 s, and only a seventh removal lasts until the first is ten minutes old. They were 4, 16, 64, 256 and 600 s.

## Short, rare stalls
A stall of 20 ms spoils the same tenth of a second as one of 70, so each from 18 ms on now counts as 70. The third sidelines a node, where stalls of 20 ms in every 180 needed twelve.
That was too risky before, and is not since [starved nodes excuse each other](243-slow-or-only-busy.md).

## Two slow voters
If both voters of a site turn slow and its learner is fast, the least to remove is those two. But the change of voters needs about four of their writes. We built both, and simulated one run of each.

| Their fsyncs | Evict the site: pause, time slow | [Wait for the change](../experiments/wait-for-a-change-of-voters/README.md) |
|---|---|---|
| 120 ms | 123, 400 ms | 123, 600 ms |
| 200 ms | 173, 200 | 203, 1,000 |
| 300 ms | 171, 200 | 304, 1,200 |
| 900 ms | 171, 200 | 913, 2,500, and then evicted after all |

The choice is made at 140 ms, when these cases look the same. We evict, as we would for two dead voters, so [liveness-63](../bugs/liveness-63-the-judgement-of-health-misses-three-aims.md) stays open.
Having both needs a witness gate that accepts a learner's copy, which is a change to a safety rule.

## On real processes, and what is left
One run of each at 40,000/s, on a machine with more runnable threads than cores. No answer was wrong.

| Drill | Result |
|---|---|
| `lossy-link`, 11.8% | A pause of 141 ms and `slow_ms` 500. Before, on another machine, 233 and 1,100. The leader was still sidelined once, for its execution |
| `slow-site`, fsyncs of 121 ms | A pause of 122 ms and `slow_ms` 500 |
| `healthy`, 20 s, bursts to 150,000/s | No election or removal |
| `stutter`, 33 ms in every 147 | **`slow_ms` 3,300.** Starved peers excuse a stutter, so only a quiet machine can show the gain. The simulator stays within 500 |

A link that is only a little too thin fills its queue slowly, and the time until commits pass the threshold counts as slow too. Before this change, `thin_link_gets_a_site_evicted`
missed its 1.5 s at seeds 8 and 19 of 20, with 2.8 and 1.8 s. Nothing here addresses that.
