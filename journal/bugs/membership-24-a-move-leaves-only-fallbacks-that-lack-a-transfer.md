# membership-24: A move during a catch-up left its site with only fallbacks that lacked a transfer

**Status:** Partly fixed.

## How it showed
By reading, and then in the simulator. Site B lost power when only b2 had its copy of partition 1's last entries. It returned without b2, which was removed.
Partition 1 caught up, so b2's replica moved, while partition 0 was still behind. Site A was then lost, and b2 came back. Every disk of site B was intact, and yet
a recovery would have dropped epochs that both sites had saved.

## Cause
The fix of [membership-2](membership-2-move-deletes-the-only-copy.md) ends a move once a neighbour has committed `Vacated`, and so has all that the departing replica had.
But the neighbour has those entries only in its present copy. While another partition is behind, a recovery must go back to the neighbour's fallback, which it made before it got them.
The recovery ignores the departed replica's log, even if that is still on its disk.

## Fix
In a site that lacks the grant, a move ends only while that site has a caught-up replica of every partition. That covers the site's first catch-up, which can take hours.

## What is still open
A fallback is not renewed within one outage. If a partition falls behind again after the move, and before the grant is released, a recovery still needs the old fallbacks.
There are two ways to close that, and neither has been tried:

- Let no replica move while a site serves alone. Dead machines would then have to be replaced before their site could vote again. Two scripts demand the present behaviour.
- Renew the site's fallbacks once it has caught up in every partition. All its nodes would have to agree on that moment, which needs a change to the protocol.

## Tests
Without the fix, the script `holder_is_lost_while_a_stopped_machine_is_being_removed` lost those epochs in 11 of 12 runs, and the twelfth met a mistake in the script's setup, since mended. With the fix it passed 24 of 24.
`site_falls_behind_again_after_a_replica_has_moved_off_a_stopped_machine` shows the rest, and is expected to fail. We ran neither on real processes.

## Cost
Under a grant, a dead machine's removal waits for the whole site to catch up. If all three of any partition's replicas in that site are dead, it waits until one has been replaced.
The site could not vote again any sooner, but the moves no longer overlap with its catch-up. No format changed.

## Review
Nobody else has tried to break the fix yet.
