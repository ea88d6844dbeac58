# ledger-246: An opening was refused, and the same request then opened the account

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
Commits took over 200 ms for a moment. One request got `member_suspended` or `over_quota`, the cause was lifted, and the account existed with its opening balance.

## Cause
The gateway logged the command again after 200 ms, and answered with the first copy's result. That refusal is not stored, so the second copy could succeed. The same held for
`stale_revision`, `approval_required` and a proposal's refusals.

## Fix
One place sees all of a call's commands and its reply. If the call has logged again after a restart, or a partition has yet to execute its share of the openings, any refusal whose cause can
pass becomes `outcome_unknown`. A copy waits for four commits, so a ledger that is merely slow still gives its refusals. See [decision 365](../decisions/365-every-command-passes-one-gate.md).

## Tests
`opening_with_a_copy_in_the_log_is_not_told_of_a_refusal`, `opening_is_told_of_its_refusal_although_every_commit_is_slow` and `a_refusal_that_is_not_stored_is_final_only_without_a_copy_in_the_log`.

## Cost
After a stall or a change of leader, the caller must ask again to learn of a refusal. The fix relies on a connection delivering no message twice, as TCP does.
