# operations-31: A false witness can bring the recovered ledger a revocation that the obsolete site made afterwards

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [operations-25](operations-25-a-recovery-forgets-a-revocation.md), and in a unit test. It takes three things: a lost site that runs on without news of the recovery, a false witness, and the key of an operator
whom that site still accepts. That operator can revoke any certificate or set any rate limit there, and the witness passes it on. It can stop the new ledger, but gives nobody access and changes no balance.

## Cause
A node took the revocations and rate limits from any statement of an earlier ledger, and could not tell when that was signed.

## Fix
A running node again ignores every statement of another ledger. The recovery passes them on instead: the witness reports its statements, and the plan carries them
to each data node's conversion. That node checks the signatures, and saves the revocations and rate limits of the ledger that is being replaced before its directory is unsealed.
Once the last survivor is converted, there is no way in.

We rejected two other fixes. Comparing a revocation's time with the recovery's would drop a true revocation whenever a clock is wrong. Taking such statements only in a node's first exchange
with the witness would let a false witness put that exchange off, and every emptied node would have a first exchange again.

## Tests
`a_false_witness_brings_no_revocation_that_an_obsolete_site_made_after_the_recovery` failed with "the obsolete site has revoked", and is unchanged.

`a_revocation_that_only_the_witness_has_outlasts_a_recovery` demanded that a running node take the old statement, which is this bug. It now demands the revocation of the conversion, and also that
a revoked signer and an older ledger are ignored. `a_revocation_that_only_the_witness_has_is_saved_by_each_survivor_before_it_starts` runs an interrupted recovery on real processes, and fails if the conversion saves nothing.

## Cost
A survivor's report and the plan each have one more field, so the command and the survivors must be of one release, as before. A false witness can still bring what the lost site signed before
the plan was made, which cannot be told from a true revocation.

## Review
A second model found that a recovery which was resumed without the witness saved nothing: see [operations-40](operations-40-a-resumed-recovery-forgets-a-revocation.md). By reading, a restore starts from
empty directories and never had these statements, and a witness that has been replaced was shut out before too.

The change to `a_revocation_that_only_the_witness_has_outlasts_a_recovery` is justified, and the test is as strict. It no longer checks that the topology is ignored, but the conversion has no way to return one.
