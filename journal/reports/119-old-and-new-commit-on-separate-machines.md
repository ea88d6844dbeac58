# 119 The old and the new commit on separate machines

**Status:** A report on the two-phase commit at `7078005` ("old") and the [commit in epochs](../decisions/113-deterministic-commit-in-epochs.md) at `27c2a31` ("new").
[A second race](#the-second-race) measured the new commit again at `157f494`, and [a third](#the-third-race) at `dbf7b8c`.

- The new commit **won** on p99 and p99.9 in every pair of runs with a slow disk, and in two of three steady pairs. It narrowly lost the other.
- It **lost** all three pairs in which the leader was paused. The outage is about as long, but every transfer waits for it.
- In the second race, after four improvements, it won all six pairs with a pause on p99.9 and the maximum, and five on the median. **It still lost five of the six on p99.**
- In the third race, after we had fixed what happens when the leader resumes, it won all five complete pairs with a pause on both p99 and p99.9.
- No run broke a promise. A bulk import takes nearly three times as long as the old commit's.

| Condition | Pairs won by the new commit: p99 | p99.9 | Winner |
|---|---|---|---|
| Steady | 2 of 3 | 2 of 3 | New |
| The leader's disk is slow | 3 of 3 | 3 of 3 | New |
| A follower's disk is slow | 3 of 3 | 3 of 3 | New |
| The leader is paused | 0 of 3 | 0 of 3 | **Old** |
| The leader is paused, and the new commit detects it after 120 ms | 1 of 3 | 3 of 3 | Old on p99, and new on p99.9 |
| Second race: the leader is paused, and later its disk is slow | 0 of 3 | 3 of 3 | Old on p99, and new on p99.9 |
| Second race: the leader is paused | 1 of 3 | 3 of 3 | Old on p99, and new on p99.9 |
| Third race: the leader is paused, and later its disk is slow | 2 of 2 | 2 of 2 | New |
| Third race: the leader is paused | 3 of 3 | 3 of 3 | New |

## The problem

In the new design one stalled log stops all transfers, and [one machine leads every group](../decisions/114-all-leaders-on-one-machine.md). A benchmark on one
machine cannot show what that costs when a single machine or disk is slow. We had agreed to switch only if the new design also won there.

## Set-up

- We used two sets of virtual machines. Each had six data nodes with 6 cores, a witness, and two load generators with 4 cores. The first set ran the steady
  runs and the leader's slow disk, and the second ran the rest. Within a condition, old and new alternated on the same machines.
- Each run had a new cluster from `meridian init`, with 30 million accounts. `meridian bench --cluster` sent the contract workload, 40,000 transfers a second,
  for 30 s, and checked the history. We added two lines to both benches so that they print the outage, as a drill does.
- An idle round trip took about 2 ms between the sites, and 10 ms to the witness. **It also took 2 ms within a site and to the clients,** because all packets
  pass through software tunnels. So these latencies are comparable only with each other.
- We fixed the faults before the first run. Each began about 9 s into the load. The pause was a `SIGSTOP` of a1 for 5 s. The slow disk was a cap of 200
  operations a second for 10 s, under which `meridian status` showed log syncs of about 70 to 115 ms, against the usual 1 to 5.
- In the new design a1 led all six groups when the fault began. In the old one every machine leads one group, so the "follower" b1 was a leader too.

**The hosts were noisy,** partly from other tests of ours. *Steal* is the most CPU time, in cores, that a host withheld from one data node. The same build's median
moved by a factor of two with it, so a single pair proves little.

The tables list every run of the comparison, in order of time. Latencies are in ms. *Outage* is the longest time in which some partition settled nothing. **Every run
with a result had no violation and no unanswered request.**

## Steady

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | 12.5 | 19.7 | 24.2 | 41 | 7 | 9.6, 20.4, 25.5 | 39,998 | 1.54, 54% | 0.13 |
| New | 11.1 | 20.5 | 27.0 | 52 | 5 | 11.0, 20.5, 27.3 | 39,941 | 1.33, 73% | 1.14 |
| Old | 14.6 | 27.0 | 34.4 | 54 | 9 | 11.1, 28.9, 37.1 | 39,928 | 1.62, 57% | 0.32 |
| New | 10.2 | 16.3 | 21.2 | 36 | 6 | 10.1, 16.3, 21.1 | 40,010 | 1.39, 72% | 0.43 |
| Old | 15.8 | 26.7 | 32.7 | 50 | 8 | 12.0, 29.0, 36.0 | 39,965 | 1.59, 55% | 1.07 |
| New | 8.5 | 13.4 | 16.6 | 28 | 9 | 8.4, 13.4, 16.7 | 40,020 | 1.29, 71% | 0.09 |

The new commit lost the first pair, in which it had nine times the steal, and won the third, in which it had a twelfth. Its worst run was better than the old
commit's worst. Three later pairs used the shorter failure timeout that is described below, and the new commit won them all, though the old one had more steal in
the last two. In both pairs with about equal steal the new commit won, on p99 by 40% and by 5%.

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | 11.0 | 16.8 | 22.1 | 76 | 6 | 8.5, 17.1, 22.8 | 39,997 | 1.47, 53% | 0.11 |
| New, 120 ms | 9.8 | 15.9 | 19.5 | 48 | 5 | 9.7, 15.8, 19.3 | 40,026 | 1.36, 70% | 0.14 |
| Old | 19.7 | 38.0 | 51.5 | 96 | 12 | 15.3, 41.3, 56.9 | 39,982 | 1.56, 54% | 1.23 |
| New, 120 ms | 14.4 | 26.4 | 34.3 | 54 | 12 | 14.3, 25.7, 32.4 | 39,929 | 1.29, 69% | 0.80 |
| Old | 16.1 | 27.0 | 33.2 | 54 | 8 | 12.5, 28.6, 35.4 | 39,950 | 1.58, 56% | 0.66 |
| New, 120 ms | 12.8 | 22.4 | 27.4 | 46 | 8 | 12.7, 22.1, 27.5 | 39,953 | 1.37, 75% | 0.18 |

Reads are the exception at the median. A read now takes as long as a transfer, where the old commit's reads took three quarters as long as its transfers.

## The leader's disk is slow

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | no result | | | | | | | | |
| New | 20.7 | 44.8 | 54.6 | 73 | 18 | 20.6, 44.8, 54.6 | 39,954 | 1.31, 68% | 0.93 |
| Old | 20.9 | 45.6 | 141.8 | 250 | 10 | 17.2, 50.9, 170.9 | 39,944 | 1.59, 59% | 0.56 |
| New | 13.8 | 24.9 | 31.6 | 50 | 26 | 13.7, 24.2, 30.9 | 39,987 | 1.30, 68% | 1.02 |
| Old | 18.0 | 33.5 | 154.1 | 235 | 22 | 14.1, 34.7, 172.8 | 39,947 | 1.57, 59% | 1.12 |
| New | 11.6 | 20.1 | 27.1 | 62 | 16 | 11.5, 20.0, 26.9 | 39,965 | 1.26, 66% | 0.55 |
| Old | 12.4 | 19.8 | 106.4 | 212 | 16 | 9.3, 21.3, 169.0 | 39,971 | 1.54, 56% | 0.06 |
| New | 8.9 | 17.8 | 26.1 | 36 | 11 | 8.9, 17.7, 26.2 | 39,991 | 1.28, 70% | 0.11 |

The first run has no result because our timetable stopped its nodes while the checker was still reading the accounts. Its last seconds had a median of about
28 ms. We ran a fourth pair in its place.

Both designs transferred a1's leaderships to a2 and later took them back. The old commit's slowest transfers came in the first half second of the fault. The new
commit has no such peak, because [a replica learns of a commit from any three voters](../decisions/107-every-replica-learns-commits-from-the-voters.md), and does
not wait for its own disk.

## A follower's disk is slow, in the other site

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | 33.7 | 59.4 | 219.2 | 342 | 36 | 26.3, 85.2, 300.2 | 39,967 | 1.57, 53% | 1.41 |
| New | 28.8 | 47.4 | 57.1 | 73 | 19 | 28.7, 47.4, 57.2 | 39,894 | 1.29, 71% | 1.47 |
| Old | 28.9 | 49.5 | 168.2 | 248 | 28 | 22.2, 56.5, 186.7 | 39,929 | 1.52, 52% | 1.54 |
| New | 16.2 | 36.3 | 46.1 | 147 | 12 | 16.0, 35.8, 44.7 | 40,011 | 1.29, 74% | 1.03 |
| Old | 19.2 | 39.9 | 143.1 | 214 | 12 | 14.8, 48.1, 162.2 | 40,030 | 1.55, 55% | 1.10 |
| New | 15.8 | 31.8 | 124.4 | 521 | 14 | 15.7, 31.7, 93.8 | 39,983 | 1.33, 75% | 1.07 |

The new commit held no election. Its median rose by up to half during the fault, since a commit then needs all three of the other voters. In the last run,
a few transfers took up to 521 ms, while a3 and b2 briefly lost contact with each other. We did not find out why they did.

## The leader is paused

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | 18.2 | 42.9 | 228.0 | 308 | 198 | 14.5, 50.4, 235.7 | 39,989 | 1.51, 53% | 1.26 |
| New | 15.0 | 85.9 | 312.0 | 404 | 215 | 14.8, 86.7, 337.6 | 39,954 | 1.30, 66% | 1.00 |
| Old | 21.9 | 46.9 | 234.8 | 337 | 202 | 17.1, 49.2, 234.9 | 39,929 | 1.54, 54% | 1.20 |
| New | 17.1 | 78.1 | 274.4 | 423 | 204 | 16.9, 77.0, 329.6 | 40,005 | 1.28, 64% | 1.35 |
| Old | 15.8 | 29.8 | 179.7 | 265 | 192 | 12.5, 30.5, 186.7 | 39,939 | 1.56, 56% | 0.39 |
| New | 11.5 | 51.9 | 226.4 | 329 | 190 | 11.4, 50.1, 220.1 | 40,006 | 1.36, 71% | 0.09 |

### Why the new commit loses

The elections were not the cause. All six finished within the same millisecond, and the outage was within 9% of the old commit's.

The cause is the design. The old commit goes on with the transfers that avoid the paused machine and its partition. The new commit holds all of them, so about
8,000 transfers are waiting when service resumes. It then needs another 140 to 200 ms to work through that backlog. In a run of 30 s the slowest 1% are 12,000
transfers, and the outage and its backlog make up nearly all of them. A longer run would hide the pause from p99, but its transfers would wait just as long.

The comparison is of one pause of the worst machine. A pause of any of the old design's six machines stops a partition, whereas only a1 leads in the new one. We did not
measure the pause of a follower.

### A shorter failure timeout

Most of the outage is the failure timeout of 180 ms. We measured again with a build that detects a silent peer after 120 ms. It was `878501b` with the
changes to failure detection that were then in progress. The old commit kept its 180 ms, and would presumably gain from the same change.

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| Old | 16.5 | 41.9 | 233.0 | 378 | 229 | 13.2, 53.0, 245.5 | 39,986 | 1.62, 56% | 0.94 |
| New, 120 ms | 16.0 | 47.8 | 217.9 | 350 | 132 | 15.8, 46.5, 201.3 | 39,965 | 1.26, 67% | 0.91 |
| Old | 15.9 | 53.6 | 719.0 | 1,021 | 198 | 12.4, 72.1, 686.9 | 39,891 | 1.48, 55% | 0.98 |
| New, 120 ms | 12.7 | 48.5 | 165.7 | 274 | 129 | 12.7, 48.5, 165.7 | 39,952 | 1.32, 70% | 1.06 |
| Old | 17.3 | 35.5 | 215.7 | 335 | 202 | 13.4, 37.6, 212.1 | 39,958 | 1.55, 57% | 1.08 |
| New, 120 ms | 14.8 | 41.5 | 167.8 | 298 | 141 | 14.7, 39.2, 161.8 | 40,003 | 1.30, 68% | 1.08 |

The outage fell by a third, and p99.9 is now lower than the old commit's. The p99 is still about 6 ms higher in two pairs. The old commit's second run had
two stalls that came well after the pause, so the new commit's only win on p99 may be luck.

### A wrong guess: the gateway's concurrency limit

A gateway runs at most 1,280 calls at a time after a stall, so we suspected that the limit slowed the backlog. Four times that limit did not help, and we left it alone.

| Run | p50 | p99 | p99.9 | Max | Outage | Reads: p50, p99, p99.9 | Answered/s | Busiest node: cores, busiest thread | Steal |
|---|---|---|---|---|---|---|---|---|---|
| New, 120 ms, limit 5,120 | 13.6 | 62.8 | 299.9 | 694 | 136 | 13.5, 61.9, 290.9 | 39,970 | 1.33, 70% | 1.03 |
| New, 120 ms | 16.5 | 56.9 | 175.3 | 278 | 142 | 16.3, 55.3, 175.4 | 39,972 | 1.28, 66% | 0.92 |
| New, 120 ms, limit 5,120 | 21.7 | 52.3 | 178.2 | 254 | 138 | 21.5, 50.8, 170.7 | 39,914 | 1.28, 65% | 1.34 |
| New, 120 ms | 21.3 | 53.9 | 166.0 | 262 | 139 | 21.0, 52.9, 164.3 | 39,927 | 1.24, 63% | 1.08 |
| New, 120 ms, limit 5,120 | 20.0 | 59.6 | 198.6 | 298 | 150 | 19.8, 58.8, 191.8 | 39,897 | 1.26, 64% | 1.03 |

## What else we found

All of these were open after the first race.

- **A bulk import is about 2.5 times slower.** Opening 30 million accounts took 29 to 40 s, against 11 to 21 s. The leading machine sends every append: in one
  pair under the contract load it sent 32 MB/s, where an old node sent 14.
- **An import can cause needless elections.** It did so in none of the old commit's 19 runs, in 3 of the new commit's 13, and in 7 of the 11 with the 120 ms timeout. In one
  of those 7, the witness gave site B the grant. The heartbeats share a connection with the appends, which is the likely cause. Every cluster was back to normal before its load began.
- **A new leader's connection to one follower can stall as it takes over.** That happened in 3 of the new commit's 11 pauses, once for 2 s. They are its first pause,
  and the first and last with the higher limit. We suspect TCP's pacing of a sudden burst on a quiet connection, but the tunnels also stalled at other times, under both designs.
- **The busiest thread is busier.** It used 63 to 75% of a core, against 52 to 59%, although the whole node used about a sixth less CPU time.

## Not measured

Two trial runs of 15 s, on different sets of machines, served only to set the timetable. The old commit had a p99 of 26.6 ms on the first set, and the new one had 45.4 ms on
the second. We did not measure longer runs, a real network, a disk that hangs, or a follower's slow disk with the shorter timeout.

## The second race

We repeated the race with the new commit at `157f494`, which had four changes that bear on it. It detects a silent peer after 120 ms, executes large epochs faster,
starts fewer epochs while a log is stalled, and keeps four batches of an import in flight instead of twelve. The old commit was unchanged, with its timeout of 180 ms.

We fixed two conditions, and three alternating pairs of each, before the first run. The tables list all twelve runs in order of time, and we repeated none.
**No run had a violation or an unanswered request.** Each condition had its own set of fresh machines, and both ran at once. The method and the sizes of the data nodes
and generators were as above. Neither build printed the outage. The hosts were noisy again.

One trial of the new commit on each set, with 2 s of load and no fault, showed that its import now took 53 to 54 s. So we began its load 80 s after its nodes started,
instead of 62 s. The trials' p99 was 50.0 and 31.0 ms.

### The leader is paused, and later its disk is slow

This is the condition as we had first worded it, with both faults in one run. Each run lasted 45 s. We paused a1 for 5 s, about 9 s into the load. About 26 s into the load
we capped its disk for 10 s. In every run a1 had taken its leaderships back by then, and its log syncs slowed to between 50 and 110 ms.

| Run | p50 | p99 | p99.9 | Max | p99 of each 10 s | Reads: p50, p99, p99.9 | Answered/s | Steal | Import: seconds, elections |
|---|---|---|---|---|---|---|---|---|---|
| Old | 23.5 | 48.9 | 232.9 | 369 | 149, 46, 49, 40, 36 | 17.6, 56.7, 223.5 | 40,011 | 1.18 | 18, 0 |
| New | 20.0 | 51.2 | 156.3 | 262 | 102, 59, 37, 37, 28 | 19.9, 50.2, 152.4 | 39,955 | 1.05 | 44, 12 |
| Old | 18.4 | 31.7 | 170.2 | 268 | 51, 29, 38, 31, 27 | 13.8, 36.1, 178.9 | 40,045 | 0.59 | 14, 0 |
| New | 15.3 | 36.5 | 128.2 | 230 | 74, 27, 37, 38, 27 | 15.2, 36.4, 127.8 | 39,976 | 0.76 | 40, 0 |
| Old | 18.4 | 32.8 | 203.2 | 338 | 81, 29, 56, 30, 28 | 14.3, 35.9, 225.9 | 40,043 | 0.49 | 14, 0 |
| New | 19.4 | 41.9 | 135.4 | 250 | 80, 48, 39, 38, 28 | 19.3, 42.3, 139.2 | 40,006 | 1.02 | 42, 24 |

The new commit lost on p99 by 2.3, 4.8 and 9.1 ms. It won on p99.9 by 77, 42 and 68 ms. In the third pair it had twice the old commit's steal. When the disk
became slow, the old commit's slowest transfers took about 200 to 240 ms, and the new commit's took 65 to 100 ms.

### The leader is paused, and nothing else fails

These runs lasted 30 s, with the same pause as in the first race.

| Run | p50 | p99 | p99.9 | Max | p99 of each 10 s | Reads: p50, p99, p99.9 | Answered/s | Steal | Import: seconds, elections |
|---|---|---|---|---|---|---|---|---|---|
| Old | 22.0 | 41.1 | 226.5 | 326 | 109, 41, 38 | 16.7, 44.1, 218.5 | 39,933 | 0.82 | 16, 0 |
| New | 20.3 | 72.9 | 151.7 | 239 | 82, 81, 42 | 20.1, 69.9, 147.3 | 39,972 | 1.88 | 47, 21 |
| Old | 26.2 | 66.6 | 208.3 | 292 | 77, 68, 65 | 21.0, 72.0, 211.2 | 39,997 | 1.89 | 19, 0 |
| New | 15.6 | 50.9 | 149.2 | 255 | 79, 58, 32 | 15.5, 50.4, 146.4 | 39,953 | 1.53 | 44, 12 |
| Old | 20.7 | 37.5 | 205.8 | 304 | 71, 36, 37 | 16.5, 38.9, 211.9 | 39,948 | 1.09 | 15, 0 |
| New | 14.7 | 46.8 | 184.5 | 292 | 101, 48, 24 | 14.6, 46.8, 181.9 | 40,017 | 0.52 | 44, 12 |

The new commit's only win on p99 came in the pair in which the old commit had the most steal, and was slow throughout its run. The new commit had over twice the
steal in the first pair. But it had half the steal in the third, and lost that too, so noise alone does not explain the result. Its p99 is no better than that of
the earlier build with the 120 ms timeout, though that ran on other machines.

### What keeps p99 high

- **Every transfer still waits for the failover.** The slowest transfer now takes 230 to 290 ms, against the old commit's 270 to 370. But the pause delays the transfers of every
  partition, so they fill much of the slowest 1%.
- **Some transfers are slow again when a1 resumes.** In five of the new commit's six runs, the slowest transfer of each 100 ms took about 55 to 130 ms for 2 to 3 s, while the median
  moved much less. The old commit had a similar period in some runs, usually for under a second. We suspect that clients return to a1 while it is still catching up, but
  we did not test that. It cannot be the whole cause, because the one run without such a period also lost.
- **The new leader's connection to one follower stalled again,** in the last run with the pause alone. a2 and a3 lost contact about 120 ms after a2 was elected, and regained it
  only when they replaced the connection 2 s later. a3 refused calls for the second of those seconds. That run had twice the usual retries, and the new commit's worst p99.9.

### A wrong guess: fewer batches in flight would stop the import's elections

They did not. The import caused elections in five of the new commit's six runs, and in none of the old commit's. The tables count each group's election, including those that
returned leadership to a1. No grant was given in those twelve runs. But one of the two trials had 51 elections, and site B held the grant for 9 s. Every cluster was
back to normal before its load began.

The import took 40 to 47 s, against the old commit's 14 to 19 s. With twelve batches in flight it had taken 29 to 40 s, on other machines.

## The third race

Two changes followed the second race.

- **A node that is far behind sends its clients elsewhere.** A resumed a1 had indeed taken calls while it was still catching up. It now answers `retry` while it lacks 1,000 entries of a log.
- **The shards of the accounts' index grow at different times.** They had all doubled in the same epoch of an import, which stalled the event loop for up to 137 ms. The longest epoch now takes 24 ms.

The failure timeout was 140 ms, against the old commit's 180. The conditions were those of the second race, on fresh machines, except that the disk was capped for the last 9 s or so of the load.
We ran this race once, and the tables list all twelve runs in order of time. No run with a result had a violation or an unanswered request.

| The leader is paused, and later its disk is slow | p50 | p99 | p99.9 | Max | Steal | Import, s |
|---|---|---|---|---|---|---|
| Old | no result | | | | 1.98 | |
| New | 23.9 | 55.3 | 212.8 | 317 | 1.90 | 42 |
| Old | 29.5 | 70.5 | 198.2 | 291 | 1.53 | 18 |
| New | 19.5 | 42.4 | 177.5 | 268 | 1.55 | 42 |
| Old | 21.8 | 54.0 | 196.4 | 312 | 1.07 | 16 |
| New | 18.2 | 46.9 | 174.5 | 271 | 1.03 | 42 |

The first run has no result, because our timetable stopped it while the checker was still reading the accounts. Its p99 was at least 55 ms in every second, and 557 ms in the second of the pause.
The first run of the new commit had a higher p99.9 than either complete run of the old one, on a busier host.

| The leader is paused, and nothing else fails | p50 | p99 | p99.9 | Max | Steal | Import, s |
|---|---|---|---|---|---|---|
| Old | 26.8 | 47.5 | 214.1 | 312 | 1.00 | 20 |
| New | 18.6 | 43.2 | 170.0 | 266 | 1.85 | 45 |
| Old | 21.0 | 40.4 | 199.9 | 293 | 0.90 | 15 |
| New | 15.4 | 30.9 | 166.8 | 247 | 0.77 | 44 |
| Old | 22.9 | 48.8 | 210.7 | 295 | 1.00 | 14 |
| New | 17.2 | 37.2 | 167.0 | 270 | 1.20 | 46 |

Read this win with care. It came at the third attempt, and its margin on p99 is no larger than the noise between runs. Part of it is the shorter timeout, which the old commit could also have had.
Of two short trials with this fix before the race, the new commit won one on p99 and lost the other.
