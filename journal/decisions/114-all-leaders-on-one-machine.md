# 114 Put all leaders on one machine, and let epochs do the batching

**Status:** Current. It supersedes the spreading of leaders in [06](06-one-event-loop-and-one-fsync-thread.md), and the interval of [42](42-batch-on-a-300-microsecond-interval.md).

- Every epoch waits for every log, so leaders on six machines make each transfer wait for the slowest of six, and for a hop between them.
- With all leaders on one machine the median fell from about 7.3 to 6.0 ms, and p99 from about 11 to 8.1 ms.
- The price is that one machine sends all appends, and that its failure makes every group hold an election. Any one election would stop all transfers anyway.

## The problem

Under the two-phase commit, a leader did most of its partition's work, so we spread the leaders over all six machines. With
[epochs](113-deterministic-commit-in-epochs.md) every replica executes the log, and a leader only orders it. The first measurements on real Raft had a median of
7.6 to 8.3 ms, against a target of 2.2 floors, which was 6.8 ms on that machine. A leader that starts an epoch must tell the other leaders, and only then do they log it. With
leaders in both sites that message crosses the link.

## The options

Each cell has three alternating runs of `meridian bench` at 40,000 transfers a second, with 3 million accounts, on a 32-core EPYC. The runs lasted 8 to 12 s,
and the floor was about 3.1 ms. They were made on experimental builds in which the placement and the intervals were settings. The last commit with
spread leaders is `44bf1ed`.

| Leaders | Event loop's interval, shortest epoch | p50 ms | p99 ms |
|---|---|---|---|
| Spread over both sites | 300 µs, 250 µs | 7.6, 8.3, 7.6 | 10.6, 11.7, 10.7 |
| Spread over site A | 300 µs, 250 µs | 7.2, 7.9, 7.3 | 9.6, 12.2, 10.0 |
| On one machine | 300 µs, 250 µs | 6.9, 6.8, 7.0 | 9.2, 9.1, 10.0 |
| On one machine | none, 250 µs | 6.8, 6.0, 5.8 | 20.4, 9.4, 8.2 |
| On one machine | 100 µs, 250 µs | 6.2, 5.9, 6.0 | 9.5, 8.5, 8.6 |
| **On one machine** | **100 µs, 500 µs** | **6.1, 5.9, 6.0** | **8.3, 8.0, 8.1** |
| Spread over site A | with the shorter interval | 6.4, 6.4, 6.4 | 10.1, 9.0, 8.7 |
| Spread over both sites | with the shorter interval | 7.3, 7.1, 7.5 | 11.0, 10.7, 11.5 |

The chosen row's p99.9 was 16.8, 14.9 and 36.3 ms. Every run in the table had a slowest request of 45 to 65 ms, and in runs this short that one stall sets
p99.9. [Report 118](../reports/118-drills-and-benchmarks-of-the-epoch-commit.md) has long runs.

## Why one machine

- An epoch starts in all logs in one iteration of one event loop. Its entries leave in one write for each peer, and share one fsync.
- The same four machines vote in every group, so a slow learner delays nothing. With spread leaders, every machine is a voter somewhere.
- A pause follows the loss of one particular machine, and no longer the loss of any of six.

With more than three machines in a site, no machine holds every partition. The leaders are then on a third of site A's machines, which together hold one
replica of each. Nothing but speed depends on the placement: after a failover the leaders may be anywhere, and the simulator runs them that way.

## What it costs

The leading machine receives every command and sends every append, so it will be the first to saturate. A bank that calls site B pays one crossing of the link
to reach the leaders, and saves one because its node [learns of the commit from the voters](107-every-replica-learns-commits-from-the-voters.md).

## What we got wrong

The design put the leaders on the three machines of one site, and counted the hop between them as small. One machine was better by about 0.4 ms at the median, in
both series. Removing the event loop's interval altogether gave no better median than 100 µs, and it had the worst p99 in the table.
