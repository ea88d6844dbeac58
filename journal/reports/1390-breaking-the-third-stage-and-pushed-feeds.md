# 1390 Trying to break the gateway's stage, pushed feeds and ordered holds

**Status:** A report. A model that wrote none of this code read most of its changes, and tested it on real processes. It found no loss, wrong answer, crash or wait without end.

The program was built from about `bd4f947b`, and *the earlier program* is `b354159c`. The machine was overloaded throughout, so no time was judged.

## The Go checker

Each run had a new seed, was made once, and broke no rule.

| Run | Machines | Seed | Seconds of faults |
|---|---|---|---|
| `payments` | 6, and 12 | 139001, 139003 | 70 each |
| `accidents` | 12 | 139002 | 70 |
| `short` | 6 | 139004 | Its three situations |
| `long-pause` | 6 | 139006 | 40 |
| `payments-disasters` | 6 | 139007 | 60 |
| `leader-change` | 12 | 139008 | 50 |

`drill site-loss --confirmed` at 15,000 a second, with seed 139005, found no violation in 873,000 holds. **It did not pass:** p99 was 65 ms in one second, and was not back under 20 ms in time.

## Scripts

In the first two rows, eight clients each worked in turn on accounts of their own, and eight more raced on twelve accounts with little money. They sent ordered batches with references, legs, holds and deadlines,
and posts, voids and returns. Six followers read live feeds, stalled and changed nodes. One run had no faults. Two, on 6 and 12 machines, had 17 kills, freezes, cuts and empty disks.

| Promise | What was tried | Result |
|---|---|---|
| An ordered batch acts as its rows would in turn, and answers are as before | 26,040 answers of the first eight clients were compared with the earlier program's, which had no faults | Held |
| P2, P3, P9, P10, P12, P13, and a live feed has each item once | 130,000 IDs were compared with their postings and notices, and 536,000 live items with the paged feed | Held |
| A rival post gets `conflict` | A whole post lost 181 races to a partial one | Held |
| Nothing is shown to a revoked certificate, or done for it | Followers on every node, and 120 posts and transfers on open connections, also at nodes that were frozen or cut off during the revocation | Held |
| A stalled follower costs little, and misses nothing | 200 did not read during 100,000 postings. Their node grew by 151 MiB, and another by 101. The three that then read on were ended with `overloaded`, and resumed without a gap | Held |
| A feed has no gap while partitions move, or after its node has been frozen | Twelve followers, while three machines were added and one removed, and through three freezes under large batches | Held |
| A live cursor proves a loss | Every disk went back. Other followers were being served from memory, and the feed was as long again | Held: every node refused, and the open feeds ended |
| No sum of holds halts a node | 30 rounds of rival holds took the held and reserved sums to just under 2^64, with a power loss | Held |
| Ordered holds at the limit of slots, and posts of old holds | 262,000 holds were open, 2,400 more raced 400 posts, and every node was then killed | Held |
| A busy API thread does not stop the others' commits | 800 full batches, or 900 new followers, came to the leader at one moment | Held. In one run two nodes twice lost contact for about 0.1 s, and the cause is not known |
| [replication-1161](../bugs/replication-1161-a-standby-machine-that-is-behind-ends-the-wait.md) | The bug's own steps, and the new wait, which was ended once by a start and once by a vouch | Held |

One run of the first script failed by its own mistake: it expected an `outcome` in the event that ends a stream. Its other checks held. The script was corrected before the run on 12 machines.

## Not checked

- A follower on a running node that installs a checkpoint. The frozen node logged no fetch, even after 1.3 million payments of four legs in one partition, and the reason was not found.
- The fix of [liveness-1192](../bugs/liveness-1192-a-new-holder-elected-no-leader.md) was only read. No run aimed at its race.
- Ordered holds under the two-person rule, followers over gRPC beyond the drill's, wrong clocks, flipped bits, and overloads. Nothing showed whether partitions ran on several threads.

## Suspected from reading, and not reproduced

`FeedNews::Followed` reaches the gateway by way of execution's local messages, and `NearestChanged` directly. If one poll makes both, the tail is cleared first and then takes the follower, although another replica now answers.
That feed would lag with this node's replica, and would lack that partition's new items if the replica then moved away, until its follower changed nodes. No cursor would be wrong.
The gateway could rule it out by reading a tail only while its view has `is_local` for the partition. It now does: [liveness-1532](../bugs/liveness-1532-a-live-feed-stayed-with-a-former-replica.md).

The status names a standby's silent machine as `a2`, which is also the name of one of the ledger's.
