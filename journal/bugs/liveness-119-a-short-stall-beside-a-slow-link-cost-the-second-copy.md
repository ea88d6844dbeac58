# liveness-119: Beside a slightly slow link, one short stall of a site's disks cost the second copy

**Status:** Fixed.

**Found by:** A model that tested 7cc306b0 from outside.

## How it showed
The link had become 25 ms slower each way, which evicts nothing. Site B's disks then stalled once for 0.4 s, and it was evicted after 0.2 s.

## Cause
Whenever the link was late at all, `is_eviction_due` went by how long the link had been late, and took stopped commits for a failing link.

## Fix
If two disks of one site are slower than the link, and the link does not flap, the wait for slow disks applies.

## Test
`one_stall_beside_a_slightly_slow_link_evicts_nothing`.

## Cost
A slow link beside still slower disks is evicted up to 750 ms later.
