# ledger-5: A statement through a cut-off showed money in an account that was opened later

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

A member had 1,000 in cut-off 1. An operator then opened another account for it, with 500. Its statements through cut-off 1 added up to 1,500.

## Cause

`StatementScan::run` ended at the account's opening record with that record's balance, whatever the period. An opening does not record its cut-off.
The simulator's reference and the audit both computed their expected statement in the same way, so neither could see the bug.

## Fix

A partition keeps, for each cut-off in whose period it opened accounts, where the first of those openings is in its archive (`FirstOpenings`). A statement
through an earlier cut-off has no postings and a balance of zero.

We considered answering `unknown_account`. That would have turned the right answer for an account that was opened empty into an error.

## Tests

- `a_statement_through_a_cutoff_shows_no_money_in_an_account_that_was_opened_later`, on a ledger and on its restored copy. It fails without the fix.
- The simulator's reference and the audit now demand zero. The audit accepts either balance only if the opening was in flight during the cut-off.
- On processes, the first reproduction now gives 1,000 both ways.

## Cost

The checkpoint's version, which backups share, is 14. A partition keeps 16 bytes for each cut-off that has an opening. Speed was not measured.

## Review
A second model read the fix for openings in several periods, and found no gap. An account's statement for the period of its opening begins with its opening
balance, although the one before it ends with zero.
