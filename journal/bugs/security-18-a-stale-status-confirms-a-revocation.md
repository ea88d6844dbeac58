# security-18: `certs revoke` succeeded on the word of nodes that had not noticed a cut yet

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Found by reading, while looking for ways in which a test could fail by chance. Site B holds the grant, and is cut off from site A, the witness and the operator. For a moment
the others still report that the ledger serves. A member's revocation in that moment succeeded, although site B went on serving without it.

## Cause
The command took any status other than `unavailable`, even the witness's, as proof that the serving nodes had the revocation.

## Fix
It needs a linearizable read through a data node that has saved the revocation. The policy travels ahead of that read's barrier, so the leader then has it.

## Tests
`revocation::a_revocation_does_not_succeed_on_the_word_of_nodes_that_have_not_noticed_a_cut_yet` holds that moment with scripted nodes. Without the fix the command exited with 0.

## Cost
One read, when two nodes of a site do not answer.

## Review
A second model read the rule for each set of nodes that may be missing, and found nothing.
