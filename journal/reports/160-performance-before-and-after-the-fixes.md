# 160 Performance before and after the fixes of the first review

**Status:** History. These runs were the manual's performance page up to `d1827beb`. [That page](../../docs/performance.md) has the present figures.

At 40,000 transfers a second, the median latency of a transfer is [about 9 ms, and p99 is 12 to 15 ms](128-cost-of-all-the-fixes.md) unless the disk is slow. In the [latest three runs](131-cost-of-the-last-fixes.md#no-fault), p99 was 16 to 17 ms. A killed site stops service for about a tenth of a second, and a
restart of every process for about 20 s.

Those figures are from after nearly all the [fixes](../README.md#bugs) of the first review. **The rest of this page is from before the fixes,** unless it says otherwise. The fixes added about 1.5 ms to the median, and
[slowed a failover and a restart](#since-the-fixes). Before them, a crashed leader stopped service for some tens of milliseconds, and a silent site for about a fifth of a second.

Our aim is a p99.9 latency under 20 ms in every run, and **we miss it.** It was 16 to 18 ms in seven short runs after the fixes, but [**49 and 256 ms** in two later ones](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md#no-fault), in which the disk was slow, and [**22 ms** in each of the latest three](131-cost-of-the-last-fixes.md#no-fault). Before the fixes it was usually 12 ms, but 20 to 29 ms on the machine of those latest runs, and 47 ms in the worst run, in which the disk was slow.
We also miss our aim of 250,000 transfers a second. No run gave a wrong answer.

## Method

`meridian bench` and `meridian drill` run [the contract workload](../../docs/promises.md#the-contract-workload) on 30 million accounts, with mutual TLS and real
fsyncs, and they check every answer. A request's latency runs from the time at which it was scheduled until its final answer. During each run they also
measure the *floor*, which is one plain round trip between the sites plus one fsync. No transfer that is saved in both sites can be faster than that.

All seven processes, the load generator and the relay that adds the network delays shared one 32-core EPYC virtual machine and **one disk.** That machine shared
its host with other tenants. [Report 118](118-drills-and-benchmarks-of-the-epoch-commit.md) has every run and its commit, and
[report 119](119-old-and-new-commit-on-separate-machines.md) has runs on separate machines.

## Latency

Each cell has three runs of `meridian bench --seconds 120`, in order. They alternated with runs of [the two-phase commit](../decisions/113-deterministic-commit-in-epochs.md) that
Meridian used before.

| | Before the fixes | With the two-phase commit |
|---|---|---|
| Transfers, p50 ms | 6.2, 6.5, 6.4 | 9.7, 9.4, 9.6 |
| Transfers, p99 ms | 9.0, **18.1**, 9.7 | **718**, 16.5, 18.2 |
| Transfers, p99.9 ms | 12.0, **47.1**, 12.5 | **2,006**, 24.3, 32.9 |
| Transfers, p99 of the worst 10 s, ms | 11.0, **32.3**, 11.8 | **2,063**, 25.2, 37.0 |
| Reads, p99 ms | 9.0, 18.0, 9.6 | 329, 16.0, 17.7 |
| The floor, p50 ms | 3.1, 3.1, 3.1 | 3.2, 3.1, 3.2 |
| The floor, p99.9 ms | 5.9, **34.4**, 6.4 | **295**, 12.8, 22.9 |
| CPU time for a transfer, over all seven processes, µs | 226, 220, 228 | 273, 255, 258 |
| Memory of the largest node, GB | 1.9 | 2.0 |
| Opening the 30 million accounts, s | 33, 31, 31 | 16, 12, 12 |

In each slow run the floor was slow too, which points to the disk. Because all nodes share that disk, [such a stall](63-tracing-the-remaining-stalls.md) hits them all at once.
Do not take the first run of the two-phase commit as typical of it. In its calmest run of six, p99 was 12.0 ms and p99.9 was 14.3 ms.

## Other workloads

These runs lasted 10 to 20 s. The aim is a p99 under 20 ms.

| Workload | Options of `meridian bench` | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| 140 accounts, all near their overdraft limits. The worst of three runs | `--accounts 140 --near-limits` | 6.4 | 8.9 | 15.8 |
| Ordered payrolls of 1,000. Each took twice as long as one transfer | `--payrolls ordered` | 7.6 | 14.5 | 19.0 |
| Independent payrolls of 1,000, which took as long | `--payrolls independent` | 6.8 | 11.2 | 14.0 |
| 100,000 transfers a second, with a million accounts | `--rate 100000 --accounts 1000000` | 8.1 | 14.9 | 24.6 |
| 150,000 transfers a second | `--rate 150000` | 17.3 | **34.1** | 43.1 |

Fourteen other kinds of day have so far run only on smaller machines, at a quarter of the rate. [Several were over 20 ms](../decisions/121-fourteen-days-of-traffic.md#what-we-saw) even there.

## Sending other traffic

`meridian bench` and `meridian drill` take these options. Every answer is checked, and every latency runs from the scheduled time, whichever you choose.

| Option | What is sent |
|---|---|
| `--protocol grpc` | One gRPC stream for each client. This is the default |
| `--protocol http` | JSON over HTTP/2, with one request for each transfer, batch or read |
| `--protocol http1` | The same over HTTP/1.1. A client's pool starts with one connection and grows while requests wait, which counts in their latency |
| `--batch N` | The contract workload, with its new transfers in independent batches of N. Each transfer is timed until its batch is answered |
| `--shape NAME` | Another kind of day, at a mean of `--rate` new transfers a second. `meridian bench --list-shapes` describes each in a line |

The shapes vary who pays whom, how transfers depend on each other, how they arrive, which site takes them, the number of reads, lookups and retries, and
the number of connections. [The journal](../decisions/121-fourteen-days-of-traffic.md) says why each was chosen. A shape with peaks or a ramp has
its mean rate only over whole periods, so give it a multiple of 20 seconds. With `--json`, `worst_10s_p99_ms` and `read_worst_10s_p99_ms` are the p99 of
the worst 10 s for transfers and for reads. Reads include lookups. A drill measures an outage as a gap between commits, so that figure means nothing
for a shape whose batches are far apart.

## Failures

These runs had 30 million accounts and 40,000 transfers a second. They were made with a failure timeout of 140 ms, which
[is now 130](../decisions/122-fail-over-on-a-refusal-or-after-130-ms.md).

| Fault | `meridian drill` | Time without service, in each run | Aim |
|---|---|---|---|
| A leader is killed | `leader-kill` | **66**, 22 and 36 ms. The 66 came later, while the killed node caught up and the disk was slow | 50 ms |
| A leader is frozen | `leader-pause` | **164 ms** | 150 ms |
| Site A is killed | `site-loss --site a` | 87, 69 and 70 ms | 200 ms |
| Site B is killed | `site-loss --site b` | 46 ms | 200 ms |
| A site is frozen | `site-pause` | 179 ms | 200 ms |
| The link between the sites is cut | `link-cut` | 189, 186 and 187 ms | 200 ms |
| Machines are lost for good | `recover` | 29 s from the command, on a busy host | 60 s |

With the present timeout we have made one run of each of these drills, at the same size but on another machine. A killed leader cost 20 ms, a frozen leader 141, a frozen site 169, a cut link 168 and the loss of the witness 7.
Service returned 10.3 s after all seven processes were killed.

**Two drills failed on that machine,** though every answer was right. `rolling-restart` had an outage of 171 ms and a p99 of 118 ms. `replace-machine` had an outage of 209 ms, and a p99 of 4.7 s in its worst 10 s. The shared
disk stalled in both runs. We have not found the cause. The two-phase commit was slower still in both.

Latency is also high for a moment when a frozen node or a cut link returns. In those 10 s, p99 was 37 to 57 ms.

### Since the fixes

We have repeated only four drills at full size, three times each, alternately with the commit from before the fixes. Reports [129](129-cost-of-the-fixes-in-a-restart-and-a-failover.md) and [130](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md) have every run.
Only `link-cut` was [repeated again after the last fixes](131-cost-of-the-last-fixes.md#the-link-is-cut).

| | Before the fixes | After them |
|---|---|---|
| `power-loss`: time without service, s | 14.0, 15.7, 15.8 | 19.2, 20.8, 19.4 |
| `link-cut`: time without service, ms | 179, 173, 171 | 174, 177, 184 |
| `link-cut`, repeated after the last fixes: time without service, ms | 183, 180, 174 | 182, 183, 174 |
| In those runs, from the cut until p99 stays under 20 ms, s | 1, 2, 1 | 1, **6**, **9** |
| `leader-kill`: time without service, ms | 27, 25, 21 | **54**, 39, 34 |
| `site-loss --site b`: time without service, ms | 60, 49, 46 | 98, **301**, 122 |
| p99 while site A serves alone in `site-loss`, ms | 6 to 7 | 14 to 15 |
| p99 of the worst 10 s after site B is started again, ms | 16, 16, 25 | 62, **8,206**, 83 |
| From that start to normal service, s | 37, 36, 34 | 45, 70, 45 |
| Memory of the largest node in `site-loss`, GB | 2.4 | 3.1 |

**The second run of `site-loss` failed** its limit of 200 ms, though every answer was right. The 301 ms came while site B caught up, and that run had 84 elections. We have not found the cause.
Six later runs passed, with 105 to 169 ms on the same commit and 88 to 106 ms on a newer one. **The first run of `leader-kill` failed** its limit of 50 ms, while the killed node caught up and the disk was slow.
A site that serves alone is slower because each answer now waits for a round trip to the witness.
**Three of the six runs of `link-cut` since the last fixes failed,** because p99 must be back under 20 ms within 3 s of the cut. The site that served alone had a p99 of 16 to 17 ms, which leaves little room, but we have not established the cause.

## Against the aims

An aim counts as met only if the worst run met it.

| Aim | Result | Verdict |
|---|---|---|
| p99.9 under 20 ms for transfers and reads, and p99 under 20 ms in every 10 s | The worst run had 47 and 32 ms. Since the fixes, one had a p99.9 of 256 ms | **Missed** |
| A median of at most 2.2 times the floor | 2.1 times | Met |
| p99 of at most 3.2 times the floor | 3.0 and 3.1 times, but 5.8 in the run with the slow disk | **Missed** |
| A site that is 24 million transfers behind rejoins in 120 s, with p99 under 20 ms | 121 s and 26.5 ms on a quiet host, and 136 s and 394 ms on a busy one | **Missed** |
| 250,000 transfers a second, with p99 under 20 ms | p99 is 34 ms at 150,000. When offered 250,000, the cluster answers 181,000. The limit is the event loop of the machine that leads | **Missed** |
| Keeping its throughput under `meridian drill overload` | It answered 139,000 a second, where the drill requires 200,000, and was calm 1 s later | **Missed** |
| At most 4 GB of memory for a node | At most 3.1 GB since the fixes, and 2.4 GB before. As the ledger grows, the ID index's filters grow too, up to 512 MB | Met, but see below |
| Under 5% of a core when idle | 5.2% with six nodes. With twelve it was up to 6.7%, before heartbeats became twice as frequent | **Missed** |
| 30 minutes with no upward drift, and more throughput with more machines | [Both were missed](../../docs/scale.md) with the two-phase commit, and have not been measured since | Not measured |

**We have not measured a cluster with a large archive.** After about two hours of the contract workload, the ID index's Bloom filters no longer all fit in
the process's memory. Each new ID then costs two to six page reads, which are made concurrently. [Capacity](../../docs/capacity.md) estimates the memory and disk that this needs.

## Compared with TigerBeetle and PostgreSQL

| System | p99 at 40,000 transfers a second | CPU µs for a transfer | Outage when a leader is lost | Outage when a site is lost |
|---|---|---|---|---|
| Meridian | 8 to 18 ms | 220 to 230 | 0.02 to 0.07 s if it is killed, and 0.16 s if it is frozen | 0.09 to 0.17 s if it is killed (once 0.30 s as it rejoined), and 0.18 s if it is frozen |
| TigerBeetle 0.17.8 | 258 to 430 ms | 63 to 68 | 0.38 to 0.45 s | 0.61 to 5.4 s |
| PostgreSQL 15 | It reached only 1,730 a second with a hot account | Not measured | Not tested | Not tested |

Of Meridian's figures, only those for a killed site are from after the fixes. We ran both other systems ourselves, on the same kind of machine, and we know them less well than their makers do. That kind of machine is slow for
TigerBeetle, and so are random IDs: with time-ordered IDs its p99 was 170 ms. It uses a quarter of our CPU time. It had only 2 million accounts, no TLS, and
a full replica at the third location. The PostgreSQL figure is one closed-loop run of 20 s.
[The journal](../decisions/01-partitioned-ledger-with-a-20-ms-target.md) has the details.
