# liveness-1022: An overloaded leader answered every call too late

**Status:** Fixed.

**Found by:** The simulator, with seeds 13 and 3340.

## How it showed
A site served alone, with a witness 25 ms away, entries of one or two commands and a deadline of 250 ms. It logged about 30 entries a second, and for 100 s no call got its answer.

## Cause
A lone site [now commits with the witness](../decisions/1021-a-lone-site-commits-only-with-the-witness.md), which put its capacity below the load. A leader logs the oldest batch first, and kept each for the whole deadline.
So every batch that it logged was about to expire.

## Fix
A leader drops a batch once less than three of its turnarounds are left of the deadline, but keeps it for at least a third of that. It cannot tell how long a call has waited at the gateway, so some work is still wasted.

## Tests
`lone_site_that_is_overloaded_answers_some_calls_in_time` demands 12 new transfers in 3 s. Twelve seeds gave 0 to 17 without the fix, and 19 to 54 with it. The limit was set from those numbers.
