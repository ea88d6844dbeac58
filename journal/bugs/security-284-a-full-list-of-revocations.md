# security-284: A full list of revocations kept every stolen key valid

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

**How it showed.** A `cluster` key revoked 50,000 made-up numbers. Nothing could be revoked afterwards, not even that key.

**Cause.** The limit was one for all operators, and entries never leave.

**Fix.** Each operator has a limit of 2,000. One that has reached it can still revoke a certificate that the node has seen in use, which covers a thief who has used up the room of the only name.

We first gave each operator the whole 50,000. The thief could then be revoked, but on a busy machine so long a list put every node out of touch, and the next revocation failed.
We then tried 5,000. A model that attacked the fix sent that many to all six nodes at once, and stopped the ledger in one run of five.

**Test.** `an_operator_that_fills_its_list_of_revocations_can_still_be_revoked`.

**Cost.** An operator that has made 2,000 entries, which is about 1,000 rotations, needs another name to revoke a certificate that no node has seen.
