# 104 The benchmarks run by run, from the baseline to `c75a2ae`

**Status:** A report on the commits from `baseline` to `c75a2ae`. [Performance](../../docs/performance.md) has the present figures, and [100](100-speed-after-the-safety-work.md) has later runs.

- This is the text of `docs/performance.md` as it stood at `84165ad`, with only its links changed. "The latest code" in it means `c75a2ae`.
- At 40,000 transfers a second on the same machine, the median fell from between 13 and 17 ms at the baseline to between 9 and 10 ms at `85905f3`.
- The aims for p99.9 in every run, for peak throughput and for scaling were missed. No run broke a promise.

## The summary at that time

At the contract load of 40,000 transfers a second, the median is 8 to 10 ms. **On the latest code p99.9 was 12 and 13 ms in two runs of three. In the
third the disk stalled for three seconds, and it was 2,259, so the aim of 20 is missed.** A lost site costs a quarter of a second. The aim of
250,000 a second is missed by far. No run broke a promise.

## Method
`meridian bench` and `meridian drill` run [the contract workload](../../docs/promises.md#the-contract-workload) on 30 million accounts, with mutual
TLS and real syncs, and check every answer. A request is timed from when it was due, until its final answer. The *floor* is one bare
round trip across the link with one sync, probed during the same run.

All seven processes, the relay and the generator shared one 32-core virtual machine and **one disk**: an EPYC for the comparisons with
`baseline`, and a Xeon for the rest. Both share their hosts with strangers. Figures are of commit `85905f3` unless they say otherwise.
*The latest code* is `c75a2ae`, whose one change is to [keep off the core that serves the disk](../decisions/65-avoid-the-disk-interrupt-core.md). That halved p99 on the Xeon,
and only the runs marked so have been repeated with it. [The journal](86-drills-on-the-audited-commit.md) has every run.

## Against the baseline
`meridian bench --seconds 120`, three runs each. The first two columns alternated on the EPYC.

| | `baseline` | `85905f3` | `85905f3`, Xeon | The latest code, Xeon |
|---|---|---|---|---|
| p50 ms | 16.7, 14.3, 13.0 | 9.4, 9.2, 9.5 | 8.8, 9.1, 8.2 | 8.5, 8.4, 8.3 |
| p99 ms | 42.2, 21.7, 36.7 | 14.1, 12.2, 13.1 | 19.1, 33.0, 11.7 | **433**, 10.3, 10.5 |
| p99.9 ms | 77.1, 26.9, 51.4 | 18.7, 14.8, 16.9 | **37.5**, **58.6**, 18.2 | **2,259**, 12.0, 12.7 |
| p99 of the worst 10 s, ms | 77.2, 24.4, 52.4 | 17.8, 13.9, 14.7 | 38.7, 56.0, 15.8 | 2,354, 10.8, 11.2 |
| Reads, p99.9 ms | 71.6, 29.4, 50.8 | 19.2, 15.8, 17.5 | 37.2, 61.4, 16.6 | 1,065, 13.5, 13.7 |
| Floor, p50 ms | 3.7, 3.4, 3.2 | 3.2, 3.1, 3.2 | 2.9, 3.0, 2.8 | 2.9, 2.9, 2.9 |
| Floor, p99.9 ms | 13.6, 7.9, 19.5 | 6.4, 5.5, 6.4 | 8.1, 5.5, 4.8 | **202**, 4.1, 5.3 |
| CPU µs a transfer, all seven processes | 313, 328, 330 | 268, 258, 268 | 248, 255, 227 | 229, 228, 221 |
| Largest node, GB | 1.9 | 1.9 | 1.9 | 2.0 |

On the EPYC every run of ours beat every run of the baseline's. But the host withheld 18 to 419 s of core time from those, and 2 to 30 from ours.
In an earlier series, at `6739bcb`, our p99.9 was 17, 88 and 71 against the baseline's 70, 57 and 42.

![Latency against rate, for the baseline and now](latency.svg)

*`meridian bench --rate N --seconds 15`, alternating likewise, at the earlier commit `6e26038`. A line is the median of three runs, and its band their range.*

Most of the gain is from [answering after one round](../decisions/35-acknowledge-after-one-raft-round.md), and from [not touching fresh memory](../decisions/61-allocator-keeps-freed-memory.md).

## Against the aims
The worst run counts.

| Aim | Result | |
|---|---|---|
| p99.9 under 20 ms, for reads too; p99 under 20 ms in every 10 s | The latest code: 2,259, 1,065 and 2,354 ms. Its other two runs were under 14 | **Missed** in one run of three. The bare probe stalled with it, and no node stood still. [Such stalls](63-tracing-the-remaining-stalls.md) hit all six nodes at once |
| p50 within 3.5 floors | 3.1 | Met |
| p99 under 20 ms with one site lost | 5 to 10 ms a second, once the failover is over | Met |
| … in a rejoin, and in a retry storm | 16.5 and 18.3 ms | Met, in one run each |
| 30 minutes with no 10 s over 20 ms, and no drift | At earlier commits: in ten minutes, 2 windows of 60 were over, and latency did not drift. [Thirty on separate machines](../reports/161-more-machines-with-the-two-phase-commit.md#thirty-minutes-at-40000s) had 175 of 180 over | **Missed.** Latency followed the hosts' noise. One disk is too small for the run |
| 250,000/s, p99 under 20 ms, 80 µs | p99 is 26 ms at 70,000/s, 105 at 100,000 and 100 at 150,000. Offered 250,000, it answers 159,000, for 103 µs each | **Missed.** [The one disk, and the hot account's leader](43-peak-throughput-on-one-machine.md) |
| Twice the highest rate | Offered 200,000/s for 5 s, the latest code answered 199,000 a second, and was calm 1 s later; `85905f3` had missed that calm in one run of two. Offered 500,000, as `drill overload` does unless told otherwise, it answered 174,000, [told the rest to retry](../decisions/64-shed-calls-queued-for-500-ms.md), and was calm after 8 s | Met at 200,000. **Missed** at 500,000 |
| 4 GB a node | 2.4 GB at most. With history, only its filters grow, to 512 MB | Met, but see below |
| Serving within 15 s of a start | 6.5 s, after all seven were killed | Met |
| Serving within 60 s of `meridian recover` | 16.1 s, the slowest of [six runs](94-recovery-drill.md) of `meridian drill recover` | Met |
| Under 5% of a core when idle | 2.5 to 3.5%, at earlier commits | Met |
| 1.7 times the rate for twice the machines | [1.4 and 1.5](../../docs/scale.md), far over 20 ms | **Missed.** The test network was the limit |

**A long history is measured only in parts.** After about two hours at the contract load, a node's ID filters no longer all fit in its own memory.
A new ID then costs two to six reads, which overlap. [Capacity](../../docs/capacity.md) says what memory and disk that takes.

![The rate against the number of machines](scale.svg)

## Other traffic
At 40,000/s, for 20 s. The aim is a p99 under 20 ms. **The latest code met it, in one run of each.** `85905f3` missed it in all twelve,
made in the hour in which the disk's core slowed the plain workload as much. A few hours earlier, `2bfc504` met it in ten of twelve.

| | `meridian bench` | The latest code: p50, p99, p99.9 ms | p99 at `85905f3` | p99 at `2bfc504` |
|---|---|---|---|---|
| 140 accounts, all near their limits | `--accounts 140 --near-limits` | 9.1, 17.1, 32.0 | 48, 37, 29 | 98, 17, 15 |
| 40% of credits to one account | `--hot-credits 40` | 9.1, 11.2, 13.3 | 31, 43, 61 | 51, 12, 12 |
| Bursts of 500 | `--burst 500` | 9.0, 10.7, 12.0 | 28, 29, 27 | 12, 12, 12 |
| Structured IDs and accounts | `--structured` | 9.0, 10.9, 12.0 | 39, 64, 51 | 14, 12, 11 |

One run each of `85905f3`, in that same hour:

| | `meridian bench` | p50 ms | p99 | p99.9 | CPU µs |
|---|---|---|---|---|---|
| All 140 feeds followed, and cut-offs | `--feeds --cutoff-every 30 --seconds 62` | 8.8 | 23.6 | 49.1 | 252 |
| One member sends 200,000 lookups a second | `--flood 200000` | 9.7 | 28.2 | 71.7 | 286 |
| One partition: the limit of this stack | `--partitions 1` | 6.3 | 8.7 | 9.7 | 150 |

A credit reached its feed 36 ms after the payer's answer at p99, and the slower cut-off took 39 ms.

## Failures
![Latency and rate while a site is killed, and comes back](failover.svg)

*`meridian drill site-loss --site a --seconds 15 --plot failover.svg`. One site alone is faster than two: it has no link to cross.*

A lost machine costs about 200 ms, and a lost site or a cut link 239 to 248. The journal has [every drill](86-drills-on-the-audited-commit.md),
planned work included.

## Others, on such a machine
| | p99 at 40,000/s | CPU µs | A lost leader | A lost site |
|---|---|---|---|---|
| Meridian | 10 to 33 ms, and once 433 | 220 to 270 | 0.2 s | 0.25 s |
| TigerBeetle 0.17.8 | 258 to 430 ms | 63 to 68 | 0.38 to 0.45 s | 0.61 to 5.4 s |
| PostgreSQL 15 | reached 1,730/s with a hot account | | | |

We ran both ourselves, on a kind of machine that is slow for TigerBeetle, and know them less well than their makers do. TigerBeetle had 2 million accounts, no TLS, and a full replica at the
third site; it uses a quarter of our CPU, and with time-ordered IDs its p99 was 170 ms. PostgreSQL ran a closed loop, once, for 20 s.
[The journal](../decisions/01-partitioned-ledger-with-a-20-ms-target.md) has the details.
