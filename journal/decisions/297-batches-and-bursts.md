# 297 A batch starts while it is being read

**Status:** Current. **`payroll`, `standing-orders` and `ticket-sale` over HTTP/2 still miss 20 ms in most runs.**

## The problem
Those shapes had a p99 of 20 to 22 ms. On a busy machine, a JSON batch of 1,000 cost the API 4.7 ms, and the node saw none of it until all had been parsed. The profile was flat: 10% was copying, and the rest mostly JSON.
In a burst of `standing-orders` there, no thread was on a core for much more than half of the time.

## Options
| Option | Its own gain | Verdict |
|---|---|---|
| An independent batch skips the scheduler of ordered ones, UTF-8 is checked once, and answers are written into a plain vector | `payroll`'s API threads took 0.54 cores instead of 0.83, and its median was 10.8 ms instead of 12.3. That is one run each on a busy machine, and the three were not measured apart | Chosen |
| **Start 128 transfers at a time, as they are parsed** | 1.0 ms of the median, below | Chosen |
| Let a gateway run 4,096 calls instead of 1,280 | None, below. We had guessed that a second batch at one gateway made the p99 | Dropped |
| Send an independent batch as one chain | | Not built. One old ID would hold up the new transfers behind it |

These are p50 and p99 in ms on a quiet 32-core machine, with a million accounts and **one run each, with different seeds.** A run of `payroll` has 480 batches, so its p99 is the fifth slowest.

| Each column adds a change | Without parts | In parts | With [296](296-costly-callers-and-growing-pools.md)'s rule for long polls, **as shipped** | 4,096 calls |
|---|---|---|---|---|
| `payroll`, HTTP/2, 12 s | 13.3, 22.4 | 12.3, 18.9 | 12.3, **21.8** | 12.5, 21.8 |
| ... the API's cores | 1.17 | 1.21 | 1.55 | 1.49 |
| `payroll`, gRPC, 6 s | | | | 10.1, 15.0 |
| `standing-orders`, HTTP/2, 6 s | | | 6.6, 16.2 | 6.8, 22.0 |
| `ticket-sale`, HTTP/2, 10 s | | | 6.0, **24.2** | 5.9, 20.4 |
| `payday-morning`, HTTP/2, 4 s | | | | 7.4, 14.4 |
| `tax-deadline`, HTTP/2, 20 s | | | | 5.7, 7.9; reads 13.2 |
| The contract, gRPC, 4 s | | 5.5, 7.4; 162 µs | 5.6, 8.0; 165 µs | |

So 296 costs `payroll` a third of a core, and perhaps some of its p99. The runs preceded that entry's rule for large input, and the allocator's huge pages.

## Go's client, just after an import
It sent JSON at 40,000 transfers a second, for 4 s a day and in this order, directly after the import of 10 million accounts. It shared the quiet machine, and the gateways ran 4,096 calls.

| Day | p50 | p99 | p99 after the first second | The client's p99 before it sends |
|---|---|---|---|---|
| Single transfers and reads | 6.1 | 19.2 | 11.8 | 6.9 |
| Each has a reference | 7.1 | 17.3 | 11.9 | 5.8 |
| Beside batches of 1 to 1,000; those | 6.1; 6.8 | 10.6; 15.8 | 10.5; 15.6 | 1.4; 2.2 |
| New: 1,000 single requests at once, every 25 ms | 14.1 | 57 | **26** | 24 |
| New: beside 30 files of 1,000 invoices a second; those | 7.9; **21** | 20; 31 | **20; 31** | 1.5; 3.7 |
| New: each has three legs | 9.2 | 24 | 19.4 | 7.6 |
| New: a ninth member sends 300 MB a second of invalid batches | 7.9 | 277 | **24** | 92 |
| Beside 250 pages of 1,000 lines a second | 6.7 | 48 | 13.2 | 20 |
| Beside 5,000 statements a second; those | 6.6; **21** | 78; 89 | 13.5; **30** | 26; 21 |
| Cold HTTP/1.1 pools, with no failure | **590** | 1,715 | **1,320** | 805 |

Each day starts a new client, whose first second is slow too, so we see no effect of the import.

## What remains
- Every node executes all of a batch, and a transfer with a reference takes the costlier path of payments. These runs preceded that path's prefetching.
- JSON adds 2.2 ms to `payroll`'s median, at both ends together. A body is scanned twice, and its answers are written only after the last has come.
- We did not trace why a short statement takes 21 ms.
