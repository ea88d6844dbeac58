# operations-22: A note from before a restart does not follow a correction of the clock

**Status:** Open. The time to resend from is too late if all the clocks were ahead, and are corrected after a survivor has restarted.

## How it showed
In a review of operations-4, all the clocks were 20 seconds ahead while site A settled a transfer alone. Site A was lost, site B restarted, and its clocks were then corrected while its nodes ran.
A recovery 20 seconds later named a time after that transfer.

## Cause
`UpToDateTimer` moves back only the last note that its own process has made. A node that cannot catch up after a restart makes none, so the stored one stays. By reading, the note in a fallback is never moved either.

## Fix
None was tried, for lack of time. Unlike the rest of operations-4, this can be fixed, because the node sees its clock go back. It would have to read its stored notes at a start, and move them by each such step.

## Tests
`recovery_states_a_true_time_although_all_clocks_were_ahead_until_after_a_restart` is expected to fail. It was not run on real processes.

## Cost
None.
