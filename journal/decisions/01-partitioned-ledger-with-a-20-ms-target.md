# 01 Build a partitioned ledger, with a target of 20 ms at 40,000 transfers a second

**Status:** Current. The target of 250,000 transfers a second has not been met on one machine; see [43](../reports/43-peak-throughput-on-one-machine.md) and [62](../reports/62-drills-after-the-operator-tools.md).

- The system must settle or decline each transfer exactly once, from either of two active sites, and keep seven promises through any failure.
- The main target is a p99 and p99.9 latency under 20 ms at 40,000 transfers a second, with hot accounts and random IDs.
- PostgreSQL and TigerBeetle both missed that latency on our machine, so we build a ledger, and partition it so that it can outgrow one machine.

## The job

A clearing house of 140 banks keeps 30 million accounts in two data centers (sites) 60 km apart, with a small witness
node at a third location. Both sites take traffic all the time. The job is to **settle or finally decline a transfer,
exactly once, whichever site it is submitted to**, and to keep one true balance for each account whatever fails.

| | Promise |
|---|---|
| P1 | An acknowledged transfer is durable in both sites. While one site serves alone, the transfer is durable on two of that site's nodes, and the witness has recorded that the site may do so. |
| P2 | Transfers are idempotent: an ID takes effect at most once, and a retry gets the original outcome. |
| P3 | Every transfer's debit equals its credit, the total of all money is constant, and no balance passes its limit. |
| P4 | A read reflects every transfer that was acknowledged before the read began. |
| P5 | While the link between the sites is cut, only the side that has the witness accepts transfers. |
| P6 | A transfer is not declined for lack of funds if it fits in the opening balance and the limit, plus the credits acknowledged before it was sent, less the settled debits sent before its answer. |
| P7 | A failure may cost time, but never a right answer. A node with an old or empty disk catches up before it votes or answers. |

No promise may depend on clocks, on timeouts being long enough, or on well-behaved clients. P6 is needed because a
ledger could keep all the other promises by declining whenever it was unsure, and a decline is stored for ever.

## The target

We have three goals for speed, in order of importance:

1. The p99 and p99.9 latencies stay under **20 ms at 40,000 transfers a second**. That must also hold while one site
   serves alone, and while the other site catches up afterwards.
2. The time without service is short when a machine, a site or the link fails. Clients give up after 2 s.
3. The highest rate with a p99 under 20 ms is high, and a transfer is cheap. We aim at 250,000 a second on the same six
   nodes.

The workload is meant to be hard:

- One account takes 15% of the debits, and another takes 25% of the credits. The system is not told which accounts are
  hot, and they change during a run.
- Transfer IDs are random.
- Of all transfers, 5% must be declined and 1% are sent again. There is one balance read for every four transfers.
- The sites are 1 ms apart *each way*, which is the harder reading of "1 ms". The witness is 5 ms away.
- The load is open loop, and each request is timed from when it should have been sent. A client that waits for its
  answer before it sends again would hide every stall (coordinated omission).

A run that breaks a promise does not count, however fast it was.

## Could an existing system do the job?

We ran the two obvious candidates on the same kind of machine.

| System and load | Transfers/s | p99, ms |
|---|---|---|
| PostgreSQL 15 with four copies, where a commit waits for three; accounts chosen uniformly | 19,531 | 56 |
| … with 15% of the debits on one account | 1,730 | 87 |
| … with one writer, and batches of 200 | 12,010 | 31 |
| TigerBeetle 0.17.8 with 2+2+1 replicas, 2M accounts and random IDs; three runs | 40,000 | 258, 285, 430 |
| … with time-ordered IDs | 40,000 | 170 |
| … with 10M accounts, while its files were still growing | 40,000 | 1,319 |
| … at the lowest rate that we tried | 100 | 59 |

When overloaded, TigerBeetle answered 61,000 transfers a second with random IDs, and 156,000 with ordered ones. It gave
no answer for 0.38 to 0.45 s when its primary was killed or frozen. When the primary's whole site failed, it gave none
for 0.61 s or 5.4 s, depending on which replica was next in line. That failover needs a full replica at the third
location: with 3+3 replicas in two sites, it gave no answer in the 8 s that we watched.

**Caveats.** Each PostgreSQL row is one closed-loop run of 20 s, without TLS. This machine is slow for TigerBeetle: its
own benchmark gave 222,747 a second here, against 606,258 in its changelog, and its replicas shared one disk. Other
things were in its favour. It had few accounts (30M did not fit our disk), almost no history, no TLS, two connections
instead of 140, and all its clients beside the primary. The failover times are from single runs. None of this says how
either system does on its own hardware.

## What we concluded

- A row lock that is held across a replicated commit costs the hot account an order of magnitude in throughput. Our
  design must never lock an account ([05](05-claim-and-reserve-in-parallel.md)).
- Remembering random IDs for ever is a main cost, and compaction is a main source of tail latency. TigerBeetle logged
  single compaction steps of 90 to 180 ms, even at 1,000 transfers a second. Our storage work must not delay a commit
  ([07](07-append-only-archive-and-shared-log.md)).
- No ledger that we read about offers two active sites, a witness without data and 20 ms together. We have to build that
  part ourselves ([02](02-two-voters-per-site-and-a-witness.md), [03](03-restarted-node-votes-only-after-recovery.md)).

At 40,000 transfers a second, one replicated log for everything would be the simplest correct system. We partition the
ledger because storage and throughput must be able to grow past one machine. The price is an atomic commit across
partitions.
