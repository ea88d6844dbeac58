# 1740 Dead files are freed more slowly, and a rejoin's worst second is the disk's

**Status:** Current. It follows [1570](1570-one-machine-keeps-the-link-busy.md).

- **A rejoin's worst second still misses its 50 ms.** A trace found no burst of ours in it. The shared virtual disk becomes several times slower for 2 to 4 s.
- It did find a burst of discards after the site is back. A node now frees 26 MB/s and not 105, unless 128 files are waiting.

## The trace

[The trace](../experiments/rejoin-trace/README.md) ran at full size on an idle 32-core virtual machine with one disk, with the nodes of `c19ef49c`. The host withheld 15 s in all three runs together.
Each was stopped soon after the site was back, so **no answer was checked.** A second's p99 is from the drill's line of progress, which skips a second now and then.

Run 2 had two changes: the slower freeing, and no copying forward of a long log's sparse segments.

| `drill rejoin`, 24 million behind | Run 1 | Run 2 |
|---|---|---|
| Caught up, s | About 41 | About 38 |
| p99 of the worst second, ms | **61** | **84** |
| The slow seconds | 31 to 34 | 23 and 24 |
| MiB written in each: before them, and in them | 430 to 630; 350 to 390 | 240 to 510; 350 and 500 |
| MiB discarded in each of them | 12 to 55 | 16 and 35 |
| A flush, ms: before them, and in them | 0.15 to 0.2; 0.45 to 0.7 | 0.11 to 0.16; 0.4 |
| A bare fsync's median and maximum, ms: before them, and in them | 1.0, 8; 5.5, 14 | 0.8, 7; 3.2, 34 |
| Idle cores in them | 11 to 15 | 12 and 13 |
| Written since the site's start, GB | 12 | 8 |

The nodes asked no more of the disk in those seconds than before. Each request took longer, and other seconds took up to 750 MiB with a p99 under 33 ms.
That fits the full cache on the host that [303](303-catching-up-writes-less-and-evenly.md) suspected, but the host cannot be seen from here.

## After the return

Site A's three logs, the witness's and the fallbacks are then dropped together: 9 GB. The file system is mounted with `discard`.

| In the five seconds after normal service | 105 MB/s a node | 26 MB/s |
|---|---|---|
| Discarded, MiB/s | 600 to 650 | 175 to 182 |
| Time that discards took, ms in each second | 590 to 900 | 45 to 60 |
| p99 of each second, ms | 9.9 to 14.2 | 8.6 to 8.8 |
| The same after `site-loss --confirmed` | 24, 26, and then 15 to 16 | Not run |

That is one run of each. Run 2's other change has nothing to do once the log is dropped. The landed code also hurries when its queue is half full, because a full queue frees a file all at once. That rule was not in the run.
The cost is that 2 GB of log take 80 s to come back as free space, and not 20.

## A site's return under confirmed payments

In one run of `site-loss --confirmed --seconds 50`, the two seconds in which the three nodes started had a p99 of 121 and 384 ms. A bare fsync's median stayed at 0.5 ms, and only 4 to 8 cores were idle.
A start takes 14 to 18 cores of the shared machine for two seconds, as the plain runs show, and the payments need about 15. So it is probably a shortage of CPU that separate machines would not have. That was not proved, and nothing was changed.
The catching up itself had 40 to 105 ms, where the lone site had 33.

## Wrong guesses

- That installing a checkpoint, or dropping the fallbacks and the logs, made the worst second. Checkpoints are installed every few seconds without harm, and the deletions came 2 to 10 s after it.
- That copying sparse segments forward did. Run 2 missed without it, so it stays.

## Not built

| Idea | Why not yet |
|---|---|
| A copy yields while its node's own log is slow to fsync | In run 1 the copies still wrote 350 MiB/s to the slow disk, so it may help. It would add those seconds to a catch-up that takes up to 43 of its 45, and there was no further run in which to weigh that |
| Fewer bytes: larger memtables during a copy, or a checkpoint that is not stored whole | About 1.4 of 14 GB each (calculated), which would not have stayed under run 2's 8 |
| A lower priority for the threads that load a starting node | It helps only nodes that share a machine |
