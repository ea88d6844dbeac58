# operations-7: A recovery gave the grant to the site with empty disks, and service waited for a full copy

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A held the grant and lost its volumes. The recovery let it serve alone, although site B had all the data.

## Cause
The plan counted a site's surviving machines, and not its copies.

## Fix
If one site has two copies of every partition, and the other has none of some partition, the first serves alone. The first attempt did that only if the empty
site held the grant, so it still became a voter if both sites had served. A holder with one copy keeps the grant, because the other site may be hours behind.

## Tests
`service_does_not_wait_for_a_site_that_has_no_copy_of_a_partition` failed without the rule. In the reproduction, site B now gets the grant.

## Cost
Transfers are saved in one site until the other has its copies.

## Review
A second model read the choice of the holder together with the fallbacks and the emptied copies, and found nothing.
