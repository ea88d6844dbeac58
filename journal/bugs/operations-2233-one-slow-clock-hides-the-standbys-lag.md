# operations-2233: One slow clock hides the standby's lag

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** One node's clock was ten minutes slow, and the standby's link was cut. That node reported a lag of 0, and `MeridianStandbyBehind` did not fire. With a slow clock at the standby, `standby status` says "0 ms behind" and exits with 0.

**Cause.** `api/src/standby.rs` and `standby/step.rs` subtract the ledger's time from a wall clock, and stop at zero. The alert takes the least of the nodes' figures.

**The fix to try.** Measure with the ledger's time, or with the monotonic time since the cut arrived. Report a cut from the future as unknown.

**Test.** [`one_slow_clock_hides_the_standbys_lag.py`](../../testing/known_issues/one_slow_clock_hides_the_standbys_lag.py) is expected to fail.
