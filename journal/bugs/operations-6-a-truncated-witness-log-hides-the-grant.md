# operations-6: `recover` said that nothing can be lost after the witness's log was truncated

**Status:** Partly fixed. A grant that is newer than the witness's last note can still be lost unnoticed.

## How it showed
Site B was down while site A served alone. The witness's log lost its last 866 bytes, with the grant. The verdict gave no warning, and transfers were lost.

## Cause
Truncation is noticed by comparing the log with the node's `up-to-date` note, which held only log positions. The witness notes none.

## Fix
The note also holds the grant that was durable. A directory whose log has an earlier one counts as lost.

## Tests
`a_witness_whose_log_has_lost_the_grant_that_it_noted_counts_as_lost` failed without the comparison. The reproduction now warns, with the right time, and names
the witness.

## Cost
The note's format changed, under the data directory's format 14. The note is written about once a second, so a grant that is newer than the last note is not covered.

## Review
A second engineer showed that gap in the simulator: the witness loses its power within a second of the grant, its log is then truncated, and the verdict says that nothing can be
lost. `recovery_warns_although_the_witness_lost_a_grant_that_it_had_not_noted` is expected to fail. A fix must store the grant in a second file before the witness announces it, and has not been tried.
