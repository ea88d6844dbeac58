# 182 Pack the receipts and the entries, and keep the receipts' bodies

**Status:** Current.

- Receipts were 60% of the log, because each transfer is repeated for its ID's partition and for its credit's.
- Packing took the log from 130 to 87 bytes a transfer, and a leader's work on it from 5,050 to 2,680 instructions.
- Dropping the bodies would leave 37 bytes. We did not, because every way of restoring a replica relies on one log being enough.

## The options

[The harness](../experiments/execution-cost/README.md) has six partitions, random IDs and account numbers of 63 bits. Each row includes those above it.

| | Bytes a transfer, at 20 an epoch | At 250 | Leader's instructions, at 250 |
|---|---|---|---|
| Postcard, with [the faster encoder](181-one-sweep-over-a-nodes-partitions.md) | 161 | 130 | 5,050 |
| Packed receipts | 130 | 101 | 3,930 |
| **Packed entries too, and their code computed by blocks** | **119** | **87** | **2,680** |
| No bodies (not built: the last row, less its bodies) | 53 | 37 | not measured |

A row keeps the bytes in which each field differs from the row before. A usual vote or verdict takes a bit, and a short list of them one byte. What is left is
mostly the ID, which is 16 random bytes in each of up to three places. No lossless form does much better. Sharing a row between an ID and a credit in the same
partition would save 4 bytes, and a table of the gateways' call numbers about 5.

## Why the bodies stay

Without them, a partition's epoch can be executed only beside all the others, from their states at that same epoch. Dropping only the requests needs less,
since those follow from the other logs. But it still needs every other log back to this partition's checkpoint.

| Case | With bodies | Without |
|---|---|---|
| A restart | Each partition starts from its own checkpoint, and [on its own core](183-replay-on-several-threads.md) | All checkpoints must be of one epoch and be replaced together. One damaged file costs all six |
| Catching up | A replica takes a log or a checkpoint from any peer | One partition's state transfer forces the others' |
| A move of a replica | The new machine needs that partition alone | Every log must first go back to bodies, and be checkpointed after that |
| Fallbacks | Any epoch that each partition's own copy reaches | Only whole sets on one machine |
| A recovery | The longest log of each partition, from whichever machine | Another machine's log may begin after this one's checkpoint, so the longest logs may not be executable |

That would be five new safety arguments, for 50 bytes a replica. At 250,000 a second those are 75 MB/s over six replicas, beside the archive's 280.
The lever stays open, and would begin with checkpoints of one epoch.

## Why packing is safe

- It is lossless. A receipt unpacks to the same messages, with the same checksums and digests. So none of the five cases changes, and no new rules are needed.
- A leader still reads back the bytes that it is about to log, and compares them with the check value and the seal.
- A packed body begins with two bytes with which no old one can, and a packed entry has version 8. Both old forms are still read. The pinned history in
  `upgrades.rs` is now a file of the old logs: they must replay, and must equal today's but for the form of the bodies.

## What went wrong

The entry's CRC is seeded with its version, so that a corrupt version byte can be repaired. A CRC's seed acts like a change to the first bytes, so with the seeds 7 and 8,
one change to the body's first byte made a packed entry pass for an old one. The test that changes every byte in every way found it. Version 8's seed now differs in four bytes.
