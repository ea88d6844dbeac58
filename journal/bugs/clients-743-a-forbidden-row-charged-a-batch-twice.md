# clients-743: With one forbidden row, an ordered batch never ended under a rate limit

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs of `c7655730` and `195606a9`.

## How it showed
Row 4 of 40 debited another member's account, under a limit of 50 a second. Each resend of the whole batch settled three rows, and got `rate_limited` for those after the fourth.

## Cause
The whole chain was charged, and the node took only its start. The rest was offered again, and charged again to an empty bucket.

## Fix
What the node leaves out is refunded before it is offered again.

A refusal is not stored, so each resend was charged for it again, and a second's worth of forbidden rows still used up the limit every time. If they were free, nothing would bound them.
So they now go the way of replays: in a batch that is longer than the limit ever admits, the node first reads each debit account, refuses the rows whose account is not the member's, and charges them last.
That shares the replays' bound of 1,000 rows a second. An account that is not open stops an ordered batch, so only that row still waits for its turn.

## Test
`the_rows_after_a_forbidden_one_count_against_a_rate_limit_only_once`, which never ended without the fix.
`a_batch_with_a_seconds_worth_of_forbidden_rows_ends_if_it_is_resent_whole` was expected to fail, and passes for both kinds of batch.

## Cost
One read for each debit account of such a batch. The metrics count a row that is refused in this way as part of that read, and not as a transfer.
