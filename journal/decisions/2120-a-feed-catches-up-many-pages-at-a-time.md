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

These are single runs of drills with `--confirmed`, at 40,000 payments a second and with 30 million accounts, on a quiet machine with 32 cores. "After" includes the refusals of [2121](2121-no-hold-that-its-payee-would-see-too-late.md), and we did not run either change alone. Both programs had the same load, which retries posts first. No answer was wrong.

| Drill | Cores | Prompt holds expired, before and after | From a hold to the feed, p99, before and after |
|---|---|---|---|
| `site-loss --seconds 30`, both programs at once | 16 each | **651,735** and 0 | 52 and 3.2 s |
| `site-loss --seconds 30`, timed from the first attempt | 24 | 0 and 0 | 2.3 and 0.7 s |
| `rolling-disaster --cut-seconds 20 --seconds 10` | 24 | 0 and 0 | 1.2 and 0.3 s |
| `overload --highest 60000 --seconds 20` | 24 | After only: 0 | 0.36 s |
| `link-cut --seconds 15` | 24 | After only: 0 | 0.28 s |
| `retry-storm --seconds 15` | 24 | After only: 0 | 0.06 s |
| `power-loss --seconds 20`, with an outage of 4.7 s | 32 | After only: 0 | 0.8 s |

On a quiet host, 24 cores are not few enough to show the bug. Sixteen cannot carry the load while the site returns: both programs answered about 34,000 a second. New holds then waited up to 54 s in the generator with the change, and 47 s without. No feed was over 3.5 s behind.

Three earlier runs of `power-loss` had outages of 5.5 to 5.9 s. In them 9 holds expired without the change, and 125 and 418 with it. Those that we looked at had been granted in the run's first 0.3 s, and had less than a second left when service returned. The drill did not yet recognise that outage.

**On nodes of one core,** with a site down, the largest bank's reader went away for 10 s of its holds' 15:

| Payments a second | Before | After |
|---|---|---|
| 17,191 | | Under a second behind after 8 s, and 969 holds expired |
| 20,000 | 38 s behind after 40 s, and 269,332 expired | Current after 18 s, and 32,262 expired |

The holds that are granted while a bank is silent are not protected, so some expire in either case. **The aim of catching up three times as fast as the feed grows is not met on such a node,** where the scans, the API and the payments share the core. Those runs had about 2.2 and 1.5 times, helped by the refusals. We did not time the catch-up alone on larger nodes.

With `rejoin --banks-away`, all 140 banks read 3 million holds and their expiries, about 12 million items, from three nodes in 8.2 s. At that rate the default of 24 million takes 66 s of the 60 allowed (calculated). Each small bank still unpacks the archive's blocks for itself, so a cache that the scans share is the next step.

## What it costs

The gateway checks and merges up to 16,000 items in one turn of the API's thread, which delays that node's other calls by some milliseconds (not measured). A bank's replay also uses up its 5,000 items for each tick, so its other feeds at that node may wait 30 ms.
