# security-886: On slow links, one operator can revoke two others

**Status:** Partly fixed. It now takes a cut.

**Found by:** A model acting as a tester, on labs.

**How it showed.** With all links between locations delayed, one operator sent one revocation to a1 and another to b1 at the same moment. Both were made.
That took 300 ms each way with a short policy, and 170 ms with 130 entries. With those, `4702c5b8` did it at 240 ms but not at 200: see [security-887](security-887-a-far-witness-holds-up-a-revocation.md).

**Cause.** A node announced a revocation only over new connections, which takes four or five round trips. It goes on after 1.5 s, however few have answered.

**Fix.** The announcement also goes out on every open link, within 250 ms, and so arrives after half a round trip. Of two nodes, one then hears of the other's before it goes on, if their round trip is under a second.
Nodes lose touch at 750 ms. The news already had room for announcements, so the protocol is the same. A longer wait would have exceeded the 3 s that a command gives a node.

**What remains.** During a cut, each side that takes revocations grants an allowance, as [decision 593](../decisions/593-one-operator-revokes-only-a-few.md) accepts. A link that stalls for a second is such a cut.
So is one cut link, if the others are slow: a node does not pass on an announcement that it has only heard. A testing model cut a2 from b2, with 300 ms each way elsewhere, and both made their revocation in 4 of 6 rounds.
Neither side can know what the other has done. So one of them would have to refuse, and leave a stolen key valid: either the three nodes that serve, or the majority.

**Tests.** `one_operator_cannot_revoke_two_others_over_slow_links`, on real processes. It needs ten sound rounds, and repeats one only if a1 or b1 has logged a freeze or the loss of the other.
`one_operator_cannot_revoke_another_on_each_side_of_a_cut` is expected to fail.

**Cost.** An announcement sends the news on each link once more, at most four times a second.

**Way out.** The authority's key issues a certificate under a new name, which [revokes the thief's](../../docs/security.md#revoking-many-keys).

`meridian init` does not demand three operators: see [security-464](security-464-one-operator-revokes-the-others.md). Three would not be enough here, since the thief can revoke one on each side.
