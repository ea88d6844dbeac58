# clients-70: An earlier library read a posted hold as declined

**Status:** Fixed.

**Found by:** reading, and then with the Python client of `d1827beb` on a lab.

## How it showed
Of a hold of 100, 60 had been posted. The earlier client's lookup said `100 declined other`, and said the same of an open hold. A member that takes
a fee meets such an ID in its feed without having used any new call. Over HTTP the outcome was `held`, with the hold's time and amount.

## Cause
A lookup's old fields had step 0's outcome. The earlier Python and Java libraries take every decision that is not `settled` for declined.

## Fix
Those fields have the post's outcome, time and amount, if there is a post. Over gRPC an open hold is a new kind of reply, `open_hold`, for which an earlier
library raises "no answer". A hold that was voided or has expired still reads as declined there, which is true of its money.

## Tests
`a_program_that_knows_no_holds_gets_no_wrong_answer_from_a_lookup`, and `p10_a_hold_is_posted_voided_or_expires_exactly_once_and_both_feeds_tell`.

## Cost
None.
