# liveness-62: A large site with slow disks is evicted late

**Status:** Open. It costs time, and no answer is wrong.

**Found by:** A model that ran the scripts for gray failures with five machines in each site.

## How it shows

When a site's fsyncs suddenly take hundreds of milliseconds, the pause was 236 to 295 ms in 11 of 12 simulated runs. With three machines it is under 200 ms.

## Cause

Commits count as stopped only if entries have been logged at four ticks meanwhile. Leaders whose partitions are on different machines keep only two epochs unfinished, and then log nothing.
So the site is evicted by the slower rule: commits must pass 100 ms, and stay there for 150.

## What was tried

Asking for two ticks mended four of five failing runs, but would give up the second copy on less evidence in every cluster. The leader should instead tell replication that commands are waiting.

## Tests

The script `large_site_with_slow_disks_is_evicted_as_soon` is expected to fail.
