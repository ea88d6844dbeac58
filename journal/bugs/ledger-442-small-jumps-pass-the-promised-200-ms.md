# ledger-442: Small jumps of the clocks passed the promised 200 ms

**Status:** Fixed, unless the witness's clock takes the same step or is not heard.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** All clocks jumped by 1.9 s, or the larger site's by 0.9 s. Times were that far ahead, and a true deadline was declined. By reading, a large jump leaked in at 1 ms a second.

**Cause.** A step of up to 2 s was believed at once, and the steady clock followed any wall clock.

**Fix.** A step of over 200 ms is a jump, and does not count. The steady clock does not follow it if it is over 2 s, or if the witness or two peers have not taken it.
If the witness has had the new time all along, a small step counts at once.

**Test.** `small_jumps_of_every_clock_neither_take_the_time_along_nor_add_up`, `clocks_that_have_jumped_far_do_not_drag_the_time_along_however_long_they_stay`,
`a_small_jump_of_both_sites_clocks_is_not_followed_against_the_witness` and `a_small_correction_of_both_sites_clocks_counts_at_once_if_the_witness_agrees`.

**What remains, and why.** A step of under 2 s that every clock takes is followed at 1 ms a second. Clocks that started 0.9 s behind and were set right give the same readings for ever as right ones that were set 0.9 s ahead.
Right clocks must give a right time, so no rule serves both. [We built the other rule](../experiments/stricter-clocks/README.md), and right clocks then gave times that were 900 ms early for ever.
`a_small_jump_that_every_clock_takes_never_moves_the_time` is expected to fail.

**Cost.** After a rightful step forward of all clocks, times are early by that much, less 1 ms each second. If it was 1.1 to 2 s, holds wait for up to 15 minutes, or until two nodes are restarted.
