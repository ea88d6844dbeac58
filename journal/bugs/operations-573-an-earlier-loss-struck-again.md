# operations-573: After two recoveries, the first loss took effect again in mid service

**Status:** Fixed.

**Found by:** A random run of the simulator: seed 52005704, on `195606a9`.

**How it showed.** Seconds after a second recovery, a member got `openings_paused`, although its quota had been set again.

**Cause.** The second recovery cut the logs before the first one's cut. When the new ledger reached that epoch, it paused the openings and withdrew the approvals. The first recovery's answers bound its own epochs too.

**Fix.** A recovery moves every earlier cut back to its own. Stored cuts are read as before, so old logs replay as they did.

**Test.** `a_second_recovery_that_goes_back_further_takes_the_first_cut_with_it`. The seed passed with this fix alone added to that commit. It was not run on real processes.

**Cost.** None.
