# replication-2006: A lone site outran its witness

**Status:** Fixed, by [decision 2010](../decisions/2010-a-lone-site-stops-before-its-witness-is-full.md).

**Found by:** It was a documented limit. A model showed the loss on real processes at `ee03c792`.

**How it showed.** Once the witness was full, a lone site went on acknowledging transfers, and its destruction lost them.

**Cause.** The leader then sent the witness bare positions, whose acknowledgements counted towards a commit.

**Fix.** It sends a bare position only of an entry that the other site has, unless `witness_space_mib` is 0. Gateways refuse new work earlier, at 90%.

**Test.** `lone_site_fills_its_witness_and_is_destroyed`, `a_lone_site_that_fills_its_witness_refuses_new_transfers_and_loses_none_when_it_is_destroyed`, and `meridian drill recover --disaster full-witness`.

**Cost.** With the default, an outage of 14 to 37 minutes at full load stops clearing until someone acts.
