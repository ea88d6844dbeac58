# storage-422: With object storage, a destroyed site could not be rebuilt

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
Some history had left the disks, and site B was destroyed. The new b1 lacked 68 MB of history for ever, so `machines replace b2` was refused for ever. The ledger stayed on one site.

## Cause
b1 made a fallback of its empty disk before its first checkpoint. A fallback keeps the watermark down, and with it the gap open, until the site has caught up. That takes a second machine, which waited for the gap.

## Fix
If a partition's first fallback has neither a checkpoint nor an entry, its fallbacks give way once nothing else keeps the gap open. Such a disk has nothing from before the outage.

## Test
`the_fallback_of_an_empty_disk_keeps_no_gap_open`. The tester's reproduction failed before the fix, and rebuilds the site after it.

## Cost
The fallbacks that a new machine made while it had the gap go too. Its next checkpoint makes a new one.
