# liveness-249: A machine without a replica took a round for each transfer of an ordered batch

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
With four machines in a site and one partition, an ordered batch of 200 took 1.8 s at the fourth, and 0.03 s at the others. The answers were right.

## Cause
The API chains transfers from several accounts only from rules 3, and took the rules from the node's own replicas. With none, it assumed rules 1.

## Fix
Each replica's progress names its rules, and a machine without a replica goes by those.

## Tests
`a_machine_without_a_replica_decides_an_ordered_batch_in_one_round`.

## Cost
One byte for each replica in a report of progress.
