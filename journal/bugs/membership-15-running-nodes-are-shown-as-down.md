# membership-15: The status waited for nodes to come back that were running

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
a1 had its disk, b3 was down, and the other five ran with empty disks. Since the fix of membership-7, none of them connects. `meridian status` waited for all six
"to come back", and the runbook said to start them. Only the nodes' logs had the reason.

## Cause
The core never hears of a peer that is refused.

## Fix
While the ledger is unavailable, the status and `/readyz` name the nodes that run and that nobody can confirm. The runbook has a row for it. Both of its ways out were run on
processes. After b3 had been started with an empty disk, the status named the empty disks. `recover --lost b3` brought the ledger back.

## Tests
`revocation::the_status_names_nodes_that_run_but_that_nobody_can_confirm`. Without the fix the line never appeared.

## Cost
None.
