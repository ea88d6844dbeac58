# operations-102: A recovery misses a wrong result unless every partition has that epoch's receipt

**Status:** Fixed. It was what remained of [operations-96](operations-96-a-recovery-changed-outcomes-in-silence.md), and needs corrupt memory.

**Found by:** The model that wrote that fix.

## How it shows
One partition logs a wrong receipt, and the cluster stops before another logs its own. A recovery drops the receipt, executes the epoch again, and says that nothing can be lost. Members may have been told the wrong result.

## Cause
A receipt has one checksum for all its messages, so receipts can be compared only when all are there. Some are missing after nearly every power loss under load, so warning then would make nearly every recovery a loss.

## Fix
A plan that promises no loss drops no receipt. It then does what a restart does: a wrong receipt halts the nodes, and only a recovery that announces a loss removes it.

The first idea was to execute the unstable epochs before giving the verdict. That needs every partition's accounts on one machine, and about 20 s for each dry run.

## Tests
`only_a_recovery_that_announces_a_loss_drops_a_wrong_result` replaces the expected failure, which demanded a warning from the dry run. The dry run still cannot see the wrong receipt, but its verdict is now true.

## Cost
After such a fault the operator recovers twice, unless they follow the runbook and announce the loss at once.
