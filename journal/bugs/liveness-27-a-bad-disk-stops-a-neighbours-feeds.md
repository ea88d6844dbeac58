# liveness-27: One machine's bad disk made a healthy machine refuse feeds and statements

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
With six machines in a site, a3's reads hung, failed or were slow, or its archive could not be written. For as long as that lasted, a6 answered `outcome_unknown` to a third or more
of the feed pages and statements, although its own disk was healthy. No answer was wrong, and transfers were not affected.

## Cause
A gateway sent every scan to its nearest replica, and every repeat of that scan too. The nearest replica is chosen by its execution and its log, which say nothing of its reads. A scan that fails or hangs sends no answer.

## Fix
The gateway repeats a call that has had no answer for 200 ms. The repeats of a feed or a statement now go in turn to the next nearest replica and to the nearest. The next nearest is chosen from
the same candidates, and only if it is not behind, not draining and has a working log. Any replica may answer a scan, and a statement waits for its barrier's epoch at either, so no answer changes.

## Tests
`disk_that_cannot_read_stops_no_feed_or_statement` asks each of twelve machines, and demands every page within 500 ms. It fails without the fix. The testing model's four faults on processes now cause no run of refusals.

## Cost
While the fault lasts, each page that needs the bad disk takes 200 ms longer, because the gateway remembers nothing between calls. A scan that is merely slow is repeated on a second disk instead of the same one, and
that disk can be in the other site. The status still does not name a disk on which only scans fail.

At first only two replicas took turns, so two bad disks still stopped a gateway's pages. The repeats now go round all that are fit, of which a call has time for four.
`site_whose_disks_cannot_read_serves_feeds_from_the_other` tests three bad disks.

## Review
A testing model who did not write the fix read how a feed and a statement take late, repeated and lagging responses. A feed takes only a response for its present place, and a statement has its barrier at either replica.
On twelve machines, three disks at a time read slowly while nodes froze, died and were cut off. Readers took each page from a random node, and 1,151 of 9,217 pages took over 200 ms.
No feed skipped or repeated a posting or completed a cut-off early, and none of 988 statements missed an acknowledged transfer.

The plant `read_has_no_barrier` only follows the new argument, and is as strict as before: every linearizable read still passes the line that it replaces. The testing model did not run it.
