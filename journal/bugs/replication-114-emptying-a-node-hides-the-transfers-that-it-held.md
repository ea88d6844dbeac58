# replication-114: Emptying the node that holds lost transfers left no trace of the loss

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
The status named a node as holding transfers that the ledger had lost. An operator emptied and started it, and did not run `meridian recover --announce-loss`. The status was then clean, and the members were never told.

## Cause
Only that node stored the finding.

## Fix
Every data node stores it, the status asks for the announcement, and any recovery makes it: see [decision 405](../decisions/405-every-node-stores-that-a-history-was-lost.md).

## Tests
`the_status_still_tells_of_a_loss_after_the_node_that_showed_it_was_emptied` was expected to fail, and now also restarts every node. `a_loss_is_announced_although_the_node_that_showed_it_was_emptied` does the same
on real processes, and `a_loss_that_a_data_node_has_stored_is_announced_unasked` covers the plan.
Two scenarios demanded an empty status after the node was emptied, which is this bug. They now demand that one line and no other.

## Cost
A heartbeat has one more byte. The ledger goes on serving until the operator acts.
