# storage-2097: An acknowledged ISO 20022 message has one copy, and no backup

**Status:** Fixed, except that no backup or move waits for the far relay.

**Found by:** A model that read the manual, which admitted it.

**How it showed.** A message that reached one relay was lost with that relay's disk. The loss of both sites lost all messages.

**Cause.** One relay's answer was enough, and nothing outside the sites had messages.

**Fix.** A majority of four relays, or two while a site is alone, and a fifth that only copies. See [decision 2091](../decisions/2091-the-relays-are-a-replicated-store.md).

**Tests.** `a_message_is_stored_only_when_both_sites_or_two_disks_of_a_lone_site_have_it`, `test_a_message_is_in_both_sites_or_on_two_disks_and_outlives_any_one` and `test_damage_and_a_second_text_are_mended_and_only_named_operators_read`.

**Cost.** Three more relays. With only two, a dead one stops new payments. The decision has the times.
