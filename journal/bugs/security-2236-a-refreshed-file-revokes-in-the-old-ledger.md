# security-2236: A refreshed standby's file revoked in the dead ledger

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
After a promotion, a second admin host ran `machines refresh`. Its `certs revoke` then called the lost region, and the stolen key paid on.

## Cause
The refresh changed the file's ID, and left it a standby's. Three functions each changed a file's ledger, and each knew only some of its fields.

## Fix
`Cluster::succeed` does it for all three ([decision 2180](../decisions/2180-one-function-changes-a-files-ledger.md)).

## Tests
`a_refreshed_standbys_file_is_that_of_the_promoted_ledger`, on real processes.

## Cost
None.
