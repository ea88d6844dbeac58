# liveness-90: Several slow disks hide among busy nodes

**Status:** Fixed.

**Found by:** A model that read the fix of [replication-81](replication-81-a-slow-disk-hides-among-busy-nodes.md).

## How it shows

All nodes execute for most of the time, in turns of 3 ms, and keep up. Then each write takes 80 ms on one machine of each site, or 120 ms on all of site B.
Eight seconds later the two machines are not both sidelined, and the site still votes. Each script failed 12 of 12 simulated runs.
Without the load, other scripts require those removals within 3.5 and 1.5 s.

## Cause

Busy nodes excuse any delay of under 300 ms. That excuse ends only for a disk that is three times as slow as every other node, so two slow disks cover for each other.
The witness's judgement of a site did not change. The fix took the whole issue off the list of known issues, and these cases with it.

## Fix

The excuse ends after 3 s for any disks that are three times as slow as every part of the other nodes, if those are at least as many. The witness ends it likewise for a site that has fewer than two other machines.

The first attempt went by which disks count as *slow*. Each removal makes the others measure that afresh, so the second disk's 3 s began again, and the first node came back. It now goes by the mean delays.

## Tests

`two_slow_disks_among_busy_nodes_are_sidelined` and `slow_site_among_busy_nodes_is_evicted` were expected to fail, and pass unchanged.

## Cost

A site whose disks alone cannot carry an overload is now evicted after about four seconds over the threshold. Nothing was measured at full load on separate disks
([liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md)).
