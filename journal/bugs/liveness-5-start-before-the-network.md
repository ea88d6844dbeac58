# liveness-5: A node that started before its address existed was never started again

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The node exited with status 2, after which systemd does not restart it. After a power loss that could strike all of a site's machines together.

## Cause
Every error had that status, although an address or a DNS server may simply be late.

## Fix
A failure to listen ends the node with status 1, and systemd starts it again every 2 s. It does not wait by itself, so a wrong address is still reported at once.

## Tests
`a_node_that_starts_before_its_address_exists_is_started_again` compares the status with the unit file, and failed on the earlier program. The reproduction sees
status 1. systemd itself was not run.

## Cost
A node with a wrong address now restarts until it is corrected, and reads its data each time.

## Review
A second model read the order in which the two ports open, also for a node that must ask for the topology, and found that every failure to listen has status 1. Nothing new was run.
