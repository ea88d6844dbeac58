# 76 For a long history, merge old index runs eagerly and prefetch their pages

**Status:** Current. It extends [39](39-id-index-of-sorted-runs.md).

- After two hours at 40,000 transfers a second, the ID filters outgrow their memory. From a cold disk, lookups then ran at only 2,400 a second.
- Large runs are now merged more eagerly, and one thread prefetches all the pages that a batch of lookups needs.
- With four runs on a cold disk, that kept up with 13,333 lookups a second at a p99 of 1.8 ms. No whole cluster has run on a cold disk.

## The problem
After two hours at the contract load the ID filters outgrow their memory, and a new ID costs a read for each run that does not fit
([39](39-id-index-of-sorted-runs.md)). One thread did those reads one after another. We now measured that from a cold disk: with the seven such
runs of one day, **it answered 2,400 lookups a second.** A node gets 6,667, and 13,333 with a site lost. The cluster would have
stalled on its first day, unless the page cache held the filters.

Commit `b945619` has every design below, and the race.

## Fewer runs
The real index took runs of 8,000 IDs, each standing for one of 20 million, with no memory for filters. The runs are those of the
second half of each span. The bytes leave out three small levels, which are 60 more for both.

| | Four of a level make one: runs, most, bytes written for an ID | **A run joins its neighbour unless that is 8 times larger** |
|---|---|---|
| A day | 7.1, 10, 71 | 2.1, 3, 179 |
| A week | 11.1, 15, 94 | 2.9, 4, 286 |
| 30 days | 14.5, 19, 115 | 3.5, 5, 370 |
| A year | 20.9, 28, 154 | 4.5, 6, 503 |

We chose to write more, since 350 bytes more for an ID is 14 MB/s in long steps, and 16 more reads are 200,000 a second. It applies only to
runs too large for memory, so the first hour and a half are as before. In a model, a ratio of 4 gave 5.8 runs after a year for 30% fewer
bytes, and 16 gave 3.6 for half as many more. The count is not a constant: it grows by one for about eight times the history.

## Overlapping the reads
A whole store answered new IDs, offered once a millisecond for 2 s, while another thread dropped its files from the cache every
10 ms. The system's count of reads showed that they did miss. The disk is virtual, and its host may have cached them.

| 4 runs, 13,333 a second | Answered | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|
| One thread, one read at a time | 4,718 | 1,010 | 1,930 | 97 |
| 16 threads | 13,306 | 0.8 | 1.7 | 106 |
| **One thread, which asks for all of a round's pages first** (`posix_fadvise`) | 13,325 | 0.5 | 1.8 | 22 |
| Four such threads | 13,320 | 0.6 | 0.8 | 55 |

Four threads have the better tail (1.0 and 1.6 ms against 2.9, with five runs), but cost twice the CPU and a pool, and we kept one.
Neither cure is enough alone: with 15 runs the four answered 9,197 a second, and the one 3,637.

| The one thread, 13,333 a second | p99 ms in each run | … and while the machine was building |
|---|---|---|
| 3 runs | 2.2, 1.4 | 1.1, 104 |
| 5 runs | 2.9, 2.9 | 49, 110 |
| 7 runs | 26, 9.9 | fell behind, twice |

With 4 runs, the building machine gave 9, 89, 110 and 218. The disk then gave at most about 60,000 reads a second, and
otherwise over 100,000. With the pages cached, p99 was 0.5 ms (5 on the busy machine), for 13 µs.

An old ID also needs a page of entries, and those reads are overlapped too, or a flood of retries would hold up new transfers. With
half of the IDs old, p99 was 4.5 and 2.8 ms with that, and 91 and 3.3 without: a weak result, which we follow because it must matter on a slower disk.

## On a whole cluster
With no memory for filters at all, every lookup goes this way, though through a warm cache. `meridian bench --seconds 100`:

| | p50 ms | p99 | p99.9 | CPU µs | The floor's p99.9 |
|---|---|---|---|---|---|
| Filters in memory | 9.9 | 14.1 | 26.7 | 205 | 8.2 |
| None | 10.7 | 97.2 | 170 | 206 | 135 |
| None, again | 10.3 | 14.4 | 19.0 | 207 | 6.9 |

The bad run had a few seconds in which the bare probe of the disk stalled too; we did not find why. The drills `retry-storm` and
`site-loss` also ran once that way, on 3 million accounts, and broke no promise. No cluster has run on a cold disk.

## Not built
- **More memory.** Twice as much puts off the first read by two hours, and then saves a third of a read.
- **Fewer bits for old runs.** A false "perhaps" costs a read, and spare memory runs out a few days later all the same.
- **Asking only the leader.** A lookup already goes to one replica, the nearest, which spreads the reads evenly.
- **io_uring.** It needs `unsafe` or a runtime, and many hosts forbid it. The advice gets the overlap with plain calls.
