# security-21: A witness that knew of a revocation vouched for the revoked key

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of membership-7 found it by reading, and then ran it. The witness had an empty disk with a copy of `policy`, as docs/security.md advises. An empty b3 reached only
the witness and the thief of a1's key, and took the thief's topology. Without that copy, b3 would have waited.

## Cause
The witness counted as informed because it had a policy, but only the statements that it carries are believed, and it had none. So its answer cleared every certificate.
By reading, the same held just after a recovery, whose ledger accepts no earlier statement, and for a witness that had learned the policy in a survey and had no link yet.

## Fix
A witness that cannot prove every revocation that it reports counts as a node with an empty disk.

## Tests
`revocation::a_witness_that_cannot_prove_a_revocation_does_not_vouch_for_the_key`. Without the fix b3 took the thief's topology.

## Cost
Such a witness confirms nobody to a node with an empty disk until its first link, for which it needs two data nodes that have their data. Those are needed to serve anyway.

## Review
By reading only, a second model found no way for the witness to vouch without proof. But the fix could keep two data nodes apart: see [security-22](security-22-an-unproved-revocation-keeps-nodes-apart.md).
