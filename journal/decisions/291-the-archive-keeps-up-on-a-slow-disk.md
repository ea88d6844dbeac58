# 291 The archive keeps up on a slow disk

**Status:** In the product. It adjusts [20](20-sync-background-writes-in-small-steps.md).

## The problem

At 250,000/s a busy host did not only add latency: the rate fell to 130,000/s ([290](../reports/290-speed-and-long-history-at-full-size.md)). These are the writes of six nodes with 30 million accounts, over 12 s
of a run that kept up, just after the import. The disk took 11,600 requests and 2,100 flushes a second.

| Archive | Log | Checkpoints | The log's blank segments | ID index | All |
|---|---|---|---|---|---|
| 282 MB/s | 143 | 135 | 66 | 45 | 666 |

I had expected the bytes to be the limit. **It was the time of one fsync.** A node's archive grows by 47 MB/s, and one thread fsynced it every 256 KiB, which leaves 5.5 ms for each. In a run that
collapsed, the archives wrote 186 MB/s. That is the records of 166,000 transfers a second, and 173,000 were answered.

The archive limits the ledger because a new ID needs a lookup that reaches the dedup window. At this rate the window holds as little as 0.8 s.

## The options

| Option | Verdict |
|---|---|
| Always fsync every MiB | The log would wait behind four times as much at any load. Its one run met a busy host, and says nothing |
| Start the writeback with `fadvise`, and fsync seldom | Not built. On dirty pages, Linux then drains a list on every core |
| A thread for each partition | Not built. It would carry six times as much again, and queue 6 MiB ahead of the log |
| **Every MiB, for batches that have waited 30 ms** | Chosen. Nothing changes on a disk that keeps up, and the limit rises to 22 ms for an fsync |

A start still writes only a segment's last 1.5 MiB again ([174](174-a-start-rewrites-only-what-can-be-unsynced.md)). The room came from refusing every write once an fsync has failed.

## Measurements

One run each, of one build with a switch. None had a violation.

| | Before | With the change |
|---|---|---|
| 70,000/s with fsyncs slowed to 40 ms, on a machine short of CPU: answered a second | 54,323, and in some seconds under 300 | 69,727 |
| ... the median in the last 8 s | 3,891 ms | 297 ms |
| 250,000/s on the EPYC, with a floor of 5 ms: samples of a lag over 100 ms | 22 | None |
| ... p99 | 82.5 ms | 85.2 ms |

Both of the slowed runs had about 30 elections, for lack of CPU. So the change moves a cliff, and does nothing for the tail. **The cliff is still there:** two runs whose floor had a median of 40 ms answered 170,000
and 196,000 a second, which again is what the archives wrote. The thread for each partition is the next lever.

## Over 60 s, the bytes are the limit after all

With this change, huge pages and fewer whole checkpoints, **250,000/s for 60 s missed** on a quiet EPYC host. p99 was 23 ms in the first 10 s, and 8.8 s and 23 s in the next two. From 13 s on the disk was slow for the bare probe too,
whose median over the run was 25.8 ms. That disk seems to give in after about 10 GB of fast writes. The run still answered 238,000 a second, for 63 µs each, with no election.

The archive and the log alone are 425 MB/s for six nodes. The archive's format is fixed, and dropping the receipts' bodies would save 75 ([182](182-pack-receipts-and-keep-their-bodies.md)). With a disk for each node, it is about 110 MB/s in all.

## What lost

A node that lags takes its peers' messages between partitions as well as their answers, and I took that for wasted work. A simulator script showed that none is sent,
because those epochs are stable by then. It happens only while the whole cluster is starved, so we left it.
