# 1201 Where the time went, before the node's redesign

The nodes are `b354159c`'s, with [the probes](../../testing/time/README.md). The load is that of [1200](../decisions/1200-payees-that-take-their-time.md).
Seven processes, the generator and the relay shared an idle 32-core EPYC virtual machine and one disk, with 30 million accounts and real fsyncs. No answer was wrong.

## The time and the limit

| | 40,000 plain a second, 60 s | 40,000 confirmed a second, 60 s | 20,000 confirmed, 30 s |
|---|---|---|---|
| Answered a second | 39,979 | **31,147** | 20,027 |
| p50, p99, ms | 6.4, 13.1 | **118, 57,930** | 14.3, **76** |
| The limit for one request: the floor, ms | 3.2 | 3.2 | 3.2 |
| p50 in floors | 2.0 | 37 | 4.5 |
| The busiest thread, for each, µs | 21, of which about half is execution | 32 | 50 |
| The limit for that thread, µs | 0.5 | 1.6 | 1.6 |
| CPU over all nodes, µs | 179 | 367 | 519 |
| Bytes written | 3,687 | 8,953 | 12,132 |
| Hold to feed, p99, ms | | **10,601** | **193** |
| Prompt banks' holds that expired | | **192,975** | 0 |

The load is open loop, so a run takes its 60 s unless the cluster falls behind. What can shrink is a request's time, and the work that bounds the rate.

- **The floor** is measured in the same run: a bare round trip through the lab's 2 ms link, and one 4 KiB fsync. The fsync alone took 0.36 ms.
- **The limit for the serial thread** is calculated. A transfer needs 8 reads from memory, and a hold with its post 26, at about 22 ns each if they overlap. This machine
  measured 18 to 27 ns overlapped and 193 to 321 alone. Hashing at 1.9 ns a word adds 170 and 630 ns, and encoding 300 and 1,300 bytes adds 150 and 400.
  So execution is about **20 times** its limit.

## The phases

Milliseconds. *Typical* is the mean of the requests between p40 and p60, and *slow* that of the slowest 1%. The posts' figures were close to the holds', unless they are given.

| Phase | Plain: typical | Slow | 20,000 confirmed: typical | Slow | 40,000 confirmed: typical | Slow posts |
|---|---|---|---|---|---|---|
| To the API | 0.40 | 0.45 | 0.42 | 0.46 | 0.47 | 0.41 |
| To the gateway | 0.11 | 0.15 | 0.83 | 6.4 | 4.7 | 6.6 |
| To the leader's queue | 0.93 | 0.98 | 3.75 | 8.9 | 16.7 | **291** |
| Waiting for an epoch | 0.83 | 1.51 | 0.98 | 4.7 | 3.6 | 6.1 |
| To the last voter's write | 1.74 | **17.4** | 2.72 | 3.9 | 4.7 | 4.8 |
| Its fsync | 0.68 | **5.0** | 1.20 | 2.8 | 1.6 | 1.6 |
| Until the commit is heard | 1.03 | 1.72 | 1.69 | 7.6 | 6.7 | 8.9 |
| Execution | 0.27 | 3.5 | 2.24 | **49.2** | **62.4** | 66.4 |
| Back to the client | 0.46 | 0.66 | 0.61 | 0.89 | 0.82 | 1.01 |
| **In all** | 6.5 | 31.4 | 14.4 | 84.8 | 101.5 | 387 |
| An entry is committed at half of the nodes: p50, p99 | 3.0 | 8.6 | 4.8 | 15.5 | 10.8 | 21.4 |
| ... and at the last | 4.1 | 9.5 | 9.0 | 24.9 | 17.1 | 33.7 |

With six nodes, the ninetieth percent of them is the last. The slowest holds at 40,000 spent 57 s before the API, because the generator's window was full.
A request that was retried at another node is not traced, which left out 23% at that rate.

## What the threads did

Percent of a core, sampled with `perf`. The rest of each row is sleep, while the thread waits for input.

| | Computing | Sending | The disk's code | Waking and other kernel | Waiting for a core |
|---|---|---|---|---|---|
| **Plain.** The leader's main thread, with execution | 63 | 11 | 0 | 5 | 0 |
| ... a follower's | 45 | 9 | 0 | 5 | 2 |
| ... each API thread | 11 | 8 | 0 | 6 | 8 |
| ... each log's writer | 2 | 0 | 5 | 1 | 5 to 10 |
| **40,000 confirmed.** Execution, on every node | **99** | 0 | 0 | 1 | 0 |
| ... the leader's replication | 24 | 5 | 0 | 2 | 9 |
| ... each API thread | 18 | 10 | 0 | 4 | 7 |
| ... each store's other threads together | 11 | 0 | 6 | 2 | |

A voter's log had a write under way for 38% of the time with plain transfers, and for 14% with confirmed payments, whose epochs were larger.

## Why the slowest were slowest

**Confirmed payments waited for a busy thread.** At 20,000 a second the leader's execution was 99% busy, and the followers' 80 to 88%. Of the slowest 1%, 45% waited longest for
execution at the busiest follower, and 53% at the leader. Taking work off the leader alone cannot reach 40,000. With 140 accounts near their limits the same rate had a p99 of 10.5 ms, and the leader's execution was 73% busy,
but that run wrote half the bytes, so many of its holds must have been declined.

**Plain transfers waited for the disk.** In three runs of 60 s, 12,225, 8,096 and 21,001 took over 20 ms, and the slowest 92, 54 and 198 ms. Two runs traced their stalls:

| Stalls | Longest phase | The floor's slowest probe meanwhile |
|---|---|---|
| 8, of 26 to 196 ms | An fsync, or the wait for the previous one | 21 to 185 ms |
| 5, of 20 to 23 ms | The same, but for one at the start in which the API was reached late | 8 to 15 ms |

So no stall had a fast floor. Every one lay in the first 26 s, and in all three runs each 10 s after the first 30 had a p99 of 9 or 10 ms. It is not the disk's bandwidth:
at 250,000 a second on 3 million accounts, with 620 MB/s, no write took over 17 ms. They follow the opening of 30 million accounts. [1203](1203-the-redesigned-node-at-full-size.md#the-disks-stalls) tests why.

## At the limits

| Load | Result | What limits it |
|---|---|---|
| 250,000 plain a second, 3 million accounts | p50 15.7, p99 111 ms, 50 µs | The leader's execution, 99% busy. All of the slowest 1% waited to reach its queue |
| 10,000 confirmed a second over HTTP/2, with feeds over gRPC | p50 8.1, p99 17.0, and 38 ms in the worst 10 s | The disk's stalls, as above |
| 40,000 confirmed a second | 3.6 million attempts were refused, posts among them | An overload did not favour the steps that end it |
