# operations-44: A site to which a recovery gave the grant caught up without fallbacks

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the simulator, with six machines a site. Site B was catching up when site A lost all its replicas of partition 0. The recovery gave site B the grant, and kept
site A's longer logs of partitions 1 and 3. Site B copied partition 1, and the rest of site A was lost before it had copied partition 3. Every disk of site B was intact, and yet the second
recovery refused, because money would not add up. Only a backup was left, which lacks transfers that both sites had saved.

## Cause
The holder of the grant made no [fallbacks](operations-1-catching-up-destroys-the-only-consistent-copy.md), on the assumption that it has every committed entry. That is true of a grant
under which it has committed, but a recovery can give the grant to a site that has yet to copy the kept logs.

## Fix
After a recovery every data node makes fallbacks until each group has committed again, whichever site holds the grant.

## Tests
Without the fix, the script `site_that_a_recovery_made_the_holder_loses_the_machines_that_it_copies_from` ended in that refusal in 12 of 12 runs. With it, it passed 12 of 12.
We ran nothing on real processes.

## Cost
A holder that replaces a checkpoint before it has heard that every group has committed since the last recovery now keeps the old one until the grant is released. That can also happen just
after a later restart. It takes the space of one more checkpoint and log for that partition. No format changed.

## Review
A second model read the fix, ran its script, and found no fault. A fallback that a holder makes needlessly after a restart is used only in the place of a copy that would otherwise be emptied,
and it is deleted when the outage ends.
