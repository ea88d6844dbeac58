# liveness-84: The first site to meet a shared stall was evicted

**Status:** Fixed.

**How it showed.** `very_slow_disks_cause_no_grant_unless_it_helps` failed at seed 2 with production's roles, after other changes had altered what that seed does.

**Cause.** Site B's disks had waited for 200 ms, and site A's for 110. During a stall a mean delay grows with the square of the time, so B looked three times as slow.

**Fix.** The short wait for an eviction applies only while the other site is under the threshold. By the end of the long one, the means are closer.
Under traffic so sparse that one site meets the stall over 100 ms later, an eviction is still possible, as the manual says.

**Test.** That script, unchanged.
