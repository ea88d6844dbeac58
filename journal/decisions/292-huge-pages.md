# 292 Huge pages, and smaller savings in execution

**Status:** In the product. It reverses the last section of [61](61-allocator-keeps-freed-memory.md), and follows [231](231-one-cheaper-execution-thread.md).

## The problem

At 250,000/s a third of execution's time waited for memory. Each account is in 2 GB of small pages, and in a virtual machine a miss of the TLB walks two sets of tables.

## Huge pages

| | Small pages | Huge pages |
|---|---|---|
| Xeon: a random read in 1 GiB, alone and overlapped with others | 203 and 16.1 ns | 138 and 6.7 ns |
| ... the first touch of 2 MiB | 0.81 ms | 0.22 ms |
| ... [the harness](../experiments/execution-cost/README.md) with 10 million accounts, import included | 9.6 s of CPU | 8.2 s |
| EPYC, 250,000/s on 30 million accounts for 15 s: answered a second | 172,532 | 249,429 |
| ... CPU for a transfer; execution's page faults a second | 68 µs; 32,000 | 50 µs; 10 |
| ... opening the accounts | 17 s | 13 s |

The harness ran once, beside compilers, and its own clock showed no gain. The EPYC rows are one run each on a busy host. The first also had a slower disk, and met the cliff of [291](291-the-archive-keeps-up-on-a-slow-disk.md), so **they overstate the gain.**

| Option | Verdict |
|---|---|
| Always | It was in the product first, and gave all the figures here. `MIMALLOC_ALLOW_THP=1` in a node's environment still selects it, and `0` selects none |
| **New ones only while a node loads or execution has its own thread,** by `prctl` | Chosen, for the cost below. The accounts get them, and so does whatever grows at a high rate. It was not timed before it was chosen |
| Only the accounts, in a mapping of their own | Without `unsafe`, rows would have to be plain bytes, and checkpoints share their pages |
| [A thread that touches memory in advance](../experiments/warm-memory/README.md) | The allocator keeps regions for each size, and each thread searches from its own place, so that thread cannot tell what comes next |

**The cost** is the one that 61 found. If the host has yet to supply a virtual machine's memory, a huge page's first touch takes milliseconds. In the first run on a new EPYC machine,
clearing pages was 9.5% of execution's time. On another, at 40,000/s, the first run had a p99 of 15.6 ms and 2,584 late transfers. We have no such run with small pages to compare.
Once that machine's memory had been used, small and huge pages gave a p99 of 7.33 and 7.20 ms, 169 and 165.5 µs, and nodes of 2.74 and 3.14 GB. An idle witness grew from 38 to 86 MB.

## The smaller changes

| Change | Its own gain |
|---|---|
| A decision goes from registers into the dedup window, an event into its list, and the window's search is a plain loop | 773 to 759 ns a transfer |
| A command is unpacked in its place | 759 to 744 ns |
| Checkpoints use our encoder and one buffer, and copy no rows | 60 to 36 ns an account, with the same bytes |
| Inputs and effects have at most 128 bytes, and not 224, so moving one calls no `memcpy` | Not timed alone |
| A Bloom filter's block is tested without branches | Not timed alone. It had been 1.6% of execution |

The first two are medians of five runs of the harness, side by side, with the same digests. Their ranges overlap. We found them by listing the hottest *instructions*: three of the first four
copied a value that had just been built on the stack. Such a load waits for every earlier store, and those miss the cache. The next of that kind is in a feed's checksum, at 1.4%.

## What lost

| Idea | Result |
|---|---|
| Fat LTO with one codegen unit | The build took 567 s, against 143. Its one run met a busy host. 231 measured 6% in the harness, which is not worth that wait |
| Packing and checking receipts on another thread | Not built. All of a leader's own work is about an eighth of its thread, and the check would have to hold back entries across a third stage |
| A cheaper generator, which takes 7 of the 32 cores | Its profile is flat |

Execution's profile is flat too now: fetching accounts and posting take 6 to 9% each, and nothing else has 5%. A thread at 0.9 of a core is also further from its limit than it looks,
because batches grow. A build with huge pages answered 372,000 a second in an overload.
