# 01 Build a partitioned ledger, with a target of 20 ms at 40,000 transfers a second

**Status:** Current. The target of 250,000 transfers a second has not been met on one machine; see [43](../reports/43-peak-throughput-on-one-machine.md) and [62](../reports/62-drills-after-the-operator-tools.md).

- The system must settle or decline each transfer exactly once, from either of two active sites, and keep seven promises through any failure.
- The main target is a p99 and p99.9 latency under 20 ms at 40,000 transfers a second, with hot accounts and random IDs.
- PostgreSQL and TigerBeetle both missed that latency on our machine, so we build a ledger, and partition it so that it can outgrow one machine.

## The job
A clearing house of 140 banks keeps 30 million accounts in two data centers 60 km apart, with a small witness at a
third place. Both sites take traffic all the time. The job is to **settle or finally decline a transfer, exactly once,
submitted at either site**, and to keep one true balance for each account whatever fails.

| | Promise |
|---|---|
| P1 | An acknowledged transfer is durable in both sites; or, while one serves alone, on two of its nodes, with the witness's record of that. |
| P2 | An ID takes effect at most once, and a retry gets the original outcome. |
| P3 | Every transfer balances, the total is constant, and no balance passes its limit. |
| P4 | A read reflects every transfer acknowledged before it began. |
| P5 | While the link is cut, only the side that holds the witness accepts transfers. |
| P6 | A transfer is not declined for funds if it fits in the opening balance and limit, plus the credits acknowledged before it was sent, less the settled debits sent before its answer. |
| P7 | A failure may cost time, never a right answer. A node with an old or empty disk catches up before it votes or answers. |

None may depend on clocks, on timeouts being long enough, or on well-behaved clients. P6 is there because a ledger
that declines whenever it is unsure keeps all the others, and a decline is stored for ever.

## The target
In order of importance:
1. p99 and p99.9 under **20 ms at 40,000 transfers a second**, also on one site alone and during a rejoin.
2. The time without service when a machine, a site or the link fails. Clients give up after 2 s.
3. The highest rate with p99 under 20 ms, and the cost of a transfer. We aim at 250,000/s on the same six nodes.

The workload is meant to be unkind. One account takes 15% of debits and another 25% of credits; they are not declared,
and they move. IDs are random. 5% of transfers must be declined, 1% are sent again, and there is a read for every four.
The sites are 1 ms apart *each way*, the harder reading of "1 ms", and the witness 5 ms. Load is open loop and timed
from when a request should have left, since a client that waits for its answer hides every stall.
A run that breaks a promise has no speed.

## Could something be bought instead?
We ran the two obvious candidates on the same kind of machine.

| System and load | Transfers/s | p99, ms |
|---|---|---|
| PostgreSQL 15, four copies, commit waits for three; uniform accounts | 19,531 | 56 |
| … 15% of debits on one account | 1,730 | 87 |
| … one writer, batches of 200 | 12,010 | 31 |
| TigerBeetle 0.17.8, 2+2+1 replicas, 2M accounts, random IDs; three runs | 40,000 | 258, 285, 430 |
| … time-ordered IDs | 40,000 | 170 |
| … 10M accounts, files still growing | 40,000 | 1,319 |
| … the lowest rate tried | 100 | 59 |

Overloaded, TigerBeetle answered 61,000/s with random IDs and 156,000/s with ordered ones. It was silent for 0.38 to
0.45 s when its primary was killed or frozen, and for 0.61 s or 5.4 s when the primary's site was, depending on who was
next in line. That needs a full replica at the third place: as 3+3 it gave no answer in the 8 s that we watched.

**Caveats.** PostgreSQL had one 20 s closed-loop run for each row, without TLS. This machine is slow for TigerBeetle:
its own benchmark gave 222,747/s here, against 606,258/s in its changelog, and its replicas shared one disk. In its
favour were few accounts (30M did not fit our disk), almost no history, no TLS, two connections instead of 140, and all
clients beside the primary. The fault figures are single runs. None of this says how either does on its own hardware.

## What we took from that
- A row lock held across a replicated commit costs the hot account an order of magnitude. Ours must never be locked (05).
- Random IDs remembered for ever are a main cost, and compaction is a main source of tails: TigerBeetle logged single
  steps of 90 to 180 ms, even at 1,000/s. Storage must stay out of the commit's way (07).
- No ledger that we read about offers two active sites, a light witness and 20 ms together. That part is ours to build (02, 03).

At 40,000/s, one log for everything would be the simplest correct system. We partition because storage and throughput
must be able to grow past one machine, and we pay for it with a commit across partitions.
