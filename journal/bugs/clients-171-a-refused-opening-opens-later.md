# clients-171: The Python and Java clients reported a refused opening that an earlier attempt then made

**Status:** Fixed.

**Found by:** A model that tested `8eb05ddc` from outside.

## How it showed
`open_account` raised `over_quota` while its first attempt was delayed. Once the quota was raised, that attempt opened the account.

## Cause
Those clients sent own changes as reads, which do not count unanswered attempts. `proto/finality.txt` had no rows for their replies, so the shared tests could not notice. The Rust client counted openings, but not blocks or unblocks.

## Fix
All three clients count the attempts of every own change. A refusal whose cause can pass is reported as no answer while the same request has an unanswered attempt. The table has the rows.

## Tests
`test_a_refused_own_change_has_no_answer_if_the_refusal_may_change_and_an_attempt_is_unanswered`, its twin in `ClientTest`, and `a_call_that_is_not_yet_allowed_is_unknown_while_an_attempt_is_unanswered`.

## Cost
After a lost answer, that client gives no answer instead of such a refusal, until the same request succeeds or is refused for good. The message names the refusal. A block with a new revision is another request.
