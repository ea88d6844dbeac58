# operations-18: A backup was slow while a site was silent

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
With site a paused, `backup take` took 21 s for a nearly empty ledger, in each of three runs.

## Cause
The command asked the nodes in the cluster file's order, and waited 3 s for each silent one, for the cut and again for each partition's records.

## Fix
It first asks all nodes for their status at once. Those that serve are asked first, and the others only when those cannot help.

## Tests
`a_backup_does_not_wait_for_a_silent_site_while_the_other_is_reaching_the_cut` and `the_nodes_that_seemed_silent_are_asked_before_a_backup_gives_up` failed without the fix. The same backup
now takes 3.3 s. The command still waits once for every node's revocations. Six machines a site were not measured.

## Cost
One round of status calls, which also goes to the site that `--site` leaves out. A site that goes silent during a backup still costs 3 s for each of its nodes.

## Review
A second model found by reading that the fix could make a backup fail beside a serving cluster: see operations-19. The snapshots and the records are still asked of every node before a backup gives up.
