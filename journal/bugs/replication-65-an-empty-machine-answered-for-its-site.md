# replication-65: One empty machine answered for its whole site, and old disks served

**Status:** Fixed.

**Found by:** A model's review, in the simulator, from a doubt of the rule's author.

## How it showed
Site A started on disks from when it had served alone, beside a restarted witness, and [waited for site B](../decisions/146-silence-is-no-answer.md). b3 started on an empty disk.
Site A then served without transfers that b1 and b2 still had. The runbook only warned of it.

## Cause
Any status from the silent site counted as its answer.

## Fix
An empty replica counts only once all the site's replicas of that partition have reported. Never counting it would force a second recovery on a site that restarts before the lost one has been installed again.
If all of site B is empty and site A is old, no disk has the transfers, which is fault A.

## Tests
`site_gets_back_its_old_disks_and_meets_only_an_empty_machine_of_the_other` lost a commit in 8 of 8 runs without the fix, and in none with it.
`only_site_and_the_witness_restart_and_the_other_returns_empty` demands that the wait ends. The process test `a_site_and_the_witness_are_lost_together...` demands both the wait and its end.
