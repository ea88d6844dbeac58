# membership-24: A move during a catch-up left its site with only fallbacks that lacked a transfer

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the simulator. Site B lost power when only b2 had its copy of partition 1's last entries. It returned without b2, which was removed.
Partition 1 caught up, so b2's replica moved, while partition 0 was still behind. Site A was then lost, and b2 came back. Every disk of site B was intact, and yet
a recovery would have dropped epochs that both sites had saved.

## Cause
The fix of [membership-2](membership-2-move-deletes-the-only-copy.md) ends a move once a neighbour has committed `Vacated`, and so has all that the departing replica had.
But the neighbour has those entries only in its present copy. While another partition is behind, a recovery must go back to the neighbour's fallback, which it made before it got them.
The recovery ignores the departed replica's log, even if that is still on its disk.

## Fix
No replica moves while a site may lack a commit, which is exactly while fallbacks are kept: under a grant, and after a recovery until every partition has committed again.
Both now use one test. A move that is under way is called off. `meridian status` and `machines remove` say that the removal waits for the site, and name the machines
to start or replace. The runbook has the steps.

The first attempt let a move end once the site had a caught-up replica of every partition. That was not enough, because a fallback is not renewed within one outage, and a
partition can fall behind again before the grant is released. That guard is deleted.

## Tests
`holder_is_lost_while_a_stopped_machine_is_being_removed` lost those epochs in 11 of 12 runs before the first attempt. With that attempt alone, each of these failed in 6 of 6 runs:

- `site_falls_behind_again_while_a_stopped_machine_is_being_removed` loses the epochs. It was the known issue's script, which waited for the move. It now waits for the move or for the site's votes, whichever comes first.
- `no_replica_moves_after_a_recovery_until_every_partition_has_committed` shows a move while both sites keep fallbacks. It does not go on to show a loss.
- `dead_machine_is_removed_only_once_its_site_votes_again` and `move_in_the_site_that_serves_alone_holds_up_no_replacement` replace two scripts that demanded a move under a grant.
  They demand the wait and its reason, then the removal after a replacement, and then service from that site alone.

Three more scripts check the way out, with a move under way as the site fails, and with any number of dead machines among three or six. The runbook's steps were run on real
processes, by hand and in `a_removal_waits_for_its_site_and_outlasts_the_replacement_of_its_machine`. The loss itself was shown only in the simulator.

## Cost
A site with two dead replicas of a partition can no longer be brought back by adding machines and removing the dead ones. They must be replaced. That gives up a part of
promise O7. No format changed.

## Review
A second model ran the first attempt's open case, wrote the present fix, and looked for other ways to give up a copy in a site that is behind.

- A drain and an eviction delete nothing, fallbacks go only once both sites have every commit, and the holder's own replicas never moved under a grant. This was found by reading.
- `replace` does give up a disk, as emptying it would, and the promise assumes that the surviving site's disks are intact. Refusing it would leave no way out. The runbook says to start a
  machine whose disk is intact. In `holder_is_lost_after_a_stopped_machine_has_been_replaced`, the recovery admits a possible loss.
- The way out had a bug of its own: [membership-27](membership-27-a-removal-locks-out-a-replacement.md).

A third model read the present fix, and found nothing. A neighbour's report of `Vacated` carries any grant under which that entry committed.
The two scripts that were replaced demanded the very move that is now forbidden. Their successors still demand the removal and the site's return, and add service from that site alone.
The script of the known issue keeps its checks, and still requires that the recovery needs a fallback.
