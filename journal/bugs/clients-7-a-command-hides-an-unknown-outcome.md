# clients-7: `meridian transfer` reported only an outdated cluster file, although its transfer had settled

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A recovery completed a transfer that the command had in flight. The command said to get the new file, and running it again made a new ID and paid
twice.

## Cause
Commands that change the ledger reported a change of ledger in the same way as reads.

## Fix
`transfer` and the admin operations say that the outcome is unknown, and name the `--id` to repeat. `batch` says to repeat the same file. Their JSON
has the outcome `retry`, and the ID.

## Tests
`a_change_of_ledger_during_a_command_leaves_its_outcome_unknown`, for `transfer`, `cutoff take` and `batch`. Without the fix, the JSON had neither an
outcome nor an ID. The reproduction passes.

## Cost
None.

## Review
A second model read the reports of `transfer`, `batch` and the admin operations for a change of ledger, and found no gap.
