# replication-112: A restored or refilled site voted with one copy of the old history

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
After `restore --fill a1`, site A served while a2 and a3 still lacked the history. a1's disk was then lost, and with it the history. A site that returned empty also voted with one whole copy.

## Cause
A replica put off copying the history whenever its source was a whole neighbour, however few whole copies there were.

## Fix
It does so only if both its neighbours run, and have the whole history up to the checkpoint. So a site has at most one partial copy, and any two of its replicas include a whole one.
A replaced or added machine still votes early.

## Tests
`site_of_wiped_nodes_votes_only_with_two_whole_copies` fails without `Rule::WholeNeighbours`. `second_wiped_node_of_a_site_copies_the_history_before_it_votes` covers two losses in turn.
In the first reproduction the history survives the loss of a1's disk.

## Cost
An emptied site votes only once a second replica has copied the whole history from the first, within the site. A restore with `--fill` waits for the same. Neither was timed.
If both whole copies of a site are lost, and all those of the other, the cure is still a restore.
