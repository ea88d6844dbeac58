# liveness-485: A link that flaps briefly costs two pauses, and not one

**Status:** Open.

**Found by:** A model, by comparing the promises with those of `d1827beb`.

## How it showed
A flapping link was promised to cost one pause. After [liveness-32](liveness-32-each-short-flap-costs-a-pause.md), the manual said "or two", as its script always had.

## Cause
A site is evicted at the second silence of 75 ms. Shorter silences evict nothing, so each of those costs its own pause.

## Fix
None can keep both promises. Until the second flap begins, the first is the same as a single stall. To spare the second pause, the cluster would have to evict a site after every such stall,
which `one_stall_of_a_site_or_the_link_evicts_nothing` forbids, because it leaves transfers in one site. The promise is restored, and the miss is a known issue.

## Test
`link_that_flaps_briefly_costs_one_pause`, which is expected to fail.

## Cost
No answer is wrong.
