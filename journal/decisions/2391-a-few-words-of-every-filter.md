# 2391 Memory holds a few words of every filter

**Status:** Current. It extends [76](76-merge-old-runs-and-prefetch-reads.md), and reverses two of the things that it chose not to build. A model made and measured it.

## The problem

A new random ID must be ruled out in every run of the index. A filter takes 16 bits for each ID, and was either in memory or cost a read. The oldest run has most of the IDs, so once it did not fit, more memory spared nothing until it did.

76 dismissed fewer bits because "a false perhaps costs a read". But a filter that is not in memory costs a read every time.

## The idea

Our filter sets one bit in each of a block's eight words. So the first words of every block are a Bloom filter too, and the files need not change. Each word takes two bits for each ID, and lets 40% of new IDs pass.
Words are handed out by what they cost for each read that they spare, which gives small runs all eight. They are held in strips of 64 pages, so that a filter of gigabytes is read a little at a time, and narrowed with no read at all.

## What each part gains

[The model](../experiments/filter-words/README.md) follows the merges at their real pace, at 40,000 transfers a second. The figures are the mean reads for each new ID. Its first row agrees within 6% with what 76 measured on real indexes.

| Memory, and how it is used | A day | A week | 30 days | A year |
|---|---|---|---|---|
| 512 MiB, whole filters, as before | 2.01 | 2.87 | 3.32 | 4.43 |
| 512 MiB, words | 1.19 | 1.94 | 2.43 | 3.53 |
| 5.6 GiB, whole filters | 1.01 | 1.58 | 2.44 | 3.43 |
| 5.6 GiB, words | 0.01 | 0.68 | 1.26 | 2.31 |
| **The same, merging as eagerly as with 512 MiB** | **0.01** | **0.58** | **1.16** | **2.23** |
| 5.6 GiB, words, and old runs merged at a ratio of 16 and not 8 | 0.01 | 0.74 | 1.06 | 2.05 |

The fifth row also keeps the writes and the probes in memory as they were. The last writes a fifth more than it after a year, and doubles the pace of each merge, for a gain of under a tenth.

`aged.py` there measures a running lab, with one partition and 1 MiB for filters. Each node's disk makes 500 reads a second, and caches nothing. The old program wrote the history, and the new one opened it as it was.

| IDs | Bits of memory for each | With 5.6 GiB, that is after | Transfers a second, before | Now |
|---|---|---|---|---|
| 1 million | 8.4 | 1.7 days | 1,197 | 9,734 |
| 2 million | 4.2 | 3.3 days | 1,195 | 6,116 |
| 4 million | 2.1 | A week | 1,102 | 2,582 |
| 8 million | 1.0 | Two weeks | 955 | 1,602 |

These are one run each on two busy cores, which may have limited the first new figure. Both programs had the same memory, so the table leaves out the gain from the new default. No answer was wrong.
Our first attempt did not slow the disks at all, and showed no difference.

## The default

| Option | Verdict |
|---|---|
| A fixed 4 GiB | It would kill a node that follows the old advice of 4 GB and a fast SSD |
| A quarter of the machine | 300 million accounts on 32 GB would run out of memory |
| **Half of what the rest of the heap has never needed,** within the limit of the machine or of its control group | Chosen. It shrinks by itself if accounts are opened. It goes by the heap, because resident memory includes what the filters have just freed |

## Not built

- **Several threads for lookups.** One answers 74,000 a second at four cached reads each, and a node needs 13,000. The disk is the limit.
- **Sending each partition's lookups to one node of a site.** That would make the memory go three times as far, but adds a hop, and a node's death would leave its partitions cold everywhere.
- **One filter over all old runs.** It needs only one read, but must be rewritten whenever memory fills, which is the same trade as a higher ratio.
- **Leaving a payment's later steps out of the filters.** That would halve them under confirmed payments, but changes the format of a run.
