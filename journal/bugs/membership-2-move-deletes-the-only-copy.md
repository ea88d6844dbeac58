# membership-2: A move went on during a link cut, and deleted its site's only copy of a transfer

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The link failed as a replica began to move from b1. Site A finished the move alone, and b1 heard of that through the witness and deleted its files. After the
loss of site A, a transfer that both sites had saved was gone.

## Cause
Under a grant, `Vacated` commits in one site, and so proves nothing about the copies in the other. The simulator missed it, because it accepted two copies in the
site with the grant even for an entry from before that grant.

## Fix
A move ends only once another replica in the departing one's site has committed `Vacated`. Under a grant, a move that could not begin is also called off.

The second rule alone was tried first, and was not enough. A machine that is being removed looks dead during a cut, so its replicas may still move.

## Tests
The simulator now checks at each deletion that an entry from before any grant is still in both sites. `replica_that_is_moving_away_has_its_sites_only_copy` failed
in 8 of 8 seeds with neither rule, and `machine_that_only_looks_dead_has_its_sites_only_copy` in 36 of 36 with only the second. On real processes the transfer is kept.

## Cost
If all three of a partition's replicas in a site are dead, their machines cannot be removed until one has been replaced.

## Review
A second model read whether the neighbour could report `Vacated` before it has stored the entries, and whether a grant that begins during the last step matters, and found nothing. Nothing new was run.
