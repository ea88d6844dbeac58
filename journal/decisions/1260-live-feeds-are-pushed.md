# 1260 Live feeds are pushed from the records that go to the archive

**Status:** Current. It replaces the polling of [300](300-live-feeds-read-what-is-stable.md).

## The problem

Each follower polled every 10 or 20 ms. A poll planned a scan in each of six partitions on the thread that runs the passes, a thread of the store read the records back from the
archive, and the page was sealed and opened a dozen times on its way home. A late feed keeps holds open.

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

## Results

All are single runs of `meridian bench --confirmed` with 140 followers, on ten cores of a busy machine, without link-time optimisation.

| At 10,000 payments a second | Polled | Pushed |
|---|---|---|
| A hold's answer, p50 and p99, ms | 12.4, 23.7 | 13.4, 25.5 |
| From a hold to the payee's feed | 32.3, 52.9 | 29.4, 50.0 |
| The scanning thread of each node, cores | 0.03 to 0.04 | Under 0.014 |
| CPU for a payment, µs | 769 | 745 |

So pushing gained about 4 ms beyond the answer, and the serial thread's gain was within the noise. We had expected more. What remains is the wait for stability: a confirmation and a second commit.
In a profile at 15,000 a second the walk took 0.2% of the nodes' samples, and no scanning thread appeared.

On 32 quiet cores, with 30 million accounts and other changes, two runs at 40,000 a second had a p50 of 27 and 33 ms to the payee's feed, and a p99 of 239 and 94 ms. The first had stalls of the disk.
**The target, a p99 of 50 ms, has not been shown.**

| The largest bank reads its feed from the start, as Server-Sent Events | Items a second |
|---|---|
| From an idle node | 123,000 |
| The same, with each event written in one piece. `json_data` searched every token for a line break | 240,000 |
| At 15,000 payments a second, before and after that change | 28,000, 39,000 |

That bank gains about 20,000 items a second there (calculated), so it catches up about as fast as it fell behind, and **not clearly faster**. A page that needs scans crosses the serial thread twice, and the next
waits for its cursor. The next step is to scan several pages at once, and keep the rest in the gateway.
