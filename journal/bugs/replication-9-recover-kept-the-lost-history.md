# replication-9: A recovery kept a lost history in place of the one that had gone on

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The ledger had resumed from old disks and committed again, while a3 was away with the lost commits. a3's checkpoint was beyond the end of the other logs. With every machine as a
survivor, the plan kept a3's log, and so gave up everything that had settled since. It did warn that entries were missing.

## Cause
A checkpoint was taken to hold every committed entry with a lower index, whatever that entry's term.

## Fix
The first fix compared the checkpoint's term, which told nothing if that was at least the term of the others' last commit. The recovery now compares the fingerprints that
[promises-2](promises-2-a-node-with-lost-commits-waited-silently.md) added. It refuses survivors of different histories, and points to the runbook, where the operator chooses one.

## Tests
`a_checkpoint_of_lost_commits_does_not_replace_what_the_others_have_committed_since` gives a3 an earlier term, the same one and a later one, and then keeps each history in turn.
It fails with the first fix. The refusal was not run on real processes.

## Cost
See promises-2.

## Review
A second model found, by reading, that the fix had dropped the comparison of terms for an entry from before a checkpoint's 8,000 terms. It is back, and
`a_log_that_has_forgotten_its_first_terms_covers_no_later_term_in_their_place` fails without it.
