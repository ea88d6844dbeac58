# security-28: `certs revoke --superseded` revoked the certificate that a node still presented

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
b3 was cut off from its peers, and had not been given its new files. The command printed b3's own answer, and exited with 0. b3 could not rejoin when the cut had healed.

## Cause
The command looked only at the certificates of nodes that gave their policy, which a node that is out of touch does not.

## Fix
It looks at every certificate that was presented.

## Tests
`certificates::a_certificate_is_not_superseded_while_a_node_that_is_out_of_touch_presents_it` failed without the fix.

## Cost
None.

## Review
A second model found that a node that rejects the operator's certificate was still overlooked: see [security-31](security-31-a-node-that-rejects-the-operator-counts-as-stopped.md).
