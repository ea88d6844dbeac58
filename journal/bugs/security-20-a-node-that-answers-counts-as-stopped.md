# security-20: A revocation succeeded without a node that was named as stopped, although that node answered

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
b3 was cut off from its peers, and the operator could still reach it. `meridian status` showed it as `down`. `certs revoke --node a1 --stopped b3` printed
b3's own answer, that it may have missed a revocation, and exited with 0. b3 would have gone on believing the thief.

## Cause
The command took the operator's word, although it had proof to the contrary.

## Fix
A node that has presented a valid certificate in the latest try is awaited, whatever `--stopped` says. One that presents a revoked certificate can still be named, or
the thief of a machine could hold up every later revocation. A node that is paused or out of reach looks like one that is switched off, so there the operator's word stands.

## Tests
`revocation::a_node_that_answers_is_not_taken_for_stopped`. Without the fix the command exited with 0.

## Cost
The Rust client's `policies` has a new error type, which carries the serial number.

## Review
A second model reviewed it by reading only, and found no fault. If two keys are stolen, the second thief can hold up the first revocation's success only until that key is revoked too.

A third read the change to the Rust client, and found that it reports only a certificate that TLS has verified. It reports none if the node rejects the operator's
certificate, as one with a wrong clock may, so the operator's word stands there too.
