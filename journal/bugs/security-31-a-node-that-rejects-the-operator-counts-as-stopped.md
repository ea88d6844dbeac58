# security-31: `--stopped` was accepted for a running node that rejected the operator's certificate

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
A stand-in for b3 presented b3's certificate, and rejected the operator's in the handshake, as a node with a wrong clock would. `certs revoke --node a1 --force --stopped b3` exited with 0.
This is a gap in the fix of [security-20](security-20-a-node-that-answers-counts-as-stopped.md).

## Cause
The client noted the node's certificate only once the node had accepted its own.

## Fix
It notes it as soon as it has verified it. A node whose own certificate cannot be verified proves nothing, and still counts as silent.

## Tests
`revocation::a_node_that_rejects_the_operators_certificate_is_seen_to_run` was not run without the fix. The command above was, and with the fix it exits with 1.

## Cost
None.

## Review
A second model read the fix and found nothing: a node is seen to run only once it has proved its key in the handshake.
