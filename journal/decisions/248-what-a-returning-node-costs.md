# 248 What a returning node costs the others

**Status:** Current. `rolling-restart`, `site-loss` and `leader-kill` meet their limits. `replace-machine` and `rejoin` do not.

Each figure is from one run on a quiet 32-core machine, with 30 million accounts at 40,000/s, and all nodes on one disk. [A script](../experiments/writers/README.md) counted each thread's writes. No run had a violation.

## The stall of a start was reads

We had blamed a starting node's writes, as [174](174-a-start-rewrites-only-what-can-be-unsynced.md) did. But the five longest stalls of `rolling-restart` were each in the first 0.3 s of a process, and the floor stalled too.
A start had four threads each read a whole log segment of 32 MiB, and the unused ones are never cached. It now reads 256 KiB at a time, without read-ahead.

| | `5a08ca92` | `8f84143f` |
|---|---|---|
| `rolling-restart`: the worst second's p99 | 42 ms | under 20 ms |
| ... the floor's p99.9, and the longest gap | 35 and 41 ms | 12 and 11 ms |
| `rejoin`: the slowest floor while three nodes start | 79 ms | 12 ms |
| `leader-kill`: the gap, and the time until calm | 18 ms, 1 s | Not run |
| `site-loss`: the same | Not run | 36 ms, 1 s |
| `replace-machine`: the worst second's p99 | 35 ms, at `15fcd031` | **22.4 ms** |

**No change was measured alone.** Many others lie between those commits, and one removed another stall of a starting process, in its table of open files. That one cannot have delayed the floor.

A fallback's log was also written under one fsync, and all fallbacks were unlinked at once as the grant was released. Both are now gradual. That shows no gain: the end of `rejoin` had a stall of 61 ms, and has one of 55.

## `rejoin`

| | Behind | Took | p99 | Worst second | Lab | Largest node |
|---|---|---|---|---|---|---|
| `5a08ca92` | 9 million | 28 s | 56 ms | 108 ms | 34 GB | 3.9 GB |
| `8f84143f` | 24 million | **75 s** | 24 ms | **185 ms** | **70 GB** | 4.4 GB |

The log crosses the link once, and each of the three nodes replays it. Together they wrote 43 GB, and the disk took up to 900 MiB/s. One thread's fsyncs of 256 KiB get 680 MiB/s from it.

| Writer | GiB | What would cut it. None of this has been tried |
|---|---|---|
| The archive | 14.4 | Two of the three could fetch with a gap, which [247](247-a-new-machine-votes-before-it-has-the-history.md) rejects |
| Checkpoints | 7.7 | Taking none until the replica has caught up. The logs would then be longer |
| The log | 7.7 | |
| Blank log segments | 6.3 | Keeping more than 12 spares. A round of checkpoints probably frees more than that at once |
| The index | 4.4 | Merging only afterwards |

The worst stall was a flush of 155 ms, during which the disk wrote only 3 MiB, so the host's own cache was probably full. Three more of the nine slowest fsyncs were like it. The second worst stall was the second in which the site
started, with a floor of 12 ms, so it is not the disk's. Its cause is unknown. Three nodes that load their checkpoints on all cores are the first suspect. Separate machines would show how much of either is the lab's.
