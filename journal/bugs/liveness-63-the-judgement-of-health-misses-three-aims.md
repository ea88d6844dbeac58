# liveness-63: The judgement of health misses three aims

**Status:** Open. No answer is wrong.

**Found by:** The judgement's own scripts, whose limits or faults were then eased, and runs near the highest rate.

| Miss | Cause | Test that is expected to fail |
|---|---|---|
| A very lossy link costs a pause of up to 480 ms in the simulator. The drill `lossy-link` measured 215 ms. The aim is 200 | The peers keep timing out and returning, so neither the failure detector nor the rule for stopped commits applies throughout | `very_lossy_link_costs_no_longer_a_pause_than_a_cut` |
| Two very slow voters get their site evicted, although its third node could vote | The change of voters needs their commits. Their death would cost the same | `two_very_slow_voters_of_a_site_do_not_cost_the_second_copy` |
| Near the highest rate, busy nodes are sidelined | See [liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md) | None |

A new leader used to time its commits afresh, which delayed the eviction. It now inherits its entries' waits. Of 36 runs of `lossy_link_gets_a_site_evicted`, those over that script's own 450 ms
fell from five to two, and the worst from 542 to 482 ms. Those two, seeds 9 and 11, are beyond CI's six seeds, and still fail.
