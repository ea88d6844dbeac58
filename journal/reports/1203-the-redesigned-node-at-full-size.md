# 1203 The redesigned node at full size, beside `aa855f65`

The node now carries 40,000 confirmed payments a second, which the old one could not, and no prompt bank's hold expires. **It still misses the 20 ms** in the worst ten seconds:
by 1 ms over gRPC, 7 for returns, and by more over HTTP/2. Plain transfers have lost their stalls and half of their bytes, but take 4% **more** CPU, and 17% more at 250,000 a second.

*New* is `bd4f947b`, built with `cargo build --release`. It had [the probes](../../testing/time/README.md) compiled in, and switched off except for the table of phases. Later changes to the store,
such as keeping twelve spare segments again, were not timed. One generator drove both programs in turn, on an idle 32-core EPYC virtual machine with one disk and real fsyncs.
Every run of the two is listed, each with a new seed. No run had a wrong answer. † marks the two from which the host withheld CPU: 57 and 41 s. It took at most 5 s from any other.

## Confirmed payments, 40,000 a second on 30 million accounts

The workload is that of [1200](../decisions/1200-payees-that-take-their-time.md), so one second in ten has 60,000. Only the new gRPC runs had the full 60 s. The old program's were short because it is overloaded at once.

| | Old, gRPC, 20 s | New, gRPC, 60 s | Old, HTTP/2, 10 s | New, HTTP/2, 40 s | Must |
|---|---|---|---|---|---|
| Thousands answered a second | **32.9, 31.7, 31.6** | 40.0, 40.0, 40.0 | **35.4, 35.8, 34.4** | 40.0, 40.0, 40.0† | 40 |
| Holds: p50, ms | 102, 118, 122 | 10.5, 10.8, 10.5 | 102, 111, 98 | 12.2, 12.5, 15.5† | |
| ... p99 of the run | 14 to 16 s | 19.5, 19.5, 19.3 | 8 to 9 s | 25.1, 27.0, 44.6† | |
| ... p99 of the worst 10 s | **16 to 18 s** | **21.0, 20.4, 20.4** | **8 to 9 s** | **27.9, 34.1, 63.5**† | 20 |
| ... p99.9 | 19 to 21 s | 23.9, 23.6, 23.3 | 11 to 12 s | 33, 51, 156† | |
| Posts: p99 of the worst 10 s | **17 to 20 s** | **21.2, 20.9, 20.9** | **9 to 10 s** | **28.1, 32.3, 66.3**† | 20 |
| Returns, likewise | **16 to 18 s** | **26.9, 25.9, 26.8** | **9 to 10 s** | **33.2, 38.5, 73.7**† | 20 |
| Hold to the payee's feed, p99 | **11 to 13 s** | 41.6, 41.8, 40.1 | **9 s** | **56.9, 54.8, 95.3**† | 50 |
| Post to the payer's feed, p99 | **8 to 9 s** | 41.1, 40.7, 39.4 | **7 to 9 s** | **53.6, 53.0, 90.1**† | 50 |
| Prompt banks' holds that expired | **31,065; 33,335; 54,148** | 0, 0, 0 | **16,577; 6,958; 10,436** | 0, 0, 0† | 0 |
| CPU for a payment, µs | 354, 377, 372 | 360, 383, 365 | 440, 416, 431 | 399, 401, 400† | |
| Bytes written for one | 10,820; 10,853; 10,917 | 5,490; 5,559; 5,399 | 9,692; 10,188; 10,045 | 5,504; 5,724; 5,542† | |

At most about 152,000 holds were open in the new runs, and the link carried 260 Mbit/s. Reads had a p99 of 28 to 29 ms over gRPC.

## Plain transfers, 40,000 a second on 30 million accounts, 60 s

| | Old | New | Must |
|---|---|---|---|
| p50, ms; the floor was 3.0 | 6.2, 6.0, 6.1 | 5.8, 5.9, 5.8 | |
| p99 | 14.0, 8.3, 12.2 | 8.0, 8.1, 8.0 | |
| p99.9 | **42.6,** 10.8, **17.6** | 10.0, 9.7, 9.6 | 15 |
| Over 20 ms | 9,398; 0; 1,279 | 0, 0, 0 | |
| CPU for a transfer, µs | **168, 175, 173** | **178, 180, 178** | 140 |
| Bytes written for one | 3,829; 3,600; 3,564 | 1,977; 1,920; 1,985 | |
| Memory of the largest node, GB | 3.1, 3.1, 3.2 | 3.3, 3.3, 3.3 | |

## Higher rates and faults

These had 3 million accounts and `--seconds 10`, except for the rejoin, which had its defaults. Only the first row alternated.

| | Result | Must |
|---|---|---|
| 250,000 plain a second | p99 **22.9, 22.8, 22.8** ms and 61 µs. The old program had **47, 87, 28** ms and 52 µs | 20 ms |
| 400,000 plain | 333,000 answered. Each busy thread waited for a core for a seventh of the time or more | |
| 50,000 confirmed | Holds had a p99 of **23.2, 21.6** ms, posts **24.5, 23.1,** and the feeds 44 to 46 | 20 ms |
| 80,000 confirmed | 78,335 answered. Holds had a p99 of 2.2 s and posts of 91 ms, and none expired | |
| `site-loss`, plain | Passed, with an outage of 36 ms. p50 was 14.0 ms, and p99 **27** in the worst 10 s of the whole drill | |
| `site-loss --confirmed` | An outage of 35 ms, and no prompt hold expired. **The lone site is overloaded:** 482,558 attempts were retried, and holds had a p99 of **4.4 s** in the worst 10 s, and posts of **74 ms** | No expiry |
| `rejoin`† | It caught up in 50.6 s, where `f78ea0c1` took 66 to 69. The worst second had a p99 of **138 ms,** where that had 163 and 1,356. One node reached 4.0 GB | 60 s, 20 ms |

## Where the time goes now

One run each on 3 million accounts, of 12 and 20 s, with the probes and `perf` on. They were slower than the runs above, by 0.3 and 1.1 ms at the median. [1201](1201-where-the-time-went.md) has the same table from before, and says how the limits are counted.

| | Plain: typical | Slowest 1% | Holds: typical | Slowest 1% |
|---|---|---|---|---|
| To the gateway | 0.40 | 0.83 | 0.64 | 1.14 |
| To the leader's queue | 0.95 | 1.80 | 2.20 | **4.88** |
| Waiting for an epoch | 0.75 | 0.93 | 0.98 | 1.24 |
| To the last voter's write | 1.63 | 2.23 | 2.46 | **5.00** |
| Its fsync | 0.68 | 1.16 | 1.35 | 2.27 |
| Until the commit is heard | 0.99 | 1.66 | 1.85 | 2.93 |
| Execution, and back to the gateway | 0.44 | 0.82 | 1.74 | **5.87** |
| To the client | 0.25 | 0.42 | 0.48 | 0.87 |
| **In all, ms** | 6.1 | 9.9 | 11.7 | 24.2 |
| The limit: the floor | 3.1 | | About 3.2 | |
| An entry is committed at half of the nodes: p50, p99 | 2.9 | 4.9 | 5.2 | 10.0 |
| ... and at the last | 3.9 | 6.1 | 6.6 | 12.3 |

So a plain transfer is just within twice its limit, and a hold takes 3.3 times its limit without the probes. The leader's execution spends 18 µs on a payment, where the limit is 1.6, and its two helpers 10 more.

| Percent of a core | Computing | Sending | The disk's code | Waking and other kernel | Waiting for a core, in the full runs |
|---|---|---|---|---|---|
| **Plain.** Main thread, with execution: the leader; the others | 51; 38 | 11; 8 | 0 | 8; 6 | |
| ... API and gateway | 15 | 8 | 0 | 5 | |
| ... the store, without the log | 15 | 0 | 2 | 2 | |
| **Confirmed.** Execution: the leader; the others | 59; 54 | 0 | 0 | 8; 7 | 3 to 4 |
| ... its two helpers together | 37; 26 | 0 | 0 | 6; 4 | 9 to 14 each, where they were listed |
| ... API and gateway | 39 | 12 | 0 | 6 | 3 to 5 |
| ... replication | 30; 18 | 9; 6 | 0 | 6; 5 | **10; 14 to 22** |
| ... the store, without the log | 35 | 0 | 5 | 3 | |
| ... packing receipts, on the leader | 25 | 0 | 0 | 1 | 6 |

Of the slowest 1% of steps, 42% waited longest to reach the leader's queue, and at least 18% for execution. A command from the far site crosses the link in that phase, and then waits for the end of execution's turn.

## What stands in the way

1. **The surges.** The leader's execution is 71 to 74% busy on average, and the API threads 58 to 68%, so 1.5 times the rate leaves them next to no slack. The runs did not separate the surges' seconds, so this is inferred.
2. **Packing the archive costs more CPU than the redesign saved.** The thread `store-append` went from 7% of a core to 28% on every node with payments, which is about 32 µs for each. With plain transfers the store's threads
   went from 4% to 15% in computing, or 16 µs. Without the packing, at `ef954a39`, a transfer took 168 µs and a payment 312. Every replica packs the same records.
3. **Threads wait for cores.** A follower's replication is ready and not running for up to 22% of the time, although about a third of the machine is idle. Separate machines would show how much of the tail that is. They were not tried.
4. **A lone site** has three API threads for all the calls and feeds, and its commits go by way of the witness. No trace says which of the two overloads it.
5. **A return takes about 2 ms more than a post at the median, and 5 more at p99.** It was not traced.

[A guided build](../decisions/1202-a-build-guided-by-a-profile.md) saved up to 8% of the CPU earlier in the redesign, and was not used here.

## The disk's stalls

In [1201](1201-where-the-time-went.md) every long stall was the disk's, and lay in the first 26 s after the accounts had been opened.

| Guess | Test | Result |
|---|---|---|
| Freeing the import's log, on a file system with `discard` | The device's counters around each stall | No. Around a stall of 50 ms it wrote 7 MB and discarded nothing |
| The same | Six threads shrank 400 MB files by 2 MB every 20 ms, without the ledger | No. The slowest fsync beside them took 3 ms |
| The host is still writing out the import | A script wrote 7 GB in 6 s, and then less, without the ledger | **Likely.** Its fsyncs took up to 108 ms until the 33rd second, even at 16 MB/s, and at most 15 ms afterwards. That host was busy |

The new program writes less, and none of its six runs over gRPC on 30 million accounts had a step over 46 ms.

## Runs on the way

| Commit | Run | Result |
|---|---|---|
| `ef954a39` | 40,000 confirmed, 40 s | p50 11.6 ms. p99 was 256, 34, 62 and 15 ms in its four windows, and the floor's p99.9 192 ms. Execution was 81% busy on the leader |
| | ... guided, 30 s, on a busy host | p50 14.6, p99 43.5 ms |
| | ... over HTTP/2, 3 million accounts, on a busy host | p50 15.4, p99 49 ms |
| | 40,000 plain, 40 s | p50 5.9, p99 11.2 ms, 2,281 over 20 ms, 2,777 bytes |
| | 250,000 plain, on a busy host | p99 68 ms |
| | `site-loss --confirmed` | Holds had a p99 of 4.8 s in the worst 10 s |
| Just before the copy's threads landed | Five runs, while the host withheld 4 to 10 cores | They say nothing of speed. `rejoin` took 77 s with a worst second of 1,862 ms; 57,000 of 80,000 confirmed payments were answered, and 86,000 of 400,000 plain; 40,000 confirmed had a p99 of 88 ms, and `site-loss` of 105 |
