# epochs-1: `recover` reported service, and the ledger then answered nothing for half a minute

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With six machines a site and logs that ended about 64,000 epochs apart, the first transfer was answered 32 s after the command had exited with 0.

## Cause
The entries after the cut were emptied, but kept their epochs, so every partition had to execute all of them. The command looked only for leaders.

## Fix
The first entry after the cut is kept, which closes the epochs before it, and so is any entry that still has a receipt. The rest are passed over. A checkpoint
is always of an epoch that has an entry, so a replica that starts from one passes over the same entries as the others. `recover` also waits until a
linearizable read has been answered.

## Tests
The script `recovery_does_not_execute_the_epochs_after_its_cut` failed with 12 of 12 seeds without the fix, and passed with 150 of 150. The wait for a read runs
in every test of a recovery, and `a_recovery_does_not_report_service_until_a_read_has_been_answered` checks its decision. In the reproduction, the first transfer is now answered at once, and b1's peak memory is 47 MB.

## Cost
A recovered log is read differently, which the data directory's format 14 covers.

## Review
A second model read `is_spent` for two recoveries, with the second cut before and after the first, and for a start from a checkpoint or a fallback, and found nothing. The unit test
of the wait was added; no test has real nodes that lead and cannot read.
