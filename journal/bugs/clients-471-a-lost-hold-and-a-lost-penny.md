# clients-471: After a restore, `batch` paid a row in full whose rest it had called unpaid

**Status:** Fixed.

**Found by:** A model acting as a tester of `72b319b8`.

## How it showed
A row of 1,000 was reported as `partly paid`, with 300. The bank added a row of 700. After a restore, the same file paid 1,700. A declined row of 1 was paid beside its replacement too.

## Cause
Neither was noted in `unpaid-transfers.txt`. Every transfer of 1 was taken for one that only uses its ID up.

## Fix
A row whose ID belongs to a hold is noted, with a line that does not stop the hold itself from being sent again. A transfer of 1 is noted like any other, and passes only if its credit account does not exist.

## Tests
`a_lost_hold_that_was_posted_in_part_and_a_lost_decline_of_1_are_not_paid_by_the_same_file` failed without the fix.

## Cost
One more read for each noted transfer of 1, after a change of ledger.
