# operations-58: The status spoke of empty disks, although the replicas were only behind a recovery

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
Between the two recoveries of [operations-52](operations-52-a-second-recovery-states-no-time.md), site B waited for "a node with this cluster's data: empty disks never start a ledger". No disk was empty.
The deployment guide's advice for those words is to start over, and site B's disks were all that was left of the ledger.

## Cause
`has_cluster_data` is false for an empty log, and also for one that ends before the group's last recovery or move. The status had one sentence for both.

## Fix
If a replica in contact has a log, the status names it and asks for "a replica that is up to date". The runbook has a row for that. When the ledger waits has not changed.

## Tests
The script `site_that_is_behind_a_recovery_does_not_call_its_disks_empty` failed in 6 of 6 runs with the words above, and passes 18 of 18. It also starts the missing replica, and demands service.
We did not run the case again on real processes.

## Cost
None.

## Review
A testing model who did not write the fix read it, and ran the case twice on real processes. The status named b1, b2 and b3, and asked for a replica that is up to date. Both of its ways out worked:
starting a1 brought back every transfer, and `meridian recover` gave up the one that site A had settled alone, and warned of it. The script passed 10 of 10 runs.
