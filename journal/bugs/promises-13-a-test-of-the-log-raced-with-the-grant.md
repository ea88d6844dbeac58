# promises-13: A test of the log failed now and then

**Status:** Fixed. The fault was in the test, and the product did not change.

**Found by:** CI, on `80f43bbf` and an overloaded machine.

## How it showed
`the_metrics_and_the_log_tell_of_a_lost_site_and_its_return` waited in vain for the event `resumed` in a1's log. Every other event was there, and the ledger was back to normal.

## Cause
a1 was not yet the leader. It heard of the grant before the leader had reported the loss of site B, so it never saw a partition without a leader, and had no pause to log.

## Fix
The test freezes the witness until a1 has logged that it refuses calls, and for half a second more, so there is always a pause that is worth logging. It demands the same events in the same order, and ignores those that name only the witness.

## Cost
The test takes about a second longer.

## Review
A testing model who did not write the change found it as strict as the old test in what it asserts: the filter can only take matching lines away. The pause is now always a long one, so the test no longer shows that a short one is logged after a loss.

A race was left. If a1 sees the witness go before site B, it refuses calls as soon as the pause begins, and a pause under 50 ms is then not logged. With that order forced on real processes, and the witness resumed at once,
`resumed` was missing in 2 of 5 runs. With the half second, which the testing model added, it was there in 6 of 6.
Another testing model read that change. The half second only lengthens the fault, and no assertion depends on how long anything takes.
