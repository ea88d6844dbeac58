# liveness-65: One eviction counted as many relapses

**Status:** Fixed.

**Found by:** `lossy_link_gets_a_site_evicted`, at seed 0 with `--production-roles`.

## How it showed
A link lost packets for five seconds. The evicted site was still out 100 s after the repair, so transfers had one copy for that long.

## Cause
Over a lossy link the verdict wavers. Each time that the site's probation was lifted and imposed again, its wait grew fourfold, although the site had never been back.

## Fix
The wait grows at most once for each absence.

## Tests
That script, which failed without the fix.
