# security-886: On slow links, one operator can revoke two others

**Status:** Open.

**Found by:** A model acting as a tester, on labs.

**How it showed.** With all links between locations delayed, one operator sent one revocation to a1 and another to b1 at the same moment. Both were made.
That took 300 ms each way with a short policy, and 170 ms with 130 entries. With those, `4702c5b8` did it at 240 ms but not at 200: offering a long policy in chunks has added a round trip.

**Cause.** A node announces a revocation over new connections, which takes four or five round trips. It goes on after 1.5 s, however few have answered.
[Decision 593](../decisions/593-one-operator-revokes-only-a-few.md) accepts that during a cut.

**Fix.** None was tried. A longer wait would cover every delay at which a node stays in touch, and slow down revocations while nodes are silent.
Demanding a majority would leave a stolen key valid where only three nodes serve.

**Test.** `one_operator_cannot_revoke_two_others_over_slow_links` is expected to fail.

**Way out.** The authority's key issues a certificate under a new name, which [revokes the thief's](../../docs/security.md#revoking-many-keys).
