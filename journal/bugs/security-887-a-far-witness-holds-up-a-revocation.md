# security-887: With a site down and a far witness, revoking a node needs `--force`

**Status:** Open. `4702c5b8` succeeds at these delays.

**Found by:** A model acting as a tester, on labs.

**How it showed.** Site b was down, the witness was 150 ms away each way, and the policy had 130 entries. `certs revoke --node b2 --stopped b1,b2,b3` exited with 2: "too few nodes have confirmed".
It succeeded at 130 ms, or with a short policy.

**Cause.** That of [security-886](security-886-slow-links-double-the-allowance.md). From 128 entries, an announcement takes one more round trip, and still has only 1.5 s.

**Fix.** None was tried. A command gives a node 3 s. Under the two-person rule, a silent node uses up one whole wait, and a second announcement follows. So a longer wait could make that case time out.

**Test.** `a_dead_node_can_be_revoked_through_a_far_witness_with_a_long_policy` is expected to fail. It also checks the way out, which is `--force`.
