# security-241: Payments and positions counted as small calls, and a batch had no limit

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
As leads, each seen once: 11,000 four-leg payments went into one entry, and a flood of positions made another member wait 0.85 s with 64 partitions.

## Cause
A leader logs a gateway's batch whole, and the gateway put all of one poll's commands into it. Cheap replays had raised the concurrency limit, against which any payment or position counted as one.

## Fix
A batch that has an entry's worth of work takes no further call's commands. A payment counts for each leg, and a position for every two partitions. `Task::cost` has no wildcard.

## Tests
`a_burst_of_payments_goes_to_the_leader_in_batches_that_each_fit_an_entry` and `a_position_counts_for_more_the_more_partitions_there_are`. Neither lead was run again on processes.

## Cost
Fewer positions run at a time: with 256 partitions, three for each member and node.
