# security-118: The witness confirmed a revocation that it could not prove after a crash

**Status:** Fixed.

**Found by:** A model that tested 1364c350 from outside.

## How it showed
Site B was down, the witness's disk was slow, and the policy changed often. A revocation was reported as on the witness's disk. Everything was then killed and site A lost, and the recovered ledger accepted the revoked key.

## Cause
A recovery believes only the witness's signed statements. Since they were saved off the event loop, a write of the policy could overtake them: the API saved the policy alone, and a change could arrive between the two writes.

## Fix
Every write of the policy first chooses its contents, and then saves the statements: `PolicyFile::save_first`.

## Test
`the_witness_saves_no_policy_that_it_could_not_prove_after_a_crash`.

## Cost
The witness's confirmation may wait for one more write.
