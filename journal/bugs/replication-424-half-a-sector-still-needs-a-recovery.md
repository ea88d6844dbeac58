# replication-424: Half a sector at the witness still needs a recovery in two cases

**Status:** Fixed.

**Found by:** A model acting as a tester of [replication-115](replication-115-half-a-sector-at-the-witness-needed-a-recovery.md)'s fix, on real processes.

## How it shows
Both sites serve, everything loses power, and the witness's last sector is half written. The ledger waits for the witness's own disk:

1. after a recovery that kept both sites, until the next failover and failback;
2. in a new ledger that has had no restart or failover.

## Cause
1. The recovery makes a grant that is already released. No log closes it, so `are_grants_closed` is false.
2. The tester's half sector was a copy of the segment's first 256 bytes. In a new ledger those hold a whole write, from before the witness had any term. The scan took the last manifest in the file for the newest, so the witness looked empty.
   With only 100 bytes copied, the ledger resumed.

## Fix
1. A leader logs a `Close` for a released grant that its log has neither opened nor closed.
2. The scan takes the manifest and the node's state with the highest number.

## Tests
`power_fails_after_a_recovery_and_the_witness_loses_its_last_writes` was expected to fail, and passes unchanged. `a_stray_copy_of_the_first_write_does_not_hide_the_later_ones` covers the scan. Both cases now resume on real processes.

## Cost
One more entry in each log after such a recovery.
