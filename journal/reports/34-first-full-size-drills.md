# 34 The first failure drills at full size

**Status:** A report on commit `2da18bf`. [36](36-drills-after-early-acknowledgement.md), [62](62-drills-after-the-operator-tools.md) and [86](86-drills-on-the-audited-commit.md) repeat the drills, and [40](../decisions/40-split-the-log-into-groups-of-1024.md) explains the drift.

- At 40,000 transfers a second over 30 million accounts, no failure drill broke a promise.
- A killed or paused leader cost 166 to 193 ms without service, and a lost site or a cut link 213 to 229 ms.
- Latency missed its target after one leader kill and during a rejoin, and it drifted upwards in ten minutes without faults.

All at 40,000 transfers a second over 30 million accounts, on the machine of the [baseline](14-baseline-benchmark.md), with fresh seeds.
**No run had a violation**, and every request got a final answer. The table is `meridian drill NAME --seconds 15` at `2da18bf`.

| Drill | Runs | `outage_ms` | Limit | `recovered_ms` (limit 3,000) | Missed |
|---|---|---|---|---|---|
| leader-kill | 3 | 166, 193, 186 | 350 | 1,000, 5,000, 2,000 | **p99 was not back under 20 ms within 3000 ms** |
| leader-pause | 3 | 177, 193, 181 | 350 | 1,000, 1,000, 1,000 |  |
| site-loss, a | 3 | 216, 222, 222 | 500 | 1,000, 1,000, 1,000 |  |
| site-loss, b | 3 | 220, 213, 229 | 500 | 1,000, 1,000, 1,000 |  |
| link-cut | 3 | 226, 227, 220 | 500 | 1,000, 1,000, 1,000 |  |
| witness-loss | 3 | 14, 27, 21 | 100 |  |  |
| retry-storm, 200,000 in 5 s | 3 | 9, 9, 6 |  |  |  |
| old-disk | 1 | 193 |  |  |  |
| power-loss | 1 | 6,264 |  |  |  |

Of each outage, 180 ms is the wait before a silent node is taken for dead. One site alone carried the whole load, and faster
than two: it has no link to cross. The drill's power loss is a kill of all seven, and its 6 s are the replay of a fresh import;
true power losses are in [33](33-first-audit-power-loss.md).

- **Rejoin, 24 million behind:** 115 s and 49 GB of disk, before the change of pace below, and 119 s with 50 GB at `2da18bf`, where p99 was 51 ms. The limits are 180 s and 60 GB.
- **Chaos, ten minutes** (once, at `e59d907`): 25.9 million transfers, 11 grants and 153 elections, and back to normal by itself.
  The longest outage was 10.8 s, under several faults at once.
- **Ten quiet minutes** (once): no election and no grant. p50 10.7 ms, p99 17.8 ms, p99.9 41 ms.
- **The witness 25 ms away,** site-loss on 3 million accounts (once): 389 ms, and the site came back, as it once had not in [19](../decisions/19-shrink-voters-to-the-surviving-site.md).

## What missed on the way
In the first round, leader-kill and leader-pause had outages of 196 and 189 ms, but `recovered_ms` of 18,000 and 7,000. The
failover was not to blame. That figure needs five seconds in a row with p99 under 20 ms, and checkpoints after the import kept
the ordinary p99 near 20. We changed their pace ([13](../decisions/13-followers-apply-on-worker-threads.md)), and not the drill. The margin is
still only 2 or 3 ms, and one leader-kill in three still missed, by 2 s.

The rejoin is in time, but live traffic does not keep its latency: p99 was 23 ms in the first run and 51 ms in the second.

## What the quiet run shows
Latency drifts upward. In the first five minutes, 6 seconds had a p99 over 20 ms; in the last five, 77 did, up to 67 ms. The
bare round trip's p99.9 stayed at 7 ms, so it is ours. Bytes written for each transfer were 12,700, against 5,000 in a
one-minute run. We suspect the ID index's merges or the log's purges, and have not looked.

## Not shown yet
- Three runs of each: rejoin, old-disk, power-loss and chaos have fewer.
- 100,000 seeds passing. 99,998 did, and two are stuck with no promise broken ([33](33-first-audit-power-loss.md)).
