# 178 Catching up has one budget, which follows the link's delay

**Status:** Current. It replaces the fixed rate of [16](16-failure-detection-and-throttled-catch-up.md).

- Each follower of each group had 10 MiB/s, so a returning site took 1.4 Gbit/s of a 1 Gbit/s link. Its three state transfers took 1.5 Gbit/s.
- There is now one budget of at most 80 MB/s, which shrinks when heartbeats meet a queue.
- What a site has missed crosses the link once, and not three times.

## The budget

| Option | Why not |
|---|---|
| A fixed rate, or a setting | Right for one link only, and wrong as soon as that link loses a strand |
| A window of bytes in flight | A window that fills 1 Gbit/s is a queue of 40 ms on 100 Mbit/s (calculated) |
| Follow the time of commits | While a site serves alone, no commit crosses the link |
| **Follow the heartbeats' round trip,** as LEDBAT does | Chosen. The fastest of the other site's nodes counts, so one busy peer does not pass for a queue |

The budget rests at 2.5 MB/s, and reaches its limit in 1.1 s. It is credited in every poll, because a tick's worth at once would be a queue of 6 ms on 1 Gbit/s.

These are from the replication crate's scenarios, where the logs grow by 1.5 MB/s and the replicas have missed 10 s.

| Who returns | Spare on the link | Least possible | Took | Longest queue |
|---|---|---|---|---|
| A learner | 3 MB/s | 5 s | 5.5 s | 7 ms |
| A learner | 15 MB/s | 1 s | 1.5 s | 8 ms |
| A site | 3 MB/s | 5 s | 5.6 s | 9 ms |
| A site | 15 MB/s | 1 s | 1.5 s | 9 ms |

**What failed first:**
- The budget was divided by the last tick's claims, so in the first tick each of six groups took all of it. The queue reached 86 ms, and 365 ms on a link with no room. A stream now earns nothing until it has been counted.
  A voter that lacks at most 64 entries is exempt, or that tick would lengthen every failover.
- A follower may also be sent as much as its log grows, or it would never catch up. We withheld that only once the budget had fallen to its least, and the queue still reached 81 ms on a link with no room. It is now withheld whenever there is a queue.
- A link that had become longer or uneven starved the budget for good, which [a pause to measure](../bugs/liveness-55-catching-up-starved-on-a-longer-link.md) has mended.
  Real processes showed it too: on a machine with four times as many busy threads as cores, a site that was 400,000 transfers behind had not caught up after 135 s.
- The empty link was the shortest round trip ever seen, and [a stall made that zero](../bugs/replication-68-a-stall-made-the-link-look-congested.md). It is now the least median of eight ticks.

We then tried taking the largest fall between two ticks for jitter, and tolerating it. Each row has the seconds that a site took to make up 10 s, by the link's jitter.

| The queue is the fastest of | 3 ms | 6 ms | 12 ms | 25 ms | Longest queue on a thin link |
|---|---|---|---|---|---|
| **2 ticks** | 1.5 | 6.7 | 3.6 | 3.6 | 9 ms |
| 2 ticks, less the jitter | | | 9.9 | | 13 ms |
| 4 ticks, less the jitter | 1.1 | 1.2 | 2.6 | 5.2 | 16 ms, and over 60 on a link with no room |
| 6 ticks, less the jitter | 1.1 | 1.1 | 1.9 | 10.2 | 20 ms, and the same |

Half a cure kept the budget just above the level at which it pauses to measure, which was worse than none. The longer windows yield too late. So jitter of about 6 ms still makes catching up four times slower.

## Crossing once

Followers of one site at the same index share each read, and one of them [forwards](177-the-far-voters-forward-entries.md) to the others. One that is ahead by less than a quarter of what it lacks waits for them.
Three replicas that started 100 ms apart took under 1.3 crossings in a scenario. Serving strictly the furthest behind would be simpler, but one wiped machine would then hold up the failback.

For state transfers, a replica waits while a neighbour that has less to copy is fetching across the link, and then copies from that neighbour. The source paces the connection by the budget.
That makes a whole site's state transfer about a sixth slower than three at once on a link with room for them (calculated).

So the log now reaches further back: 512 MiB a partition for a peer that is down, and not 256. Ten minutes at full load are about 2.1 GB of log, against about 6 GB of archive and checkpoints, which take 92 s at 64 MB/s (calculated).

## Measured on real processes, and not

`drill link-cut --seconds 10` at 40,000/s averaged 73 to 83 Mbit/s, against 167 to 178 before. The host was too busy to say whether calm returns sooner: p99 came under 20 ms in one run of three, both before and after.
With both bugs fixed, the site that had not caught up after 135 s took 7.1 s, on a machine that was nearly as overloaded. That drill still missed its limit on p99, with 296 ms.
**The drills `rejoin`, `rolling-restart` and `replace-machine` have not been run at full size with this budget.**

## Known limits

- A far learner that catches up by itself is a third crossing. On a link with room for only two it stays behind, and the voters carry on. Its own site's voters could serve it.
- Several leading machines each take the part of the budget that their groups are of all, even while the others need none.
- The delay is a round trip, so a queue in the other direction also slows catching up.
