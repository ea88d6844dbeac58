# 940 The fixes at full size

**Status:** Current. `f78ea0c1` against `45a28ac3`. No run that finished had a violation or an unanswered request. Later commits were not measured.

A model ran the two commits in turn, from `cargo build --release --locked`, on two fresh 32-core EPYC virtual machines with one disk each. It first filled up to 96 GiB of their memory and freed it. There was no warm-up, and nothing was rerun.
Runs had 30 million accounts and 40,000 transfers a second unless marked. A cell lists every run in order. Times are in ms unless marked, and misses are in bold.
*Stolen* is the CPU time that the hypervisor withheld during the whole command. The *floor* is [one round trip and one fsync](../../docs/performance.md#method).

## What the fixes cost

- A transfer's p50 rose by about 0.4 ms, from 1.85 floors to 2.0, and its CPU time by about 3%. Opening the accounts takes about 4 s longer.
- Both commits had bad tails, which mostly came with a slow floor. Three runs neither show nor rule out that the fixes lengthened them.
- Failing over takes as long as before. A site's catch-up took about 10 s longer, in two runs against three.
- Confirmed payments are much slower: see [ledger-73](../bugs/ledger-73-confirmed-payments-miss-their-aims.md#where-the-time-went).

## The first machine

Each round ran these five commands in order. The host was busy in the third.

| | `45a28ac3` | `f78ea0c1` |
|---|---|---|
| `bench`, 60 s: seed | 2445451067, 2638085967, 2029726532 | 1399978541, 1199468491, 620824555 |
| ... stolen, s | 0, 1, 58 | 1, 1, 52 |
| ... p50 | 5.47, 5.67, 5.82 | 5.93, 6.09, 6.17 |
| ... p99 | 7.0, 7.9, **42.3** | 9.8, **16.2, 11.2** |
| ... p99.9 | 8.5, 19.3, **79.3** | **20.5, 27.7**, 14.3 |
| ... p99 of the worst 10 s | 7.2, 15.5, **72.7** | 18.2, **24.5**, 12.9 |
| ... the slowest | 13, **45, 119** | **48, 45, 22** |
| ... transfers that took 20 ms or more | 0; **2,163; 52,790** | **2,726; 10,908; 33** |
| ... those not laid to the host | 0; 820; 52,205 | 1,255; 7,893; 22 |
| ... the floor's p50 | 2.99, 3.06, 3.13 | 3.04, 3.04, 3.10 |
| ... the floor's p99.9 | 5.0, 12.3, 26.4 | 11.3, 19.6, 7.6 |
| ... CPU for a transfer, µs | **163, 171, 167** | **171, 171, 174** |
| ... opening the accounts, s | 12.6, **16.3, 15.3** | **17.9, 18.8, 20.8** |
| `drill site-loss --seconds 15`: seed | 3616643825, 290273766, 1381553665 | 1231671115, 2495691298, 3896584179 |
| ... stolen, s | 1, 1, 73 | 0, 1, 122 |
| ... without service | 45, 102, 70 | 40, 38, 72 |
| ... p99 | 18.6, 68.7, 26.0 | 19.2, 42.6, 62.8 |
| ... the floor's p99.9 | 21, 134, 53 | 18, 54, 77 |
| ... result | Passed; **148 in one second; 37 in one second, and over 20 for 6 s** | Passed; passed; **27 in one second, and not back under 20 within 3 s** |
| `drill link-cut --seconds 15`: seed | 1085173967, 2306072264, 1349562100 | 757515209, 3342874225, 3405398004 |
| ... stolen, s | 1, 0, 102 | 1, 2, 21 |
| ... without service | 156, 163, 159 | 162, 165, 159 |
| ... p99 | 15.0, 27.4, 52.7 | 16.2, 18.6, 19.2 |
| ... result | Passed; passed; **over 20 for 16 s** | All passed |
| `drill retry-storm --seconds 15`: seed | 1500446286, 2713158081, 3558843739 | 1965415553, 4145715539, 2470609844 |
| ... stolen, s | 0, 1, 64 | 1, 0, 44 |
| ... without service | 19, 3, 10 | 7, 5, 38 |
| ... p99 | 10.3, 7.2, 38.7 | 9.2, 8.2, 24.9 |
| ... result | All passed | All passed |
| `bench --confirmed --seconds 10 --accounts 300000` | [Below](#confirmed-payments) | |

The second `bench` of `f78ea0c1` exited with 1. The third of `45a28ac3` did not, since that commit [sets no such limit](../bugs/promises-780-a-slow-bench-passed.md). None of these runs had an election.

## The second machine

Each round ran two benchmarks of confirmed payments, and then these drills. We ran out of time in the third round of `f78ea0c1`, so **that commit has two runs of each.**

| | `45a28ac3` | `f78ea0c1` |
|---|---|---|
| `drill recover`: seed | Not known twice, 2537154171 | 1839924757, 2443530799 |
| ... stolen, s | 33, 94, 5 | 3, 2 |
| ... result | **No verdict** twice; passed | Both passed |
| ... without service, s | 19.6 | 20.9, 21.4 |
| ... elections | 42 | 43, 47 |
| `drill rejoin`: seed | 2472877740, 2674414601, 1923943206 | 1129910811, 1529613213 |
| ... stolen, s | 2, 1, 2 | 216, 5 |
| ... catching up, s | 56.1, 55.0, **60.4** | **68.6, 66.3** |
| ... p99 of the worst second | **852, 194, 116** | **163; 1,356** |
| ... without service | 421, 109, 80 | 131, 522 |
| ... the floor's p50 | 10.2, 6.1, 12.6 | 13.7, 14.7 |
| ... the floor's p99.9 | 559, 134, 83 | 93, 812 |
| ... the lab's disk, GB, where 60 are allowed | **65.2, 65.5, 65.5** | **65.2, 64.5** |
| ... the largest node, GB | 4.2, 4.1, 4.2 | 4.2, 4.2 |

Our own limit of 300 s ended two runs of `recover` while they checked their histories. It was too short: the others took 278 to 285 s.
`45a28ac3` has the elections in `recover` too, which [882](882-what-the-fixes-cost-under-rules-8.md) had not traced. It also caught up more slowly here than there, where it took 47 to 49 s.

## Confirmed payments

The commits are in the order of the history, and the second column counts from `45a28ac3`. The aims are a p99 of 20 for each step, and of 50 to the feed. The floor's p99.9 was 7.5 to 12.7 in every run.

| Commit | Commits later | Machine | Stolen, s | A hold's p50 | A hold's p99 | A post's p99 | To the feed, p99 | CPU, µs |
|---|---|---|---|---|---|---|---|---|
| `45a28ac3` | 0 | First | 0, 0, 0 | 8.5, 8.2, 8.5 | 13, 12, 14 | 13, 12, 14 | 35, 34, 38 | 264, 260, 258 |
| `98f2e961` | 28 | Second | 3, 19, 0 | 19, 28, 9.7 | **89, 127, 58** | **113, 147, 74** | **153, 200, 98** | 279, 284, 266 |
| `d7e71bdc` | 78 | Second | 1, 0 | 10.1, 9.4 | 16, 15 | 17, 16 | 41, 40 | 277, 268 |
| `195606a9` | 137 | Second | 4, 10, 1 | 30, 22, 9.5 | **123, 71**, 15 | **148, 112**, 16 | **286, 151**, 40 | 284, 287, 268 |
| `c7655730` | 212 | Second | 1, 1 | 16, 11 | **58, 42** | **97, 63** | **145, 99** | 281, 271 |
| `f78ea0c1` | 341 | First | 4, 0, 20 | 80, 14, 15 | **6,172; 74; 99** | **6,179; 104; 146** | **7,241; 142; 198** | 331, 278, 281 |

The first run of `f78ea0c1`, with seed 1470880425, also fell behind: it answered **36,433** a second. The first of `98f2e961` was its machine's first run.
