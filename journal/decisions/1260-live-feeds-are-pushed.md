# 1260 Live feeds are pushed from the records that go to the archive

**Status:** Current. It replaces the polling of [300](300-live-feeds-read-what-is-stable.md).

## The problem

Each follower polled every 10 or 20 ms. A poll planned a scan in each of six partitions on the thread that runs the passes, a thread of the store read the records back from the
archive, and the page was sealed and opened a dozen times on its way home. So a feed cost the serial thread most when that was busiest, and a late feed keeps holds open.

## Options

| Option | Verdict |
|---|---|
| **The gateway keeps the batches that go to the archive, and walks them once** | Chosen. The serial thread only counts a reference |
| Publish every member's index roots at each stable epoch, and plan scans from those | Not built. 140 members in six partitions change about as many roots as there are items, and the scans remain |
| The replica sends each subscriber its items | Not built. The serial thread would decode and copy every item, and keep state for each subscriber |
| The gateway indexes every member, followed or not | Not built. A node without followers would walk every record |
| **A follower waits for a bell between calls, and each page is a call** | Chosen. Each page passes the checks of any call: revocation, a lone site's round trip, a proved loss, a drain. A follower that does not read makes no call |
| A call that waits in the gateway until there is news | Not built. It would hold its member's share of the node, and need a second copy of those checks |
| Show an epoch once a second replica has confirmed it, before its receipts commit | Not built. It would save one commit, but such records may not reach the archive, so a cursor could be ahead of every scan |

## Why it is safe

The tail is a cache that never refuses. It checks each record's CRC as it walks, and each item against the running checksum of its feed, starting from the reader's own cursor. If anything
does not fit, or the cursor lies outside it, the partition is scanned as before. So only scans can find a cursor lost, and the proof of a loss is unchanged.

Checking only the first item, as a scan does, would not do here. An item that the walk had missed would give a cursor that no replica accepts, and that would stop the ledger.

A record does not have its number in the feed. So the first scan for a member also makes the replica say where that feed ends, and the tail counts on from that offset.
