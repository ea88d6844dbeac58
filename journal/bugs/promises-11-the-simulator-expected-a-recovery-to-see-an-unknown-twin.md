# promises-11: The simulator expected a recovery to recognise an old disk of which no survivor had any news

**Status:** Fixed. The fault was in the simulator, and the product did not change.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In a script, in the review of [operations-47](operations-47-a-recovery-trusted-the-outbid-copy-of-a-disk.md). The clone of a2 catches up and stops, and the original starts again and commits with a3, while a1 is cut off.
A dry run with a1 and the clone's disk says that nothing can be lost, and the simulator called that unsafe.

## Cause
The clone's disk is an earlier copy by then, which docs/promises.md excludes. The two surviving disks are just as they would be if the original had never started again, so no command could tell.
The simulator took a disk for an earlier copy only until its node had caught up.

## Fix
It also excuses that verdict if a survivor's twin has started since, and no other surviving data node has stored that start or any later one. A stated time is checked as before.

## Tests
`dry_run_trusts_an_outbid_copy_only_if_no_survivor_knows_of_its_twin` failed in 5 of 12 seeds without the change. In about half of its seeds a1 does hear of the start, and those catch the plant `recovery_trusts_an_outbid_copy`, which is operations-47.
With this change added to `5afa9882`, random seeds 2005469 and 2009959 still find that bug.

## Cost
The simulator has one more exception.

## Review
A second model found that the exception was wider than this. An original that hears of its clone from the witness stores the clone's number without starting again, and that excused a verdict on the clone's disk,
which was the latest. An equal number now excuses a verdict only if the twin was the last of the two to start. `twin_that_was_only_outbid_excuses_no_verdict` failed 8 of 8 runs before that change, and passes 12 of 12.

A third model read `has_unknown_twin` as it now is. It is an exception that the simulator did not have before, so the simulator is less strict by that much. It applies only to a verdict that nothing can be lost, with a cloned survivor
whose twin has started since, unknown to every other surviving data node. What only the witness knows does not end the excuse. No wider case was found, and nothing was run.
