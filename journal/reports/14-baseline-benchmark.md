# 14 The baseline benchmark

**Status:** A report on commit `4ca2a5c`. [Performance](../../docs/performance.md) has later figures.

- The first complete version kept up with 40,000 transfers a second over 30 million accounts, and broke no promise.
- It missed the latency target: in three runs, p99 was 18.7 to 21.8 ms and p99.9 was 24.8 to 53.6 ms.
- Most of the median's 12 ms went on two Raft rounds and on crossing the link between the sites.

The first version that does the whole job is commit `4ca2a5c`, tagged `baseline`. Later speed work is measured against it.

    meridian bench --rate 40000 --seconds 60 --accounts 30000000

Three runs in a row, none left out, on a 32-core virtual machine (Xeon, 2.3 GHz) with one virtual disk for all seven processes.
The load generator and the relay share those cores. A build may have overlapped, at the lowest priority on four of them.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seed | 1470481969 | 159652915 | 2294677324 |
| Loading 30 million accounts, s | 12.3 | 12.1 | 12.1 |
| Offered a second | 40,020 | 40,015 | 39,978 |
| Answered a second | 40,010 | 40,006 | 39,970 |
| p50 ms | 14.1 | 12.8 | 12.5 |
| **p99 ms** | 21.8 | 20.0 | 18.7 |
| p99.9 ms | 27.5 | 53.6 | 24.8 |
| Slowest, ms | 42.3 | 120.5 | 41.2 |
| p99 of the worst 10 s, ms | 23.3 | 40.8 | 19.9 |
| Reads, p99 ms | 24.3 | 21.7 | 21.2 |
| Floor, p50 ms | 3.2 | 3.0 | 3.0 |
| Floor, p99.9 ms | 7.8 | 27.1 | 7.3 |
| CPU µs a transfer, all seven | 322 | 320 | 329 |
| Bytes written a transfer, all seven | 5,017 | 5,049 | 5,252 |
| Memory of the largest node, bytes | 1,783,070,720 | 1,795,919,872 | 1,789,083,648 |
| Elections | 0 | 0 | 0 |
| Violations | 0 | 0 | 0 |

It keeps up, and is right. It does **not** meet the contract: p99 is around 20 ms, and p99.9 is over it in every run.

## Where the 12 ms go
By counting, not by tracing. The floor is one round trip across the link with one sync.

| | ms |
|---|---|
| Two rounds, each the floor and a wait for the write in flight | 7.4 |
| Two crossings of the link, from gateway to leaders to gateway, for seven transfers in eight | 2.4 |
| Waiting for the next entry, twice | 0.5 |
| The front, the lookup, and hand-overs between threads | 1.5 |

The most to gain is in the first two rows: a site could learn of a commit from its own two voters, without waiting for the
leader's word from the other.
