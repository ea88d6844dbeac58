# ledger-442: Small jumps of the clocks passed the promised 200 ms

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** All clocks jumped by 1.9 s, or the larger site's by 0.9 s. Times were that far ahead, and a true deadline was declined. By reading, a large jump leaked in at 1 ms a second.

**Cause.** A step of up to 2 s was believed at once, and the steady clock followed any wall clock.

**Fix.** A wall clock counts only up to 200 ms beyond its steady clock. A step of a second forward, or of 1.1 s back, is a jump. The steady clock does not follow a clock that is over 2 s away.

**Test.** `small_jumps_of_every_clock_neither_take_the_time_along_nor_add_up` and `clocks_that_have_jumped_far_do_not_drag_the_time_along_however_long_they_stay`.

**What remains.** A step of under 2 s that nobody takes back is still followed, at 1 ms a second. A steady clock that followed nothing would drift away.

**Cost.** After a rightful step forward of all clocks, times are up to 0.8 s early for some minutes. If it was 1 to 2 s, holds wait for up to 17 minutes, or until two nodes are restarted.
