# operations-890: A verification that reads no object ends the alert for a damaged one

**Status:** Open. No fix was tried.

**Found by:** A model, on a lab.

**How it shows.** Both copies of an object are damaged, and `verify` raises `MeridianVerifyFailed`. `verify --old-records none` then ends that alert, although the damage remains. `meridian_objects_lost` stays 1, and the runbook warns of the option.

**Cause.** The metric follows the latest verdict, whatever that verification has read.

**Test.** `a_verification_that_reads_no_object_does_not_end_the_alert_for_a_damaged_one` is expected to fail.
