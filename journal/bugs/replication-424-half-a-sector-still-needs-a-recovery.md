# replication-424: Half a sector at the witness still needs a recovery in two cases

**Status:** Open. The ledger waits, and nothing is lost. No fix was tried.

**Found by:** A model acting as a tester of [replication-115](replication-115-half-a-sector-at-the-witness-needed-a-recovery.md)'s fix, on real processes.

## How it shows
Both sites serve, everything loses power, and the witness's last sector is half written. The ledger waits for the witness's own disk:

1. after a recovery that kept both sites, until the next failover and failback;
2. in a new ledger that has had no restart or failover.

## Cause
1. The recovery makes a grant that is already released. No log closes it, so `are_grants_closed` is false.
2. Not traced. The witness may report term 0, which counts as an empty disk.

## What a fix needs
For the first, a leader could log a `Close` for any released grant that its log has not closed.

## Test
`power_fails_after_a_recovery_and_the_witness_loses_its_last_writes` is expected to fail. The second case has no test.
