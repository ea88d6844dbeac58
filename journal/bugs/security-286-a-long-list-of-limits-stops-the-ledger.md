# security-286: A long list of rate limits stopped the ledger, and kept its author from being revoked

**Status:** Fixed by a bound. A node still sends its whole policy at every change.

**Found by:** A model that attacked the fix of security-284, on a busy machine. `45a28ac3` has the bug too.

**How it showed.** A `cluster` key sent each node the limits of 10,000 members. Every node was then out of touch, also after a restart, and refused `certs revoke`.

**Cause.** Only the revocations had a bound. The replication thread encodes and merges the whole policy for each peer, and a survey had to fetch it within 1.2 s (liveness-265).

**Fix.** Each operator may set the limits of 1,000 members.

**Test.** `an_operator_cannot_make_the_policy_long_with_rate_limits`.
