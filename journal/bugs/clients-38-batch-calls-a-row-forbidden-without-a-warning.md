# clients-38: `meridian batch` called a row forbidden, and did not warn that an earlier run could still settle it

**Status:** Fixed.

**Found by:** A testing model of the clients, by reading.

## How it showed
`meridian transfer --id` has warned of this since [clients-3](clients-3-a-rejected-transfer-settles.md), and `meridian batch` did not, although its rows always have IDs and it is meant to be run again.

## Cause
A command knows only of its own attempts. The warning had been added to one of the two.

## Fix
`batch` gives the same warning, in its text and in each such row's `message`.

## Tests
`a_batch_warns_that_a_forbidden_row_of_an_earlier_run_can_still_settle` failed without the fix.

## Cost
None.

## Review
A testing model who did not write the fix read it, and ran `meridian batch --json` with forbidden rows on processes. Each row kept its outcome, and the testing model found no fault.
