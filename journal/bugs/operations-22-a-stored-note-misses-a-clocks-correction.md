# operations-22: A note from before a restart does not follow a correction of the clock

**Status:** Fixed. Notes have no time since [141](../decisions/141-resend-by-settlement-time.md), so the fix below and its tests are deleted.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In a review of operations-4, all the clocks were 20 seconds ahead while site A settled a transfer alone. Site A was lost, site B restarted, and its clocks were then corrected while its nodes ran.
A recovery 20 seconds later named a time after that transfer.

## Cause
`UpToDateTimer` moved back only the last note that its own process had made. A node that cannot catch up after a restart makes none, so the stored one stayed. The note in a fallback was never moved either.

## Fix
From the start of its process, a node compares its wall clock with its monotonic one. Whenever the wall clock falls back by 200 ms or more, the store moves the `up-to-date` note and each fallback's
note back by as much, rounded up to a second. That replaces the correction of the last note in memory. A step is never dropped, and is stored after any note that rests on an earlier reading.

A step forward that is later undone also moves the notes. A suspended machine looks the same as such a step, and would otherwise hide a correction.

## Tests
- `recovery_states_a_true_time_although_all_clocks_were_ahead_until_after_a_restart` failed with "told to resend only from", and is unchanged.
- `the_notes_of_an_earlier_process_follow_a_clock_that_is_set_back` checks the real store, with a fallback, and that a damaged fallback gets no new checksum.
- `each_step_back_is_reported_once_and_small_ones_add_up` checks the arithmetic.

We also ran the case on real processes, with a preloaded library that put their wall clocks 20 seconds ahead. The earlier program named a time 14 seconds after the lost transfer, and this one a time 7 seconds before it.

## Cost
No format changes. Each step rewrites the fallbacks' logs, and a checkpoint that may need a fallback waits for that. A note that was true moves back too, so the members may resend more than they need to.

A node that dies before it has stored the step is like one that was stopped during the correction, which remains of [operations-4](operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md).
So is a clock that is corrected gradually, because Linux then slows the monotonic clock too.

## Review
A second model traced the rewrite of a fallback's log. The draft is synced before the rename and the directory after it, so a crash leaves the old log or the new. That was not tried with a real crash.
A thread that moved the notes without a rest, while 100 fallbacks were made and deleted, left each one whole, and the last had every step. A real node stored all of 100 quick steps. By reading, a note never overtakes a step,
and the simulated disk moves the same notes as the real one, but all at once and without failing. A rewrite that failed left its draft: see [operations-41](operations-41-a-failed-rewrite-leaves-its-draft.md).

That review found two limits, which a third model has since fixed.

- **A rewrite that failed,** as on a full disk, was not tried again, so the fallback kept too late a time. The node now puts an empty file beside the log, whose name has the step, and a recovery subtracts it.
  We rejected trying again, because each try can fill the disk once more, and a restart would forget the step. `a_fallback_that_cannot_be_rewritten_follows_a_clock_that_is_set_back` failed without the fix, with a time 40 seconds too late.
  The data directory's format is now 16. A disk that takes not even an empty file, or not the node's own note, is still like that of a node that was stopped during the correction.
- **A pause of two seconds between the readings of the two clocks,** made with a preloaded library, passed for a step. That only made the time earlier. The monotonic clock is now read before and after the wall clock,
  and all three readings are repeated if they took over 50 ms. `a_pause_between_the_readings_of_the_two_clocks_is_not_a_step` failed with that limit lifted. We did not use the preloaded library again.

A testing model who did not write those two fixes read them, and ran them on real processes in the middle of a catch-up. With pauses of 1.2 seconds in the reading of the wall clock, the earlier program logged seven steps, and this one none.
With each fallback's draft linked to `/dev/full`, a step of 100 seconds left the empty file, the time to resend from moved back by exactly that, and the recovery succeeded. The earlier program's time moved too in that run,
probably because other partitions rested on the node's own note, so only the store's test shows the subtraction. That note is overwritten in place, and needs no free space.
