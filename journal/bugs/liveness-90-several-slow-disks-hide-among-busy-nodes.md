# liveness-90: Several slow disks hide among busy nodes

**Status:** Open. It costs time, and no answer is wrong.

**Found by:** A model that read the fix of [replication-81](replication-81-a-slow-disk-hides-among-busy-nodes.md).

## How it shows

All nodes execute for most of the time, in turns of 3 ms, and keep up. Then each write takes 80 ms on one machine of each site, or 120 ms on all of site B.
Eight seconds later the two machines are not both sidelined, and the site still votes. Each script failed 12 of 12 simulated runs.
Without the load, other scripts require those removals within 3.5 and 1.5 s.

## Cause

Busy nodes excuse any delay of under 300 ms. That excuse ends only for a disk that is three times as slow as every other node, so two slow disks cover for each other.
The witness's judgement of a site did not change. The fix took the whole issue off the list of known issues, and these cases with it.

## Fix

None yet. The rule could cover the smallest set of slow disks, as `verdict::suspects` does. But a wrong removal in an overload costs capacity, or the second copy
([liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md)), so that needs measurements at full load on separate disks.

## Tests

`two_slow_disks_among_busy_nodes_are_sidelined` and `slow_site_among_busy_nodes_is_evicted`, which are expected to fail.
