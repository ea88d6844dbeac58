# liveness-62: A large site with slow disks is evicted late

**Status:** Fixed.

**Found by:** A model that ran the scripts for gray failures with five machines in each site.

## How it shows

When a site's fsyncs suddenly take hundreds of milliseconds, the pause was 236 to 295 ms in 11 of 12 simulated runs. With three machines it is under 200 ms.

## Cause

Commits counted as stopped only if entries had been logged at four ticks meanwhile. Leaders whose partitions are on different machines keep only two epochs unfinished, and then log nothing.
So the site was evicted by the slower rule: commits must pass 100 ms, and stay there for 150.

## Fix

One waiting entry suffices, if two of the site's nodes are themselves late: see [decision 244](../decisions/244-when-a-site-is-evicted.md).

## Tests

The script `large_site_with_slow_disks_is_evicted_as_soon`.
