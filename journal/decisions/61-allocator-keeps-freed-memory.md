# 61 The allocator keeps freed memory, to avoid page-fault stalls

**Status:** Current, but [292](292-huge-pages.md) turns huge pages on, and [2390](2390-the-allocator-and-a-bound-on-its-surplus.md) bounds what is kept.

- About one second in 25 had a stall of 20 to 70 ms. A full scheduler trace showed threads in page faults on newly allocated memory.
- The allocator now keeps what is freed, and a checkpoint no longer clones the window of recent decisions.
- The allocator's setting alone cut p99.9 from 26.5 to 17.6 ms. Huge pages still made the tail worse, and stay off.

## The problem
About one second in 25 had a stall of 20 to 70 ms, which put p99.9 at 21 to 23 ms. [Timing our own steps](../reports/36-drills-after-early-acknowledgement.md) had not found it.

## How we found it
We stopped guessing where to put timers, and recorded everything for 42 s at 40,000/s: each switch and wake-up of every thread, and a sample of
each core every millisecond (`perf record -e cpu-clock -e sched:sched_switch -e sched:sched_waking`). Then we listed each stretch of over 6 ms in
which a thread ran without a break, waited for a core, or waited for the disk.

| Seen | |
|---|---|
| An engine or a replay thread ran for 6 to 14 ms, some 50 times | Most of its samples were in the kernel, clearing a new page. Between them: a hash table growing, or a map being cloned. |
| A checkpoint's thread ran for up to 36 ms | The same, for the buffer of its image. |
| The whole machine stood still | Once, for 6.5 ms. |
| A sync took over 8 ms | Once, on all nodes together. |

So it was neither the host's scheduler nor the disk. A virtual machine hands its free pages back to its host, and the first touch of one is
then a fault in both. Three things kept us touching fresh pages:
1. **The allocator** gave memory back to the kernel a second after it was freed.
2. **A checkpoint cloned the home's newer generation of rulings,** up to 32,768 of them, on the engine.
3. **It also shared the older one,** so that its room could not be used again, and the next generation grew from nothing by doubling.
   All six replicas do that at the same entry, which is why several nodes stalled together.

**Our wrong guess:** in 36 we had cleared the checkpoints, since no stall came at their beginning or end. The third cause strikes a few seconds later.

## What we changed
- Rulings lie in small pages that an image shares, and each generation's index is made at its full size once (`ledger/src/recent.rs`). That
  deleted a special case: checkpoints no longer wait for a moment when there is little to clone.
- The allocator keeps what is freed (`meridian/src/memory.rs`). A node's memory now stays at its peak, which is what it must be sized for anyway.

| One run each, 40,000/s on 16 cores, with builds on the other 16 | p99 ms | p99.9 ms | Largest node, MB |
|---|---|---|---|
| Before, while traced, 45 s | 16.5 | 26.5 | 1,778 |
| Only the allocator's setting, 45 s | 13.8 | 17.6 | 1,914 |

[104](../reports/104-performance-run-by-run.md) has both changes together, on a quiet machine.

To set the allocator we could call its C function, which takes `unsafe` and an option's number that the bindings do not name; or ask every user to
set a variable; or have the program set it and start itself again. We took the last. It costs one `exec`, and the workspace still forbids `unsafe`.

## Huge pages, again
With memory kept, we hoped that [huge pages](13-followers-apply-on-worker-threads.md) would now pay, as most of the ledger's time is cache misses.
One binary, alternating, 90,000/s for 10 s over 15 million accounts, on the same shared machine:

| | CPU µs | p50 ms | p99 ms | Largest node, MB |
|---|---|---|---|---|
| **Small pages** | 108, 103 | 13.4, 13.3 | 21.9, 21.0 | 1,029, 1,026 |
| Huge pages | 102, 99 | 13.1, 12.6 | 28.3, 54.6 | 1,210, 1,233 |

They save 5% of the CPU and cost the tail, mostly in the first three seconds. They stay off. The difference is the allocator's feature `no_thp`.
