# 1302 The ID index packs its entries, and keeps its merges

**Status:** Current.

- With random IDs, the index writes each one about eight times by the first billion, and becomes a node's largest writer.
- An ID now takes 10.9 bytes in place of 19.8, so the index stores and writes 45% less. It takes no more CPU.
- The policy of merging stays. Each one that writes less makes every new ID read more, and reads are what a node runs out of.

## A billion IDs

[The experiment](../experiments/billion-ids/README.md) gave six indexes 166.7 million random IDs each, which is seven hours of full load, in memory-backed files. The six agreed within 4% at the first row, and within 0.1% after it.
The old format was run for one index.

| IDs in one index | Times written: a model of the policy | Measured | Bytes written for each ID, before | Now | ns of CPU, before | Now |
|---|---|---|---|---|---|---|
| 400,000, a minute | 1.8 | 1.8 | 36.5 | 19.7 | 345 | 336 |
| 24 million, an hour | 4.7 | 3.8 | 76.2 | 41.8 | 618 | 563 |
| 166.7 million | 9.3 | 8.2 | 161.8 | 88.9 | 1,146 | 980 to 1,040 |

The model is up to a quarter too high. It merges at once, and so counts merges that a real index has only begun.

## The entry

An entry was a hash of 64 bits and an offset of 64, in pages that were 90% full. It is now the step from the hash before it, in 56 bits of hash, and the offset within its run. Those two add up to about 68 bits in a run of any size.
The filter's two bytes are unchanged. Runs of earlier releases are read as they are, until their next merge.

| Option | Bytes an ID | Why not |
|---|---|---|
| A block's number in place of the offset | About 9 | A lookup would have to find where records begin in a plain segment or an object, and an ID can look like a record |
| 52 bits of hash | 10.3 | After ten years of full load, one new ID in 2,000 would read a record from object storage. With 56 it is one in 33,000, and with 64 it was one in 8 million |

## The policy

These are from the model, after 30 days of full load.

| Young runs in a merge | Ratio of old runs | Times written | Filters read from the disk | Filters probed in memory |
|---|---|---|---|---|
| **4** | **8** | **21.4** | **2.3** | **6.3** |
| 4 | 4 | 17.1 | 2.8 | 6.3 |
| 8 | 8 | 18.1 | 2.4 | 10.5 |
| 8 | 2 | 12.5 | 3.7 | 10.5 |

The last saves 4 MB/s of sequential writes on each node, and costs 60% more random reads, and two thirds more probes and false hits on every call's path.

## The ceiling of the lookups' thread

A real store was kept busy with new IDs over the billion, on a busy machine. The filters that were not in the process were in the page cache, so this is the limit that CPU sets.

| Filters read for each ID | Lookups a second | µs of CPU for each |
|---|---|---|
| 1, with the default memory | 120,000 | 8.1 |
| 3 | 85,000 | 11.6 |
| 4 | 74,000 | 13.3 |

With one read, the old format gave 126,000 in one index. A node that has lost the other site looks up about 13,000 to 16,000 IDs a second at full load, so one thread is enough. Reads from a cold disk were not measured.
