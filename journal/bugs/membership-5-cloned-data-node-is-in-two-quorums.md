# membership-5: A cloned data node and its original can be in different quorums

**Status:** Partly fixed. A clone is noticed within 390 ms if the nodes on either side are in contact, and a transfer that it helps to commit before then can be lost.

## How it showed
In the simulator, the clone of a2 committed a transfer with a1 and b1. Those two froze, and the original helped to elect b2 without the transfer.

## Cause
As in membership-1: incarnations have no order, so b2 cannot know that the process which answers it is out of date.

## Fix
The original exits once a peer that had accepted it accepts the clone. A node also counts a peer as down once another data node has been in contact with a different
incarnation of it for three failure timeouts, and says so in its status.

Giving data nodes claims, as the witness has, is left to try. Every answer would have to carry all the nodes' claims. A quorum that overlaps the clone's only in the
witness would remain a problem, because a data node must not be fenced on the witness's word.

## Tests
`cloned_voter_and_its_original_do_not_both_count` failed in 8 of 8 seeds without `Rule::RefuseClones`. `voter_is_cloned_just_before_two_others_freeze` is expected
to fail. Random runs clone only the witness. On real processes, the original of a cloned a1 exited, and no call at another node waited over 40 ms (one run).

## Cost
A clone that runs only for a moment can leave the original down, or ignored by a peer, until it is restarted.

## Review
A second engineer looked for false alarms, and showed two in the simulator: membership-6 and membership-9.
