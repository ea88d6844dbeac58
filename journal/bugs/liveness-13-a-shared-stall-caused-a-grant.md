# liveness-13: A stall of every disk gave one site the grant, and the cluster waited if that site then died

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, every data node's disk stalled for 1.5 s, each a few milliseconds after the last. In 16 of 24 runs the witness issued a grant. In 11 of 24 runs in which a site died during the stall,
the other site waited for it.

## Cause
The disks count as hung a moment apart, and resume so too. In that moment one site seems able to serve alone.

## Fix
A disk is *nearly hung* once a write has taken 750 ms, and for 130 ms after one of a second has ended. The witness issues no first grant for a failure while a running node of one site has a hung disk,
and one of the other site has a nearly hung one. Disks that stall over 250 ms apart, or resume over 130 ms apart, can still cause a grant. One site then really is better than the other.

## Tests
`stall_of_every_disk_causes_no_grant` and `site_dies_during_a_stall_of_every_disk` failed as above without the fix, and each passed 24 of 24 runs with it.

## Cost
A failover from hung disks can wait until a slow write in the other site has ended, and for 130 ms more. A heartbeat has one more flag, within protocol version 12. Speed was not measured.

## Review
By reading only, a second model found that no one disk can withhold a grant for ever, because a slow write soon either ends or counts as hung, and dead nodes are ignored.
The wait also applies to a grant for a cut link, if some disk is hung at the time.
