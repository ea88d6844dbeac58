# liveness-12: The status misled in two cases, and leadership stayed on a node that could log no transfer

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
1. Site A held the grant, and was cut from site B and the witness. `meridian status` showed site B's view, in which all of site A was down, although it answered.
2. A disk that was short of reads dropped lookups, and the status said nothing.
3. A leader that heard no second clock logged no transfer, although another voter could have.

## Cause
Among views that are all `unavailable`, the command chose the one with the most nodes up. A replica's status said nothing of lookups or clocks.

## Fix
The command prefers a view that reaches the site with the grant. A replica reports that its lookups have kept expiring for a second, and that it lacks a second clock.
A leader that has lacked one for a second hands over to a voter that has one, and does not get the leadership back until it has. Dropped scans are still not reported.

## Tests
`the_site_with_the_grant_is_not_called_down_while_it_answers`, `disk_that_is_short_of_reads_is_reported` and `leadership_leaves_a_node_that_hears_no_second_clock`.
Each of the two scripts failed in 8 of 8 runs without its fix. The unit test was not run without its fix.

## Cost
Two flags in each replica's status, within protocol version 12.

## Review
A second model read the three changes, and found nothing. Leadership cannot bounce between two nodes that both lack a second clock.
