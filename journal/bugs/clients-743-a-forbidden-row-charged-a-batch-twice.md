# clients-743: With one forbidden row, an ordered batch never ended under a rate limit

**Status:** Partly fixed. A batch with a second's worth of forbidden rows still ends only if they are left out.

**Found by:** A model acting as a tester, on labs of `c7655730` and `195606a9`.

## How it showed
Row 4 of 40 debited another member's account, under a limit of 50 a second. Each resend of the whole batch settled three rows, and got `rate_limited` for those after the fourth.

## Cause
The whole chain was charged, and the node took only its start. The rest was offered again, and charged again to an empty bucket.

## Fix
What the node leaves out is refunded before it is offered again.

A refusal is not stored, so each resend is charged for it again. If it were free, no limit would bound a member's forbidden requests.

## Test
`the_rows_after_a_forbidden_one_count_against_a_rate_limit_only_once`, which never ended without the fix.
`a_batch_with_a_seconds_worth_of_forbidden_rows_ends_if_it_is_resent_whole` is expected to fail.

## Cost
None. Every transfer that is decided or refused is still charged.
