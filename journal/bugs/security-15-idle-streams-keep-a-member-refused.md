# security-15: Idle streams could keep an honest member over its memory budget for ever

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [security-3](security-3-one-member-exhausts-memory.md). A stream is charged for its longest message for as long as it lasts. If other
members then fill the pool, the budget shrinks below what a member's idle streams hold. Its other clients get `rate_limited`, on which they do not fail over.

## Cause
A large stream was ended only when its client sent something on it, and an idle client sends nothing.

## Fix
A connection is closed once its member has been over its budget at every check for a minute. It would have got only refusals anyway. The member is
within its budget again as soon as enough have gone, and our clients reconnect.

## Tests
`an_idle_connection_is_closed_if_its_member_stays_over_its_budget`, on a simulated clock. Without the fix the connection was never closed. It was not run
on real processes.

## Cost
Such a member is still refused at that node for about a minute.

## Review
A reviewing model saw the test fail without the rule, and read it. The count begins again at any check at which the member is within its budget, so a member that is over it only briefly loses no connection. It was not run on real processes.
