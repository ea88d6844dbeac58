# security-22: A revocation that only the witness had kept two data nodes from connecting

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of [security-21](security-21-a-witness-vouches-without-proof.md) suspected it. On a lab we revoked a member, killed every node, and deleted the witness's `statements` and the `policy` of b1 and b2.
Those three were then started. b1 and b2 each connected to the witness, but not to each other in the 10 s that we waited, and the status asked for another node to confirm them.

## Cause
Since security-21, a witness that could not prove one of its revocations confirmed nobody. The data nodes never take such a revocation from it, so it never got the proof.

## Fix
To a node that has its disk, the witness is a third node again, unless an unproved revocation names the peer's certificate or that of a node that answered the survey. A node with an empty
disk still does not count it, because that node would go on to vouch for others.

The data nodes still do not enforce that revocation, as they did not when three of them ran. Repeat `meridian certs revoke` to give it to them.

## Tests
`a_revocation_that_the_witness_cannot_prove_stops_only_the_nodes_that_it_may_concern` failed without the fix. On the lab, the three nodes now connect.
`revocation::a_witness_that_cannot_prove_a_revocation_does_not_vouch_for_the_key` still passes.

## Cost
None known. No format changed.

## Review
By reading only, a second model found no way for the witness to confirm a certificate that it says is revoked. A statement from before a recovery proves its revocations, so it leaves none unproved.
