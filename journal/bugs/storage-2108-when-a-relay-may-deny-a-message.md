# storage-2108: A relay denies messages too early after a refill, and never after a restart in an outage

**Status:** Fixed.

**Found by:** A model that tested the first version of the relays' quorums on real processes. No release had it.

**How it showed.** Four empty relays denied what the far relay had, if that was 300 ms away. And once a lone site's relays had both restarted, one return through the API jammed an inbox until the other site was back.

**Cause.** One rule served both cases: half of the peers, copied since the process started.

**Fix.** A disk must once have copied from every peer, and remembers that. After a restart it waits only for the peers that run. A relay that is catching up counts towards a denial only beside a sure one of its own site.

**Tests.** `test_a_message_is_in_both_sites_or_on_two_disks_and_outlives_any_one` has the restart. The refill from a slow far relay was repeated on real processes.

**Cost.** While a peer is dead, a relay with a new disk denies nothing, and the other one of its site answers for it.
