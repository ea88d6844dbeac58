# operations-487: A failed check during a cut, and a stored loss, raised no alert

**Status:** Fixed.

**Found by:** Two models acting as testers, which attacked the fixes of operations-107 and replication-114.

## How it showed
While site A was cut off, a failed `backup check` showed in no node's metrics until the cut healed. Once the node that showed a lost history had been emptied, only a line in the status told of the loss.

## Cause
The command told only the first node that answered, which could not log the verdict. No metric followed the status's lines about a loss.

## Fix
The command tells every node. `meridian_transfers_lost` follows those lines, and `MeridianTransfersLost` pages.

## Test
`the_metrics_show_a_failed_backup_check_until_one_passes` now cuts the first node off. `a_loss_is_announced_although_the_node_that_showed_it_was_emptied` reads the new metric.

## Cost
A command that reaches only nodes that are cut off still gives no warning, and the alert comes when they return.
