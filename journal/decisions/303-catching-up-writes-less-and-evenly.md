# 303 Catching up writes less, and at an even pace

**Status:** Superseded by [1320](1320-a-checkpoint-is-due-by-replay-time.md) and [1321](1321-a-site-that-is-far-behind-copies.md), apart from its cap on replays. It follows [248](248-what-a-returning-node-costs.md), where `rejoin` took 75 s, with a worst second of 185 ms and a lab of 70 GB.

## What stalls the fsyncs

We traced the block device during small rejoins. Builds shared that disk, so only its behaviour counts, and none of the drills' latencies.

| The disk was doing | A small write's p99 |
|---|---|
| 300 to 400 MiB/s, mostly in steps of 256 KiB or less | 0.5 to 1.2 ms |
| 700 to 800 MiB/s of those | 1.4 to 2.5 ms |
| 1,200 to 1,400 MiB/s, which is all that it can | 3.5 to 7 ms |
| 600 MiB/s, and discarding 2 GiB/s as whole files were deleted | 6 to 10 ms |

It serves one request at a time, and an fsync is three of them. So the small steps are harmless until the disk is nearly full. At full size the slow fsyncs were flushes of 13 to 30 ms during which the disk wrote
17 MiB at most. They began some 15 GB into the catching up, which fits a full cache on the host. Only fewer bytes help against that.

On separate machines, the code of before these changes made up 24 million in 45 s, and the return did not show in the latency of those noisy hosts.

## What we changed

| Change | Why |
|---|---|
| A whole checkpoint waits for 24 increments or three times the size, and not 12 or 1.5, while the site catches up or checkpoints come within 30 s | Checkpoints are paced by the log, and wrote exactly as much: 7.7 GiB. So they were always late, the log grew, and new segments had to be filled. A fallback also keeps the old image, so the new one frees nothing |
| Entries are made up at 48 MB/s at most, and not 80 | A replica writes four bytes for each that it replays. At 80, three of them ask more of one disk than it can do |
| [Replay waits for the archive](../bugs/replication-83-a-node-took-clients-before-its-archive-had-caught-up.md) | Clients came back too soon |
| The lab counts a hard link's file once | It counted each fallback's checkpoint twice until that was replaced. This corrects the meter, and saves no disk |

The cap is a cost on separate disks, where the 45 s should become about 50 (calculated). A start just after a hurry loads up to twice as many bytes of checkpoints, which we have not timed.

## Results

These are single runs on a quiet 32-core machine, with 30 million accounts at 40,000/s. **No change was measured alone,** and the archive's larger fsyncs came at the same time.

| Code | Drill | Result |
|---|---|---|
| The hurry within 30 s, and the cap | `replace-machine` | **Missed:** 20.7 ms in the second of the kill, with a gap of 22 ms and 443 late transfers. The copy caused no stall |
| The same | `rejoin` | **Failed** some 20 s into the catching up, when the archive's thread panicked. That build had a line of debugging that opens a missing folder. Until then the slowest transfer took 38 ms, at the site's start |
| `2f952ce3`: that hurry and the wait for the archive, but no cap | `rejoin` | **Missed:** 62.3 s, a p99 of 75 ms, a worst second of 210, and over 60 GB. The floor's median was 12 ms |
| All four changes, and the experiment `start-in-turns` | `rejoin` | Done in 51.6 s, with 55 GB. **Missed:** a p99 of 63 ms and a worst second of 109, with the disk at 1,000 MiB/s |

The failed run replayed about 600,000 transfers a second. It also wrote more checkpoints than its increments explain, because the first after a start was in no hurry. It now is, if the site is catching up.
A start's threads could also [take turns at the disk](../experiments/start-in-turns/README.md). The stall of 38 ms lasted 0.4 s, with a floor of 13.

## Not built

| Idea | Why not |
|---|---|
| One rule by which every background step yields to the node's own log | The stalled logs belong to other processes. A returning node's own log is in no commit |
| No checkpoints while catching up | The log would grow by 2.5 GB a node, all in new segments that are written twice. The increments are smaller than that (calculated) |
| More spare segments | A log that grows has none to keep |
| Merging the index afterwards | It would put off 3 of 43 GiB, and every lookup would meet some 50 filters just as the clients return |
| A shorter log in the first fallback | Its copies were about a tenth of the writes of a small run. It changes what a recovery can use |

## Wrong guesses

- That clients were sent to nodes that were still replaying. Those answer `retry`.
- That replay is short of CPU. It takes 1.5 µs for a transfer, on 2 million accounts.
- That the stall of a site's start came from the drill forking itself, or from packets that are dropped for a new claim. It uses `vfork`, and heartbeats go first.
