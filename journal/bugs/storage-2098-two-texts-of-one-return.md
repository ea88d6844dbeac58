# storage-2098: The relays keep two texts of one return

**Status:** Fixed.

**Found by:** A model that reviewed the design, and then tried it.

**How it showed.** A return settled while one relay was down. The hub made it anew while the other was down, and got `ACSC`. The payer's two gateways then gave different texts for good.

**Cause.** A return's key is no digest, one relay was enough, and copying compared only keys.

**Fix.** A write needs a quorum, and first looks for an earlier text. A read needs half of the relays to agree. Relays compare digests, and one that differs from a majority takes its text.

**Tests.** The two tests of quorums in `gateway/relays/tests.rs`, and `test_damage_and_a_second_text_are_mended_and_only_named_operators_read`.

**Cost.** A return takes a round of reads before its write, and two reads when it is delivered.
