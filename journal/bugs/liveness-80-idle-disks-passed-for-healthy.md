# liveness-80: Idle disks passed for healthy ones

**Status:** Fixed.

**How it showed.** `stall_of_every_disk_causes_no_grant` and `site_dies_during_a_stall_of_every_disk` each failed 3 of CI's 12 runs. The disks hung a few milliseconds apart, and no entry
reached the second site afterwards. Its disks reported no delay, so the first site was evicted after 140 ms.

**Fix.** A stop that is blamed on a site needs a stream of entries again, as it did before the rule was shortened. One that is blamed on the link does not. Nor does one in a larger site,
whose leaders log only two epochs ahead, so this can still happen there.

**Cost.** Under sparse traffic, stops of 140 to 250 ms that are seconds apart evict nothing. A model's review also noted that a stream proves only that the leader has appended,
and is taken from any of the node's replicas.

**Test.** Those scripts, unchanged.

**Larger sites and sparse traffic** were fixed later, by [decision 370](../decisions/370-the-second-copy-comes-before-a-short-pause.md). While a peer's disk is slow, an idle node writes a probe every 100 ms, and any write in flight counts as its disk's delay.
`stall_of_every_disk_of_large_sites_causes_no_grant` and `stall_of_every_disk_under_sparse_traffic_causes_no_grant` failed 3 and 4 of 6 runs without that.
