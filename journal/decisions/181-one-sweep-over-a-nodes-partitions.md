# 181 A node's replicas execute in one sweep, and share their messages

**Status:** Current.

- Each epoch cost a node 108 messages, each cloned and checksummed twice, and much of a transfer's work was encoding numbers.
- The replicas now share each message, and an encoder of our own writes postcard's bytes faster. Every digest is as before.
- A transfer takes 1.75 µs to execute, with 30 million accounts. **The aim of 1.5 µs is missed,** and an empty epoch is only a third cheaper.

## What each change gained

Instructions in [the harness](../experiments/execution-cost/README.md), for all six partitions. Each row includes those above it.

| | An empty epoch | A transfer, at 20 an epoch | At 250 |
|---|---|---|---|
| Before | 144,500 | 21,150 | 11,370 |
| Shared messages, one checksum each, and a credit's row found once | 87,400 | 15,380 | 9,410 |
| The encoder | 84,800 | 13,800 | 8,180 |
| [Packed receipts and entries](182-pack-receipts-and-keep-their-bodies.md) | 89,400 | 13,630 | 7,870 |
| The last commit measured, with the new account index and ordered batches | 94,100 | 13,990 | 7,870 |

Time fell by less. These are microseconds a transfer on a quiet 32-core machine, with 6 million accounts, and include the new account index.

| | Before, three runs | After |
|---|---|---|
| Executing, at 250 an epoch | 1.87 to 2.15 | 1.71 and 1.77 |
| Executing, at 20 an epoch | 4.0 to 4.5 | 3.1 |
| A leader's further work, at 250 | 0.61 to 0.68 | 0.36 and 0.38 |

With 30 million accounts and rules 3 it was 1.75 and 0.33. So 250,000 a second take 44% of a core, or 52% at the leader, without the gateway.

Two small changes were timed only on a busy machine, against the leader's work in the same run: fetching the dedup window's slots together gained about 7%, and sizing
a batch of records in advance about 3%. A node also sends 64 or more answers before it runs pass 3. That was not measured by itself.

## The options

| Option | Verdict |
|---|---|
| A second executor that has no messages, for nodes that hold everything | Not built. The rules would exist twice, and the digests need the messages' checksums anyway |
| **The same passes, on messages that are shared by reference** | Chosen. A spread cluster runs the same code |
| A cheaper checksum, under new rules | Not needed. Computing the old one once, without the loop over seven bits, removed most of it |
| Hand-written encoders for the busiest types | Each type's fields would be listed twice. One `Serializer` serves them all, and is tested against postcard |
| Not storing empty messages, and more inlining | Built and dropped: 1% fewer instructions for an empty epoch, and 2% more for a transfer |

## The checks against corrupt memory

A message used to be checksummed as it was sent and as it arrived, so a bit that flipped afterwards showed only through its effects. Its one checksum is now computed when
the first of its two replicas finishes the epoch, so it also covers the wait and passes 1 and 2. A message from another machine is still checksummed on both. A partition's
message to itself has none: the two always cancelled out. A credit's row number now waits from pass 1 to pass 3, so pass 3 compares the row's account.

## What is left

We expected messages to be most of a large epoch, and they were a sixth. The profile is now flat: about 20% waits for accounts, 12% for the dedup window, 12% encodes and 6%
computes CRCs. The next levers are huge pages for the accounts, building for a newer processor, and one allocation for each pass in place of one for each message.
