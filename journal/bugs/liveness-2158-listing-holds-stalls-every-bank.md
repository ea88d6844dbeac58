# liveness-2158: Listing many holds takes healthy nodes out of service

**Status:** Fixed.

**Found by:** Two models that tested release 9 from outside, on real processes.

## How it showed
A bank had 250,000 open holds, and one program paged through them. In 30 s that caused 78 to 102 elections, and another bank's p99 went from 26 to 63 ms.

## Cause
Each page visited all of the member's holds in the partition, on execution's thread, for 20 to 35 ms. The node took that for a slow machine, sidelined itself, and the reader went on to the next.

## Fix
Execution picks the member's rows by the two bytes that it keeps for each, and shares their pages as it does for a checkpoint. With over 2,000 rows, a scanning thread then visits them. A member that already has its share of scans is turned away before any of that.

**Our first version crashed nodes.** It handed the scan over in the middle of an epoch, which an assertion forbids, and its only test called the ledger directly. A second tester stopped a ledger with it in seconds. The query now waits for the epoch's end, like every other scan.

An ordered index would make a page cheap, but every hold and post would pay for it. An order by hash would let a page skip most rows, but it changes the cursor, which both releases must read alike.

## Test
`planning_a_large_members_page_visits_no_row_and_later_changes_do_not_reach_it`, and on real processes `a_large_members_holds_are_listed_whole_while_payments_go_on`.

## Cost
None for a payment. A large member's whole listing still takes time that grows with the square of its holds, and it shares the threads that read statements.
