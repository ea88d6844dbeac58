# 113 Log each transfer once, and execute the logs deterministically in epochs

**Status:** Current. It supersedes the two-phase commit of [05](05-claim-and-reserve-in-parallel.md) and [35](35-acknowledge-after-one-raft-round.md). The last commit with that protocol is `7078005`, which has the tag `voted-commit`.

- A transfer crossed the link four times and was logged six times. No tuning brought its median below 2.6 times the floor, which is one round trip and one fsync.
- It is now logged once, and every partition computes the outcome from the committed logs. At 40,000 a second the median fell from 9.5 to 6.1 ms, and p99 from 12 ms or more to 8.6.
- The price is that one stalled log stops every transfer. A paused leader therefore delays all transfers, where it used to delay about half.

## The problem

We met the contract, but narrowly. The median was three times the floor, and p99.9 lay on the 20 ms line. Debits that competed for an account's last funds
waited for each other's reservations, which doubled p99. An ordered payroll of 1,000 took seven seconds.

A trace of 11,000 transfers showed where the 8 ms above the floor went. Seven transfers in eight crossed the link twice more than one round needs, which cost 1.8 ms. Each of the
three hops between leaders cost 0.7 ms beyond the wire. The Raft round itself was 2.5 ms slower than a bare one. So the hops had to go, and they were the protocol.

Most of our worst bugs had also been in that protocol, where early acknowledgement met a barrier, a change of leader or a recovery.

## The options

The first three rows are prototypes under the real API, archive and checker. The two deterministic ones had no Raft, no failover and no checkpoints.
Each figure is from three runs at 40,000 transfers a second, with a floor of about 3.1 ms.

| Option | p50 ms | p99 ms | Verdict |
|---|---|---|---|
| Two-phase commit, with a prewritten log, leaders in one site and pinned threads | 7.8 to 8.7 | 11.7 to 14.5 | Rejected. It keeps the hops, the reservations and the slow payroll |
| Ordered logs, and one executor for all accounts on each node | 5.3 to 5.7 | 6.5 to 7.4 | Rejected. Every node would hold every balance, so more machines would add no capacity |
| **Ordered logs, and an executor for each partition, with three passes** | 5.7 to 5.9 | 7.2 to 9.3 | Chosen. It was nearly as fast, and partitions keep their own state |

[The design page](../../docs/design/transfers.md) explains the chosen one. We built it beside the old commit, and measured it on real Raft as soon as a transfer
could pass through. These runs had 3 million accounts and lasted 8 to 12 s.

| Stage | p50 ms | p99 ms |
|---|---|---|
| The two-phase commit | 9.3 to 10.2 | 11.6 to 16.2 |
| Epochs, with commits known only from the leader, and leaders on all machines | 10.0 to 10.1 | 13.2 to 13.5 |
| The same, with all leaders on one machine | 8.5 to 8.6 | 12.2 to 12.4 |
| [Each replica learns of commits from the voters](107-every-replica-learns-commits-from-the-voters.md) | 6.8 to 7.0 | 9.1 to 10.0 |
| [A shorter interval for the event loop](114-all-leaders-on-one-machine.md) | 5.9 to 6.1 | 8.0 to 8.3 |

**Epochs alone gained nothing.** A transfer no longer made three hops, but it waited for the slowest of six logs, and then for the leader's word to cross the link. The
gain came from the next three steps, which the old protocol could have used only in part.

## The race

We had agreed to switch only if the new commit won on p99 and p99.9, on one machine and on six, where a leader would also be paused and a disk slowed.

On one quiet machine, with 30 million accounts, in alternating runs of 120 s ([report 118](../reports/118-drills-and-benchmarks-of-the-epoch-commit.md)):

| | `voted-commit` | Epochs, at `832a109` |
|---|---|---|
| p50 ms | 9.7, 9.5, 9.3 | 6.0, 6.1, 6.1 |
| p99 ms | 20.5, 16.8, 12.0 | 8.3, 8.8, 8.6 |
| p99.9 ms | 35.1, 23.8, 14.3 | 11.2, **44.7**, 11.1 |
| p99.9 of the floor, in the same run | 23.1, 12.9, 5.6 | 5.8, **34.3**, 5.8 |
| Reads, p50 ms | 7.8, 7.7, 7.6 | 5.9, 6.1, 6.1 |
| CPU time for a transfer, µs | 270, 255, 261 | 222, 226, 227 |
| Bytes written for a transfer, on all nodes | about 4,000 | about 3,550 |

The disk stalled under both designs, and the floor shows in which runs. A second race, of a later build, had the same pattern. Over both, epochs won five of six pairs on p99, and **only four on p99.9.**
The median run was better on both in each race. In five of the six pairs, the loser on p99.9 had a much slower floor. In the only calm pair, epochs won by 11.1 against 14.3 ms.

On six separate machines we needed three races ([report 119](../reports/119-old-and-new-commit-on-separate-machines.md)). The table counts the pairs of runs that epochs won.

| Condition | p99 | p99.9 |
|---|---|---|
| No fault | 2 of 3 | 2 of 3 |
| The leader's disk is slow, or a follower's | 6 of 6 | 6 of 6 |
| The leader is paused | **0 of 3** | **0 of 3** |
| The same, after [a shorter failure timeout](122-fail-over-on-a-refusal-or-after-130-ms.md) and a faster executor | **1 of 6** | 6 of 6 |
| The same, after a node that is far behind had learned to send its clients elsewhere | 5 of 5 | 5 of 5 |

We switched on these results. The win with a paused leader is narrow, and the old commit kept its longer timeout, so that condition shows no advantage of the design itself.
We had also wanted every drill to pass first. Each has passed at some size except `overload`, which the old commit failed too, but several missed a target of time in some run, and `rolling-restart` and `replace-machine` missed theirs in their only runs at full size ([report 118](../reports/118-drills-and-benchmarks-of-the-epoch-commit.md)).

## What it costs

- **Partitions no longer fail independently.** A group without a quorum stops the whole ledger, where 58% of transfers used to go on. To keep one dead machine from doing that after a power loss, we
  [relaxed restart recovery](112-resume-after-a-power-loss-without-one-member.md), and that added a third way to lose an acknowledged transfer. It needs one absent machine and two disks that lose their last writes, all in one power loss. That has since been withdrawn.
- **One thread executes every partition of a node.** Followers used to apply their logs on worker threads. Opening 30 million accounts now takes 30 s instead of 12, and the event loop is the limit on throughput.
- **A corrupt replica can affect other partitions,** so we added receipts with digests, and rules for halting ([109](109-test-the-executors-against-a-naive-ledger.md), [115](../reports/115-attacks-on-the-epoch-commit.md)).
- **A rolling upgrade cannot yet change the rules of execution.** That needs an entry which switches all replicas at one epoch, and we have not built it.
- **A read costs a log entry.** On separate machines its median is now that of a transfer, and used to be three quarters of it.
- **A nearly idle ledger writes more,** about 1.8 times as much log for a transfer, because each epoch needs receipts in every log.

## The size of the code

Without tests, comments and blank lines, the crates `ledger` and `node` went from 7,090 lines to 6,515. Reservations, claims, channels between partitions, the
coordinator, early acknowledgement, its barriers, ReadIndex and the worker threads are gone. That is less of a saving than we expected, because receipts, the exchange of messages between
machines and the settlement time are new. `replication` grew from 5,237 lines to 5,563.

## Where we left the design

| The design said | What we built, and why |
|---|---|
| An admin operation takes three epochs | Every partition carries it out at the end of the epoch that logs it. Its directive travels with that epoch's votes |
| Acknowledgements carry a vector of incarnations | The filters that protect a leader protect a follower too ([107](107-every-replica-learns-commits-from-the-voters.md)) |
| A lookup vouches for an epoch | It vouches for an offset in the archive, as before, so an idle index need not advance |
| A recovery truncates the logs | It records the cut, and rewrites no entry ([108](108-recovery-cuts-the-logs-at-one-epoch.md)) |
| Machines form fixed groups that exchange messages | Each node subscribes to the nearest replica that is not behind, so a site may have any number of machines |
| A gateway that cannot reach a leader forwards its calls | Not built. It answers `retry`, and the client tries another node |

## What we got wrong

- We expected the deterministic commit itself to bring the latency down. Its first version on real Raft was no faster than the old protocol.
- The models of the design checked safety, and the built code had few faults of that kind. It had eight that stopped service or wasted work, most of them because logging receipts needs epochs, and
  epochs need receipts ([106](106-simulate-epochs-against-reference-executors.md)).
- We took the outage as the measure of a failover. The outages of the two designs were equal, but the new one held twice as many transfers during it, and then had to work them off.
- We expected that cheaper encoding would raise the throughput. It gained 2 to 17% in noisy runs. Finding each pass's accounts together, so that their cache misses overlap, mattered more: at 200,000 a second
  the median fell from 155 to 32 ms, in one run each.
- The prototype carried 250,000 transfers a second under 20 ms. The product does not yet, because it writes postings on the executor's thread, and the prototype had other threads for that.
