# operations-2233: One slow clock hides the standby's lag

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** One node's clock was ten minutes slow, and the standby's link was cut. That node reported a lag of 0, and `MeridianStandbyBehind` did not fire. With a slow clock at the standby, `standby status` says "0 ms behind" and exits with 0.

**Cause.** `api/src/standby.rs` and `standby/step.rs` subtract the ledger's time from a wall clock, and stop at zero. The alert takes the least of the nodes' figures.

**Fix.** A node whose clock is behind the others corrects its time by that offset. A position also counts as at least as old as its first report, by the monotonic clock, so no wall clock can hide a standby that stands still.
`standby status` has only the standby's own clocks. If those are a second or more behind the cut, it says that the lag is unknown, and exits with 1.

**Test.** `a_slow_clock_does_not_make_an_old_position_look_new`.

**What remains.** A standby's clock that is slow by less than the lag understates that lag in `standby status`. The nodes' figure and the alert are right.
