# operations-31: A false witness can bring the recovered ledger a revocation that the obsolete site made afterwards

**Status:** Open. Revoking the lost machines' certificates ends it.

## How it showed
By reading the fix of [operations-25](operations-25-a-recovery-forgets-a-revocation.md), and in a unit test. It takes three things: a lost site that runs on without news of the recovery, a false witness, and the key of an operator
whom that site still accepts. That operator can revoke any certificate or set any rate limit there, and the witness passes it on. It can stop the new ledger, but gives nobody access and changes no balance.

## Cause
A node takes the revocations and rate limits from any statement of an earlier ledger, and cannot tell when that was signed.

## Fix
None. Comparing a revocation's time with the recovery's would drop a true revocation whenever a clock is wrong, and let a stolen key back in. That is worse, and so is undoing the earlier fix.
A node could take such statements only from its first exchange with the witness after the recovery. It would have to store that the exchange is over, and we did not try it.

## Tests
`a_false_witness_brings_no_revocation_that_an_obsolete_site_made_after_the_recovery` is expected to fail. It first checks that the statement is ignored once its signer is revoked.

## Cost
None.
