# 118 Drills and benchmarks of the epoch commit

**Status:** A report on commits `9ecd066`, `832a109` and `c4b641b`, against the two-phase commit `7078005`. [119](119-old-and-new-commit-on-separate-machines.md) compares the two designs on separate machines.

- At 40,000 transfers a second, the epoch commit cut the median from 9.5 to 6.1 ms, and p99 from 12-20 to 8-9 ms. No run broke a promise.
- Its p99.9 was 11 ms in two runs, but 45 ms in the third, which misses the target. The rejoin and four full-size drills also missed targets of speed.
- We ran only ten of the 17 drills at full size, on a busy host. The other seven ran with a million accounts.

Unless a section says otherwise, a run had a 32-core EPYC virtual machine to itself, with mutual TLS, real syncs, the checker and a fresh seed. All
processes shared one disk. *CPU wait* is the total time for which the machine's cores waited for the host during a run. No run had a violation, a crash or
an unanswered request. `testing/measure.sh` prints these figures for one run.

## Against the targets

The worst run counts.

| Target | Worst result | Verdict |
|---|---|---|
| p50 within 2.2 floors, and p99 within 3.2 | 2.0 and 2.85 floors | Met |
| p99.9 under 20 ms | 44.7 ms, in a run in which the floor's p99.9 was 34.3 ms | **Missed** |
| Reads no slower | p99 8.7 ms, against 13.5 ms in the old design's best run | Met |
| 140 accounts near their limits: p99 within 1.2 times the usual | 8.9 ms, which is 1.02 times | Met, in runs of 15 s |
| A payroll within 5 times one transfer's wait | 2.26 times | Met, with a million accounts |
| An outage at most 10% longer than the old design's | 2% longer, for a killed leader | Met, but in one or two runs each, with a million accounts |
| A rejoin from 24 million behind in 120 s, with p99 under 20 ms | 136 s and 394 ms, in one run on a busy host | **Missed** |
| At most 4 GB for a node | 2.4 GB | Met |
| Under 5% of a core when idle | 4.6% with six nodes, and 6.7% with twelve | **Missed** with twelve |
| With twelve nodes, each holds about half of the accounts | 6 of 12 partitions, and 600,175 of 1,200,000 accounts on `a1` | Met |
| With twelve nodes, every drill passes | Every answer was right, but six runs missed a target of time | **Not shown** |

## The two designs at 40,000 transfers a second

These are alternating runs of `meridian bench --seconds 120` with 30 million accounts, in order. Times are in milliseconds.

| | Two-phase commit, `7078005` | Epoch commit, `832a109` |
|---|---|---|
| p50 | 9.65, 9.47, 9.32 | 5.98, 6.13, 6.13 |
| p99 | 20.45, 16.83, 12.02 | 8.27, 8.75, 8.64 |
| p99.9 | 35.08, 23.83, 14.30 | 11.19, **44.73**, 11.12 |
| Maximum | 117.8, 56.3, 25.8 | 31.5, 94.1, 17.7 |
| p99 of the worst 10 s | 36.2, 21.1, 13.7 | 9.8, **48.3**, 9.4 |
| The floor, p50 | 3.21, 3.15, 3.14 | 3.05, 3.07, 3.08 |
| The floor, p99.9 | 23.1, 12.9, 5.6 | 5.8, 34.3, 5.8 |
| Reads, p50 | 7.8, 7.7, 7.6 | 5.9, 6.1, 6.1 |
| Reads, p99 | 19.8, 16.7, 13.5 | 8.2, 8.7, 8.6 |
| CPU time for a transfer, µs | 270, 255, 261 | 222, 226, 227 |
| Bytes written for a transfer | 3,965, 3,998, 4,075 | 3,589, 3,543, 3,546 |
| Memory of the largest node, GB | 1.94, 1.95, 1.91 | 1.88, 1.86, 1.89 |
| Opening the accounts, s | 14.8, 11.8, 12.4 | **28.3, 30.8, 30.0** |
| CPU wait, s | 9.9, 2.7, 4.1 | 1.1, 1.9, 1.8 |

The epoch commit won on p50 and p99 in every pair, and on p99.9 in two of three. Its bad run had one slow window of 10 s, and the floor was slow in that
run too. That points to the disk, but we have no trace, and cannot say whether the host or our own writes slowed it. The old design's first two runs also
had a disturbed floor, so the third pair is the fairest. One cost is clear: opening 30 million accounts takes 2.4 times as long.

### The same race again

We repeated the race at `c4b641b`, which has the faster failover and a faster executor. The old design was unchanged.

| | Two-phase commit, `7078005` | Epoch commit, `c4b641b` |
|---|---|---|
| p50 | 9.69, 9.37, 9.55 | 6.18, 6.48, 6.41 |
| p99 | **718**, 16.51, 18.24 | 9.02, **18.14**, 9.65 |
| p99.9 | **2,006**, 24.29, 32.92 | 12.01, **47.13**, 12.53 |
| Maximum | 2,669, 61.4, 107.1 | 25.8, 74.7, 21.5 |
| p99 of the worst 10 s | 2,063, 25.2, 37.0 | 11.0, **32.3**, 11.8 |
| The floor, p50 | 3.20, 3.14, 3.19 | 3.06, 3.12, 3.11 |
| The floor, p99.9 | 295, 12.8, 22.9 | 5.9, 34.4, 6.4 |
| Reads, p99 | 329, 16.0, 17.7 | 9.0, 18.0, 9.6 |
| CPU time for a transfer, µs | 273, 255, 258 | 226, 220, 228 |
| Opening the accounts, s | 16.2, 11.8, 12.2 | **33.0, 31.3, 31.3** |
| CPU wait, s | 18.9, 2.0, 2.9 | 2.0, 3.4, 5.3 |

The epoch commit lost the second pair on both p99 and p99.9, and that run also misses the target for p99, with 5.8 floors. The old design's first run had a stall that
the floor saw too, so it is no evidence against that design. Over both races, the epoch commit won five of six pairs on p99, and four on p99.9. In five of the pairs the
loser on p99.9 had a much slower floor, so on one shared disk that percentile mostly measures the disk.

## Ten drills at full size

Each drill ran once on `9ecd066` with its defaults, which are 30 million accounts and 40,000 transfers a second. **This host was busy.** Its CPU wait was 82 to
899 s a run, against 1 to 10 s above, and p99 was often over 20 ms before the fault.

| `meridian drill` | Exit status | Outage, ms | Other figures | Floor p99.9, ms | CPU wait, s |
|---|---|---|---|---|---|
| `site-loss` | 0 | 241 | p99 was 6.4 ms with one site, and up to 96 ms while the other rejoined | 29 | 173 |
| `rejoin` | 0 | 115 | It caught up in **136 s, with a p99 of 394 ms,** and used 59.6 GB of the 60 allowed | 49 | 899 |
| `chaos` | 0 | 266 | It had two grants and no election | 37 | 599 |
| `overload` | **1** | 48 | It answered **139,000 a second,** of 200,000 required, and was calm 1 s later | 9 | 82 |
| `recover` | 0 | 33,593 | Service returned 28.7 s after the command. All 211,195 lost transfers were repaired | 24 | 661 |
| `restore` | **1** | 36,480 | p99 was **27.6 ms during the backups,** and 20.9 ms outside them | 39 | 249 |
| `power-loss-one-down` | 0 | 13,079 | It needed no operator | 29 | 483 |
| `add-and-remove` | 0 | 11 | p99 was 31.8 ms | 10 | 111 |
| `leader-kill` | **1** | 213 | p99 was back under 20 ms after **11 s,** not 3. It was 28 ms before the fault | 26 | 324 |
| `link-cut` | **1** | 241 | p99 was back under 20 ms after **9 s,** not 3. It was 45 ms before the fault | 38 | 113 |

We suspect the host in `restore`, `leader-kill` and `link-cut`, because latency was over the limit without the fault too. That is not proved, since the old
design did not run on the same host, and the misses stand. The host does not explain `overload`: on a quiet host the cluster still answered only 181,000 a
second (see below). The old design [also missed it](86-drills-on-the-audited-commit.md), with 174,000 on another machine. We did not diagnose the rejoin. The old design
took 101 s with a p99 of 16.5 ms there, and recovered in [12 to 16 s](94-recovery-drill.md), so both may be regressions.

## Shortened runs

We had planned for two minutes a drill, and they took 3.4 on average. So everything in this section ran on `832a109` with `--accounts 1000000 --seconds 10`,
still at 40,000 transfers a second. The host was quiet, with a CPU wait of at most 3.5 s. These runs say little about anything that grows with the ledger, such as a start or a catch-up.

The other seven drills all passed:

| `meridian drill` | `leader-pause` | `witness-loss` | `retry-storm` | `old-disk` | `power-loss` | `rolling-restart` | `replace-machine` |
|---|---|---|---|---|---|---|---|
| Outage, ms | 194 | 4 | 6 | 196 | 2,483 | 14 | 191 |

The outages of the two designs are alike, and all of these runs passed. However, a killed leader now delays more transfers, because every partition waits. p99
over the whole `leader-kill` run was 102 and 86 ms, against 15 ms for the old design.

| Outage, ms | Two-phase commit | Epoch commit |
|---|---|---|
| `leader-kill` | 186, 200 | 204, 202 |
| `site-loss --site a` | 245, 258 | 253, 213 |
| `site-loss --site b` | 246 | 239 |
| `link-cut` | 254 | 236 |

| `meridian bench` | p50, ms | p99, ms | p99.9, ms | Other figures |
|---|---|---|---|---|
| `--accounts 140 --near-limits --seconds 15` | 6.3, 6.3, 6.4 | 8.5, 8.8, 8.9 | 12.3, 15.8, 13.7 | |
| `--payrolls ordered` | 6.0, 6.4, 6.4 | 9.8, 11.2, 10.9 | 12.9, 16.2, 15.5 | A payroll took 2.11, 2.14 and 2.02 times one transfer's wait |
| `--payrolls independent` | 6.1, 6.5, 6.8 | 10.4, 11.6, 11.8 | 14.9, 15.9, 15.2 | A payroll took 2.19, 2.21 and 2.26 times one transfer's wait |
| `--rate 100000` | 8.1 | 14.9 | 24.6 | 105 µs of CPU time for a transfer |
| `--rate 150000` | 15.3 | **28.6** | 44.8 | 74 µs |
| `--rate 250000` | 691 | **8,802** | 11,032 | It fell behind, and answered **181,000 a second** |

## Twelve nodes

Three drills ran with `--machines 6` in the same shortened form. `site-loss` and `chaos` passed, with outages of 208 and 250 ms. **`leader-kill` missed.** Its outage
was 179 ms, but p99 stayed near 20 ms long after the fault, with a median of 12 ms. Twelve nodes on one machine cost 337 µs of CPU time for a transfer, against 205 for six.

All 17 drills also ran on `9ecd066` with `--machines 6 --rate 2000 --accounts 200000 --seconds 15`, on a machine that was busy with compilers, so their times
mean little. The rejoin was 300,000 behind, and `overload` had `--highest 4000`. Twelve passed. Five missed only a target of time: `leader-kill` (calm after 10 s),
`witness-loss` (an outage of 112 ms), `rolling-restart` (118 ms), `restore` (p99 26 ms) and `overload` (never calm). Two tiny trials of the script there also missed a time to become calm.

On that machine and commit we also read each node's CPU time over three idle spans of 30 s, with 1.2 million accounts. A node used 3.9 to 4.6% of a core in a
cluster of six, and 5.7 to 6.7% in a cluster of twelve.

## Full size on a quiet host

These runs of `c4b641b` had 30 million accounts and `--seconds 20`, except for the rejoin. That build had [the faster failover](../decisions/122-fail-over-on-a-refusal-or-after-130-ms.md), with a timeout of 140 ms.
The table lists every run. The table at the top of this report is from before them.

| Run | Outage, ms | p99, ms | Floor p99.9, ms | Other figures |
|---|---|---|---|---|
| `rejoin` | 37 | **26.5** | 18 | It caught up in **120.8 s.** The slow phase coincided with slow writes on the shared disk |
| `leader-kill` | **66**, 22, 36 | 30.8, 16.6, 11.8 | 45, 13, 7 | The first run failed its limit of 50 ms, 30 s after the kill, while the node caught up |
| `leader-pause` | **164** | 35.3 | 7 | It passed only because its limit had been raised to 200 ms. The limit is 150 again |
| `site-loss --site a` | 87, 69, 70 | 57.6, 9.8, 22.5 | 80, 9, 18 | |
| `site-loss --site b` | 46 | 19.4 | 12 | |
| `site-pause` | 179 | 52.2 | 26 | |
| `link-cut` | 189, 186, 187 | 48, 60, 47 | 9, 22, 13 | p99 was 45 to 57 ms in the 10 s after the link returned |
| `connection-reset` | 130 | 29.9 | 270 | There was no election. The outage came 16 s after the reset |
| `restore` | 28,319 | 9.4 during the backups | 13 | |
| `bench --payrolls ordered` | | 14.5 | 8 | A payroll took 1.97 times one transfer's wait |
| `bench --payrolls independent` | | 11.2 | 7 | A payroll took 2.08 times one transfer's wait |
| `bench --rate 150000` | | **34.1** | 8 | 76 µs of CPU time for a transfer |

On our development machine, `dbf7b8c` passed `retry-storm` at full size, and **failed `witness-loss`** with an outage of 160 ms against a limit of 100. That came at the end of the run,
and the floor's p99.9 was 298 ms.

We then ran nine drills there once each on `da0d629`, which has the final timeout of 130 ms and the restored limits. No run had a violation.

| `meridian drill` | Outage, ms | p99, ms | Floor p99.9, ms | Verdict |
|---|---|---|---|---|
| `leader-kill`, `witness-loss`, `power-loss` | 20, 7, 10,347 | | | Passed |
| `leader-pause`, `site-pause`, `link-cut` | 141, 169, 168 | 9.0, 10.5, 19.0 | 5, 5, 7 | Passed |
| `old-disk` | 94 | 45.6 | 133 | Passed |
| `rolling-restart` | **171** | **118** | 177 | **Failed** |
| `replace-machine` | **209** | **3,569** | 370 | **Failed** |

The two-phase commit did no better on that machine, in one run of each. `rolling-restart` failed with an outage of 180 ms and a p99 of 499 ms. `replace-machine` had 230 ms and 6,652 ms, which its looser limit allowed.

## What is still to be measured

- Why `rolling-restart` and `replace-machine` fail at full size. The floor stalled in both, perhaps because of the returning node's own writes to the shared disk.
- The rejoin and `recover` at full size on a quiet host, beside the old design, and why the rejoin and `recover` are slower than they were.
- Three runs of the rejoin, the payrolls and each outage, and the drills that have run only in the shortened form.
- Twelve nodes at full size, on enough machines.
