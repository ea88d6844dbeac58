# clients-24: A node reported a transfer that it had logged as refused, so a later `forbidden` passed for final

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading, and is a gap in the fix of [clients-14](clients-14-forbidden-beside-another-attempt.md). If a route changed after a transfer had been sent to the log, the
answer could be `no_quorum`, `other_site_serves` or `overloaded`. All three clients take any reason but `outcome_unknown` to mean that the attempt can no longer settle. If the bank
then changed the debit account to a wrong one, it would get the final `Rejected`, while the first attempt could settle. Only the node's answer was reproduced.

A gRPC batch in which every transfer got `retry` had the first one's reason. That could be `rate_limited`, which means that nothing was started, although others were.

## Cause
After a change of route the gateway queues a call again, and then refused it as it refuses a new one.

## Fix
Once a transfer has been logged, the only reason that it gets is `outcome_unknown`. A gRPC batch chooses its reason as an HTTP batch does.

## Tests
`a_transfer_that_was_logged_before_its_route_was_lost_has_an_unknown_outcome` got `no_quorum` without the fix.
`a_batch_has_an_unknown_outcome_if_any_of_its_transfers_has` was not run without it.

## Cost
The transfers that are in flight at a cut no longer learn that the other site serves. A client tries the other site first all the same.

## Review
A second model searched the clients, the checkers, the drills and the documents for anything that expects the old reasons for a logged transfer, and found nothing.
They found [clients-25](clients-25-invalid-beside-another-attempt.md) beside it.
