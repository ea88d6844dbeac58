# replication-114: Emptying the node that holds lost transfers leaves no trace of the loss

**Status:** Open. No fix was tried.

**Found by:** A model that read 45a28ac3.

## How it shows
The status names a node as holding transfers that the ledger has lost. An operator empties and starts it, and does not run `meridian recover --announce-loss`. The status is then clean, and the members are never told.

## Cause
Only that node stores the finding.

## What a fix needs
The other nodes must store it until a recovery, which changes a stored format. A node that is merely too old to compare is named too, so an operator also needs an audited way to dismiss it.

## Test
`the_status_still_tells_of_a_loss_after_the_node_that_showed_it_was_emptied` is expected to fail.
