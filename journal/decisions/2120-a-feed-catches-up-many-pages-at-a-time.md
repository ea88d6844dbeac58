# 2120 A feed catches up many pages at a time

**Status:** Current. It takes the next step that [1260](1260-live-feeds-are-pushed.md) names.

## The problem

A feed that was behind got 15,000 to 25,000 items a second on a busy node, and the largest bank makes as many: see [liveness-2120](../bugs/liveness-2120-a-feed-that-fell-behind-stayed-behind.md). The scanning threads took 2% of a core, so the limit was the time of a call, and not work.

## Options

| Option | Verdict |
|---|---|
| The gateway scans ahead, and keeps the items for the follower's next calls | Not built. A lone site holds every reply for a round trip through execution and the witness, even one from memory. So one page for each call would stay the limit in the very case that failed |
| The gateway gives scans to the disk itself, from one plan | Not built. It has the same limit, and does nothing for partitions on other machines |
| Larger pages | Not built. Clients rely on `limit` |
| **One call returns up to 16,000 items, as pages of the client's size** | Chosen. The gateway keeps nothing, each page has its own cursor, and no peer's message changes |

## What it consists of

- **The API** doubles the pages of a call while its reader has to wait for them, and makes the next call while it sends them. A slow reader falls back to one or two. Pages that wait count against the member's memory, and against its limit on reads.
- **The gateway** divides the room among the partitions by their backlogs, and merges the items by time. With equal shares the hot account's partition, which has over half of the largest bank's items, would finish last.
- **Execution** plans each scan, and passes its result on unread. It used to serialize every item twice, for check values. The scanning thread now makes the one that the gateway compares.
- **The store** has up to four threads for followers that are behind, so they wait behind no statement. A turn there ends after 60 ms, or sooner if others wait, so that 140 banks all get a page before their calls are sent again.

## Results

These are single runs of drills with `--confirmed`, at 40,000 payments a second and with 30 million accounts, on a quiet machine with 32 cores. Both programs had the same load.

| Drill | Cores | From a hold to the feed, p99 and worst, before | After |
|---|---|---|---|
| `site-loss --seconds 30` | 24 | 2.3 and 4.0 s | 0.7 and 1.8 s |
| `rolling-disaster --cut-seconds 20 --seconds 10` | 24 | 1.2 and 1.8 s | 0.3 and 1.4 s, of which the outage is 1.3 |

No prompt hold expired in any of the four. So on a quiet host 24 cores are not few enough to show the bug.

With `rejoin --banks-away`, all 140 banks read 3 million holds and their expiries, about 12 million items, from three nodes in 8.2 s.
