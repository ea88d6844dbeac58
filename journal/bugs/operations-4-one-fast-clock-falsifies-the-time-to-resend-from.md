# operations-4: One fast clock made the time from which members must resend false

**Status:** Fixed. The verdict names a settlement time, which depends on no clock: see [141](../decisions/141-resend-by-settlement-time.md). The rules below are deleted, and the script that was expected to fail compares settlement times and passes.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With b3's clock 30 minutes ahead, a recovery named a time 30 minutes after a transfer that it lost. A fast clock on the admin host did the same to a backup.

## Cause
The `up-to-date` note and a backup's `begun_at` each came from one wall clock. The simulator gave the note the true time, so it could not see this.

## Fix
The note takes the earlier of the node's own clock and the median of the data nodes' clocks. `begun_at` is at most the settlement time of the backup's cut.
The first attempt corrected the note a second later by the offset at that moment, which is wrong for a clock that has moved meanwhile.

The simulator now runs the same timer on each node's own wall clock. It holds every verdict to the true time.

## Tests
- The script `recovery_states_that_time_although_a_survivors_clock_is_wild`. With the node's own clock alone, 8 of 12 seeds lost an acknowledged transfer.
- `an_admin_host_whose_clock_is_ahead_does_not_date_a_backup_after_a_transfer_that_it_lacks` failed with the admin host's time.

Both reproductions now name a time before the lost transfer.

## Cost
A node that hears no other clock writes no note, so the named time may be earlier.

## Review
A second model showed in the simulator that two clocks ahead, in a site that serves alone, put a note 30 minutes late (12 of 12 seeds). The note now takes the earliest clock in
place of the median, or the second earliest of four or more. The script is `site_that_serves_alone_notes_a_true_time_although_two_of_its_clocks_are_ahead`.
One clock that is behind, among three or fewer, now makes the named time earlier than it need be.

All but one of four or more clocks could still be ahead unnoticed, since those readings are the same as with one clock that is behind. A node now passes over the earliest clock only if it
has seen that one fall behind its own monotonic clock. `nodes_note_a_true_time_although_all_clocks_but_one_are_ahead` failed 6 of 6 runs without that. A clock that is already behind when it is
first heard now makes the named time too early, which only means more resending.

## When every clock that a node hears is ahead
- Each clock report now carries the earliest clock that its sender hears. The peers' protocol changed for that.
- `recover` compares each survivor's clock with the admin host's, and moves that survivor's notes back by its lead. A note that is later than its own machine's clock counts as undated.
  An admin host whose clock is behind now makes the named time too early.
- A running node whose own clock is set back moves its last note back too, within a second.

In that order, the scripts are `node_notes_a_true_time_although_it_hears_only_one_other_clock`, `recovery_states_a_true_time_although_all_clocks_are_ahead` and
`recovery_states_a_true_time_although_all_clocks_were_ahead_until_after_the_loss`. Each failed without its part. The second replaces a script that demanded a true note from the nodes alone.

**No fix is possible for the rest.** Take two histories. In one, the clocks are 20 seconds ahead when the nodes start, and are corrected once the survivors have stopped. In the other they are right, and the nodes
start 20 seconds later. If the recovery comes at least that long after the loss, every disk and every clock is the same in both. The same holds if the admin host's clock is ahead with all the others.
`recovery_states_a_true_time_although_all_clocks_were_ahead_until_the_survivors_stopped` is expected to fail. A lead that is shorter than one step of the command takes also goes unnoticed.

## Second review
A later review found by reading that the witness has no say in these times, and that each new rule only makes them earlier. It showed in the simulator that a note from before a restart is not moved back:
see [operations-22](operations-22-a-stored-note-misses-a-clocks-correction.md). The argument above does not cover that case, which has since been fixed.

A later reviewing model notes that the expected failure `nodes_note_a_true_time_although_all_clocks_are_ahead` was deleted, and not moved. It demanded true notes, which no node can make then. Its replacements demand a true verdict,
which is what is promised, and the case that remains is still expected to fail. `node_notes_a_true_time_although_it_hears_only_one_other_clock` moved unchanged.
