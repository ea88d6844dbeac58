# liveness-267: The grant went to the site whose uplink was failing

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** Site A's uplink lost 15% of its packets, and site A got the grant. The uplink then died, and the ledger waited although site B was healthy.

**Cause.** Loss troubles the link from both ends alike, and the witness preferred site A without regard to how well it heard each.

**Fix.** It times the gaps in each site's heartbeats. A site in which two nodes have three times the other's gaps, beyond their own stalls, comes second for a failover, and does not get the grant for a slow link. A first version took the median gap at each moment. It passed in the simulator, and failed on real processes, where TCP stalls one connection at a time.

**Test.** `grant_goes_to_the_site_that_the_witness_hears_well` failed 2 of 6 runs without the fix.

**Cost.** If the first losses all hit the link between the sites, the witness has nothing to go by.
