# 06 One event loop and one fsync thread for each node, with pipelined appends

**Status:** Current in outline. [42](42-batch-on-a-300-microsecond-interval.md) and [114](114-all-leaders-on-one-machine.md) change the intervals.

- Each node runs all its Raft groups on one event loop, and syncs their shared write-ahead log on one other thread.
- A leader batches commands into an entry at most every 500 µs, and pipelines its appends.
- This takes more than twice the CPU of the cheapest option that we measured, and saves 3 to 5 ms at p99.

## The problem
Two rounds leave little of 20 ms (05), and each is mostly waiting: for a batch to be cut, a disk to sync, a message to be
sent. The usual advice pulls both ways, so `spikes/rounds` changed one rule at a time. It used three rounds, and two
6 s runs for each figure. CPU is for all six nodes together.

| Rule | 40,000/s: p99 ms | CPU µs a transfer | 250,000/s: p99 ms | CPU µs |
|---|---|---|---|---|
| **Chosen** | 15.5, 16.7 | 146-152 | 18.5, 19.4 | 27-28 |
| Sync on the loop's own thread | 18.7, 19.5 | 63-64 | 23.7, 24.7 | 12 |
| A sync thread for each group | 19.2, 19.7 | 166-168 | 23.9, 23.8 | 30-31 |
| Cut an entry at every turn of the loop | 16.4, 17.2 | 167-168 | 21.8, 22.6 | 30 |
| Cut one every 1 ms | 16.4, 17.0 | 126-132 | 20.6, 19.8 | 27-28 |
| One uncommitted entry at a time | 19.8, 21.1 | 84-90 | 27.3, 25.5 | 24-25 |
| Two appends in flight to each peer | 20.0, 21.9 | 118-126 | 25.0, 22.8 | 27 |
| Turn the loop at most every 250 µs | 18.0, 17.8 | 104-108 | 20.0, 20.2 | 22 |

## The choice
Each node has **one loop thread** for all its groups and **one sync thread** for their shared log. A leader cuts an entry
at most every **500 µs**, and appends are **pipelined** without a narrow window. Latency comes first in our target, so we
pay more than twice the CPU of the cheapest row for 3 to 5 ms.

Three small savings came with it: no message just to announce a commit, one merged append to a learner every 10 ms, and
endings that ride along with other traffic. Dropping any one added 0 to 2 ms, which is hard to tell from noise.

## What went against intuition
- **More sync threads are slower.** With six on one disk, each sync took twice as long.
- **Sending at once is slower than waiting 500 µs**, by about 3 ms at 250,000/s, and costs more CPU.
- **Letting the commit pace the batches** (one entry in flight) needs no timer, and costs 4 to 8 ms.
- **CPU follows wake-ups, not transfers.** The nodes took 6 cores at 40,000/s and 7 at 250,000/s. Half of a loop thread's
  time went in `send`, mostly to wake the receiver. So a cost for each transfer means little without its rate.

Putting every leader in one site was about 1.2 ms faster at the median (8.1 against 9.3 for the join) and no better in
the far tail. The design spreads them over both.

## Caveats
There was no TLS, ledger, ID lookup, witness or fault. One run at 250,000/s with eager endings had a p99 of 81 ms. A
second gave 19.8, and we never found the cause.
