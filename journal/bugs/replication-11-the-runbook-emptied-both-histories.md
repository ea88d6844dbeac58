# replication-11: When both histories served, the runbook had the operator empty every node

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Site B served alone. Site A and the witness went back to disks from a time when site A had, and resumed across a cut. When the link returned, all six nodes withdrew and were *to be examined*.
The runbook's steps for such a node end with emptying it, and nothing said to keep one side.

## Cause
The fix of [replication-8](replication-8-the-wrong-nodes-withdraw.md) removed the runbook's warning about this state, although each of two serving histories can still see the other serve.

## Fix
The nodes are right to stop, since none can know which history is to go on. The runbook now sends the operator to the choice between two histories.

## Tests
`two_histories_that_both_serve_both_withdraw_and_keep_their_logs` pins the state that the runbook describes. No test reads the runbook. On real processes we kept the history of a node that had withdrawn,
by emptying the others and running `meridian recover`. The ledger served again, and `verify` passed.

## Cost
None.
