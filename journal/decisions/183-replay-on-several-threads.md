# 183 Replicas with much to do execute on several threads

**Status:** Current, with [another pool](231-one-cheaper-execution-thread.md). It lifts [67](67-load-checkpoints-on-two-threads.md)'s limit on loading.

- A start of all nodes took 19 s with 30 million accounts. Most of it was the replay of six logs on one thread.
- A node now loads each partition on a thread of its own, and replays them side by side.
- The first answer came after 4.9 and 5.2 s, against 9.4 and 9.5 s with two loaders and one thread in the same build.

## The measurement

[`restart.sh`](../experiments/execution-cost/restart.sh) opened 30 million accounts on a quiet 32-core machine, sent 150,000 transfers a second for 12 s, and started the stopped lab
with each program in turn. All six nodes shared the machine, and the files were in its page cache. We did not separate loading's gain from replay's.

**This is not the worst case.** Those 1.8 million transfers are under half of the 360 MB of log that may follow the checkpoints. Packing also lets that much log hold half
as many transfers again. A start just before a checkpoint, or from a cold disk, may pass 6 s. The lever for that is `LOG_BYTES_PER_ACCOUNT`, at the price of more checkpoints.

## The options

| Option | Verdict |
|---|---|
| Replay in the store, before the node starts | Not built. It would need Raft's view of what is committed, help no catching up, and lie outside the simulator |
| Threads for the executors only | Not built. Decoding the entries would stay on one thread |
| **Lend each replica its log and an outbox, and run its usual code** | Chosen. The outboxes are joined in the partitions' order, so the simulator can run the shares one after another |
| New threads for each turn | Not built. A turn lasts a few milliseconds, so a pool serves better |

This relies on [receipts having bodies](182-pack-receipts-and-keep-their-bodies.md): a replica that replays needs nothing from the others.

## What it costs

- Large live epochs use the pool too. At 250,000 a second it seemed to spend about three cores, over six nodes, on waiting for work. `Bounds::threaded_weight` sets where that begins.
- Opening 30 million accounts was no faster with threads, in one comparison. The import waits for something else.
- In a lab, a node that loads on six threads can slow its neighbours, as 67 found. `rolling-restart` was not run again.
