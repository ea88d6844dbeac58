# liveness-266: Planned handovers failed on slow disks

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** With fsyncs of 80 ms, 17 of 20 moves of a leader took 2 to 7 terms.

**Cause.** The leader gave up after it had sent `TimeoutNow`, and appended again. The transferee deposed it, and lost with the shorter log.

**Fix.** The time begins again once the transferee has the whole log, and each half allows for two more writes.

**Test.** `handover_on_slow_disks_takes_one_election` failed 6 of 6 runs without the fix.

**Cost.** A handover that fails holds proposals up for longer, by up to about twice.
