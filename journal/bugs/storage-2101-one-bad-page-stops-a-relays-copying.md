# storage-2101: One bad page keeps all messages from a new relay

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** One page of a relay's database was zeroed. It logged nothing and reported itself level, and a new relay got 0 of 600 messages from it.

**Cause.** Nothing scrubbed, and the listing failed at that page for ever.

**Fix.** A listing goes round what it cannot read. The scrub finds the damage, and the relay salvages the rest into a new file and copies what is missing.

**Tests.** `a_bad_page_costs_only_its_own_messages` and `test_damage_and_a_second_text_are_mended_and_only_named_operators_read`.

**Cost.** Mending needs free space as large as the file. Without it, the relay reports `damaged` and waits for an operator.
