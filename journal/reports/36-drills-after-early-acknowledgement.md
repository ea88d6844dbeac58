# 36 The failure drills after early acknowledgement

**Status:** A report on commit `6e26038`. [61](../decisions/61-allocator-keeps-freed-memory.md) finds the cause of the stalls.

- We ran each failure drill three times after transfers began to be acknowledged in one round, and no run broke a promise.
- A lost leader cost 187 to 201 ms without service, and a lost site or a cut link 229 to 248 ms. One run missed the target for latency afterwards.
- About one second in 25 had a stall of 20 to 70 ms, which we could not yet explain.

This repeats [34](34-first-full-size-drills.md) after [one round](../decisions/35-acknowledge-after-one-raft-round.md), [the beat](../decisions/42-batch-on-a-300-microsecond-interval.md) and the new store. All runs are at 40,000
transfers a second over 30 million accounts, on the machine of the [baseline](14-baseline-benchmark.md), with fresh seeds, at `6e26038`.
**No run had a violation,** and none is left out.

| `meridian drill NAME --seconds 15` | `outage_ms`, three runs | Limit | `recovered_ms` (limit 3,000) |
|---|---|---|---|
| leader-kill | 191, 201, 198 | 350 | **4,000**, 1,000, 1,000 |
| leader-pause | 187, 187, 195 | 350 | 1,000, 1,000, 1,000 |
| site-loss, a | 237, 229, 237 | 500 | 1,000, 1,000, 1,000 |
| site-loss, b | 238, 247, 239 | 500 | 1,000, 1,000, 2,000 |
| link-cut | 244, 238, 248 | 500 | 1,000, 1,000, 1,000 |
| witness-loss | 9, 5, 4 | 100 |  |
| retry-storm | 7, 10, 4 |  |  |
| old-disk | 201, 199, 194 |  |  |
| power-loss | 5,641, 6,563, 6,307 |  |  |

- **One leader-kill missed again,** by a second. Service was back at 191 ms and the next two seconds had a p99 of 12 and 10 ms. The third
  had 23, from a stall of the kind below, and that starts the count of five seconds anew. We did not run it a fourth time.
- A lost site or a cut link costs about 20 ms more than in 34. We put that down to the new leaders' fences.
- **Rejoin, 24 million behind:** 101, 104, 96 s, in labs of 56, 56, 55 GB. The limits are 180 s and 60 GB. Live p99 was 17.3, 16.8, 17.3 ms.
- **Chaos, ten minutes, three times,** at `a8d0288`, now with feeds, cut-offs and changes: 6, 10, 7 grants and
  221, 180, 137 elections, and back to normal by itself. The longest outages were 4.5, 10.1, 5.4 s.
  Builds ran beside these, and tests beside old-disk and power-loss, so their times say little.
- **Ten quiet minutes:** no election and no grant. The median was 8.3 ms in the first ten seconds and 8.1 in the last, so the
  [drift](../decisions/40-split-the-log-into-groups-of-1024.md) is gone. 24 seconds of 600 had a p99 over 20 ms, where 83 had.

100,000 simulator seeds pass at `55ede56`.

We also ran a rejoin and two chaos drills of one minute on the old code, `7a9ad1c`, on a machine swamped by builds. They had no violation.

## The stalls
An ordinary second now has a p99 of 10 ms. But about one in 25 has a stall of 20 to 70 ms, and those decide p99.9 and `recovered_ms`.
We timed every turn, replay, sync and checkpoint in one run of 40 s, and the engine's waits and the front in one of 45 s.

| Seen | |
|---|---|
| Syncs of 12 to 16 ms on five or six nodes in the same millisecond, twice | The one disk. These kept p99 under 20. |
| One node's engine took a burst of input, with nothing slow before it that we had timed | Not explained |
| Engines and fronts of four nodes were all slow within the same 25 ms | Not explained. A stall of the whole virtual machine would fit, and so would all replicas touching fresh memory at once |
| Checkpoints beginning and ending | No stall went with them. They were our first guess. |

So we have not found the cause, and changed nothing. The next things to try are an allocator that keeps its memory, and a probe that
does nothing but sleep on each core, to tell the machine's stalls from ours.
