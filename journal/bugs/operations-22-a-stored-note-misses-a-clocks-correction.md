# operations-22: A note from before a restart does not follow a correction of the clock

**Status:** Fixed.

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
A second engineer traced the rewrite of a fallback's log. The draft is synced before the rename and the directory after it, so a crash leaves the old log or the new. That was not tried with a real crash.
A thread that moved the notes without a rest, while 100 fallbacks were made and deleted, left each one whole, and the last had every step. A real node stored all of 100 quick steps. By reading, a note never overtakes a step,
and the simulated disk moves the same notes as the real one, but all at once and without failing. A rewrite that failed left its draft: see [operations-41](operations-41-a-failed-rewrite-leaves-its-draft.md).

Two limits remain. A pause of two seconds between the readings of the two clocks, made with a preloaded library, passed for a step of two seconds. That only makes the time earlier.
And if a rewrite fails, as on a full disk, the node logs a warning and does not try again, so that fallback is like one whose node was stopped during the correction.
