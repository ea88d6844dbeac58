# ledger-21: One corrupt machine gets a wrong result logged, and the runbook did not cover the wait that follows

**Status:** Fixed. The runbook keeps its way out, for two machines that are corrupt alike.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, a2 sent the same reversed verdict to a1, which led partition 0, and to b1. b1 confirmed a1's result, and its receipt committed.

On real processes we put a wrong receipt into the logs of a partition's four data voters. They halted at each start. The learners lacked that entry, and waited for the voters *to report*.
The runbook said to start those, and its row for a wrong result applied only if every node halted.

## Cause
A leader logs a receipt once one other replica has the same digest. Two replicas that took [the same wrong message](ledger-20-a-corrupt-machine-halts-a-healthy-one.md) agree. The receipts of that epoch then do not add up,
so the epoch never becomes stable, and reaches no archive or checkpoint. Only a node that has those entries, and knows that they have committed, finds that out.

## Fix
The runbook's row now covers nodes that wait for the halted ones, and its row for that wait leads there. The status names the halted nodes, and their logs say why they stopped. `meridian recover` drops the receipts, and has the last epochs executed again.

A wrong message now [reaches no replica](ledger-20-a-corrupt-machine-halts-a-healthy-one.md) on another machine, so no second replica confirms a result that follows from it.

## Tests
- `corrupt_machine_gets_no_wrong_receipt_logged` passes. Without the fix, the wrong receipt committed in 6 of 6 runs.
- `a_recovery_drops_a_wrong_result_that_halts_only_some_nodes`, and the same without the suspect machine, follow the runbook on processes. Every balance is kept, and `verify` says `sound`.
  They forge the receipt's checksum on disk, so the voters halt as they compare that receipt, and not as they add the epoch's receipts up. The recovery treats both alike.

## Cost
None.

## Review
A second model read the runbook's rows and the tests, and ran the script, which failed for its reason. The checker's rule for receipts is unchanged.
