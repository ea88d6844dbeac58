# ledger-1: One statement request from each bank stopped all statements, for as long as they retried

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With no fault, 20 requests at a time got 165 pages a second, and 140 got none. A feed that was behind got 503.

## Cause
The same as [liveness-1](liveness-1-old-retries-stop-all-old-lookups.md). Each resend queued another scan, and one thread ran them all in order, so every
result came after its call had been refused.

## Fix
Scans wait in the same kind of queue as lookups: the members take turns, and a scan that has waited for 250 ms is dropped and reported.

That cured the statements, but a feed that was behind still got 503. Its page needs a scan of every partition, often twice, and each scan waited for a turn
of its own. A page's scans at one node now share a turn, and a page whose call has been resent goes out before it is full, with `more` set.
We did not let a page go out without word from every partition, because one of the others might have found its cursor lost.

## Tests
- Those of liveness-1 for the queue, of which `members_share_the_disk_equally_although_a_round_of_turns_outlasts_their_patience` is this case.
- `a_page_of_a_feed_gets_one_scan_of_each_partition_in_one_turn` and `a_page_whose_scans_are_slow_goes_out_before_it_is_full` each failed without its rule.
- `statements_livelock.py 20 140` gave 178 to 221 pages a second and no refusal, and the feed got 200. With `--spread 20 840`, before the change to feeds, it
  gave 562 to 796 pages and about 250 refusals a second.

## Cost
Under overload a page of a feed may be short. Scans that are not live share cached blocks only within one call. Speed was not measured otherwise.

## Review
A second model read the queue and the short pages, and found no gap. In a lab, all 140 banks read their whole feeds at once.
