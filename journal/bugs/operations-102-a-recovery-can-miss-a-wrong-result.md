# operations-102: A recovery misses a wrong result unless every partition has that epoch's receipt

**Status:** Open. It is what remains of [operations-96](operations-96-a-recovery-changed-outcomes-in-silence.md), and needs corrupt memory.

**Found by:** The model that wrote that fix.

## How it shows
One partition logs a wrong receipt, and the cluster stops before another logs its own. A recovery drops the receipt, executes the epoch again, and says that nothing can be lost. Members may have been told the wrong result.

## Cause
A receipt has one checksum for all its messages, so receipts can be compared only when all are there. Some are missing after nearly every power loss under load, so warning then would make nearly every recovery a loss.

## A possible fix
Execute the epochs after the stable one before giving the verdict, and compare them with the receipts that exist. That needs every partition's accounts. A mark that a halted node leaves would not do, because no node need have halted.

## Tests
`a_recovery_warns_of_a_wrong_result_although_a_partition_lacks_that_receipt` is expected to fail.
