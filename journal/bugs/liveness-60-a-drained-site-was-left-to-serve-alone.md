# liveness-60: A drained site was left to serve alone

**Status:** Fixed.

**Found by:** A model that compared the judgement of health with the rules that it replaced.

## How it showed

Site B was drained, and site A's disks became slow. The witness evicted site A, so new transfers were saved only on machines that an operator was about to work on. Stopping them would have stopped the ledger.
An operator's own eviction is refused in that state, and the earlier rule for very slow disks held back too.

## Fix

The site that stays needs two nodes that are not drained. Until it has them, the ledger is slow in both sites, and the status names the disks.

## Tests

The script `drained_site_is_not_left_to_serve_alone`.
