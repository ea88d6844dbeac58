# storage-2099: A damaged return passes as its sender's exact text

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** One flipped bit on one relay's disk changed an IBAN in a pacs.004, and the inbox delivered that.

**Cause.** Nothing had a return's digest, and the store had no checksum.

**Fix.** Each message is stored with a digest, which is checked at every read and by a scrub. A damaged one is discarded and copied again. Release 9's messages have no stored digest, and are mended by the comparison with the peers.

**Tests.** `a_flipped_bit_is_never_served_and_makes_the_relay_copy_again` and `test_damage_and_a_second_text_are_mended_and_only_named_operators_read`.

**Cost.** 16 bytes for each message, and one SHA-256 for each write and read.
