# clients-21: When the other site froze, payments waited 125 ms for each of its nodes in turn

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
A Python client paid one transfer after another at site a, and site b was frozen. In three runs, three or four payments in a row took 139 to 174 ms each. A lost site should cost 200 ms in all.

## Cause
The fix of [clients-1](clients-1-paying-into-an-obsolete-site.md) probes one node of the other site before each payment. Only that node was then found to be down, so the next payment waited for the next node.
If the wait ended just before the link's own timer, it waited for the same node again.

## Fix
In all three clients, a wait that ends without an answer probes every node of that site, and payments then do not wait for 250 ms. By then each link knows whether its node is down.

## Tests
`payments_wait_only_once_for_a_site_that_has_gone_silent` in Rust and Python, and `oneWaitProbesEveryNodeOfASiteThatHasGoneSilent` in Java, each failed without the fix.
On the lab, one payment took 142 ms in two runs, and two payments took 160 and 141 ms in the third. We did not trace that second wait. The machine was overloaded.

## Cost
If one node of a new ledger is silent, payments can reach the obsolete site for one more round trip, until another node answers its probe.

## Review
A second model read the three clients' changes, and found nothing beyond the stated cost.
