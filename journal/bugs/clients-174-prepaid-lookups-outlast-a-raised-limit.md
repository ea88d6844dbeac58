# clients-174: A stopped batch's lookups blocked reads after the limit was raised, and starved the file's next part

**Status:** Fixed.

**Found by:** A model that tested `8eb05ddc` from outside.

## How it showed
After one stopped batch at 10 reads a second, a node refused the member's reads for 100 s, although the limit was raised to 100,000.
At 50 a second, each run of a file of 1,200 rows said that 200 rows which it never sent may have been paid.

## Cause
The debt of [clients-152](clients-152-a-stopped-batch-never-ends-under-a-limit-on-reads.md) is stored as a time at the old rate. The command counted a failed lookup as an unknown outcome.

## Fix
A change of the limit ends the debt. Rows after the stop that cannot be looked up are reported as not started, like those of later parts.

## Tests
`a_debt_ends_when_the_limit_changes_and_not_when_it_is_repeated` and `rows_after_a_stop_that_cannot_be_looked_up_are_not_called_possibly_paid`.

## Cost
A change of a limit grants one second's burst. A run whose lookups get no answer has exit status 2.

## A stopped file still timed out
A model acting as a tester showed it with 1,010 rows at 50 reads a second. The first part's lookups were 20 s of that member's limit, so the next part got no answer within the command's 10 s.
And without any debt, one of 100 lookups in flight could lose to the others until its own timeout had passed.

A debt now lasts at most 5 s, and all three clients repeat a lookup that timed out while others were answered ([decision 591](../decisions/591-a-rate-limit-lets-every-batch-end.md)).
`the_part_after_a_stopped_batch_is_looked_up_in_time_under_a_low_limit_on_reads` and `the_rest_of_a_stopped_batch_is_looked_up_under_a_low_limit_on_reads` failed without that,
and so did a test in each of Python and Java.
