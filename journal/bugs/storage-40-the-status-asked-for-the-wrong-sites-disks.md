# storage-40: The status asked for the disks of the wrong site

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the script for [storage-39](storage-39-a-lost-disk-counted-again-once-its-log-grew.md). a1 and a2 started on empty disks, and the ledger rightly waited for a lost log.
The status said "Give b1, b2, b3 their newest disks back", which would not have helped, and offered `meridian recover` as the only other way.

## Cause
If a site holds the grant, the status named only that site's nodes. But site B had been given the grant only after a1 and a2 had stopped.

## Fix
The status also names every data replica whose disk is seen to be lost.

It then says which of the named nodes it has seen to be old or empty, which it only suspects, and which are down. The same script checks that, with the seeds that lead to this wait.

## Tests
`truncated_voter_has_half_caught_up_when_the_other_two_lose_their_disks` demands that the status names a1 and a2. Without the fix, seed 1 gave the words above.

## Cost
None.

## Review
A second model read the fix, and ran nothing for it. It changes only words, so it cannot make the ledger go on wrongly. It adds the right names, but the holder's nodes are still named although their disks may be sound,
and the runbook said that all the named nodes had bad disks. It also leaves out a node of the other site that is down, or whose disk is old without being seen to be. The runbook now says both, and has the operator check
every data node before giving entries up.
