# operations-20: In a lab, the end of one machine could kill the paused ones and the relay

**Status:** Fixed. The cause is inferred from the logs and from how Linux treats process groups, and the failure itself was not reproduced.

**Found by:** CI.

## How it showed
`a_site_that_was_given_up_stops_for_good_once_one_of_its_nodes_meets_the_new_ledger` failed on a CI runner. It pauses site A, recovers site B, and resumes site A.
None of A's three nodes wrote another line to its log, where a resumed node writes one at once. Started from a shell on the same machine, the test passed 32 times out of 32.

## Cause
`lab up` put all nodes and the relay into one process group, and they became children of process 1 when it returned. If process 1 is in the same session, as it is for what that
machine's runner starts, Linux takes each exit of a member for the moment at which the group becomes orphaned. If another member is stopped then, it sends SIGHUP to them all.
The recovery ended site B's processes while site A's were stopped. This was the only one of the 150 process tests that does so, and the only one that failed.
The ledger was not at fault: to it, this was a crash.

## Fix
Every machine and the relay lead a process group of their own. The shared group was there so that the watchdog could find a process that had not been recorded yet, and no such
process can run any more. The tests also stop and kill their own children, so on a runner `.ci/run` starts them in a session of their own.

## Tests
`no_two_machines_of_a_lab_share_a_process_group` failed without the fix. The test that failed is unchanged. A shell cannot join the session of process 1, so no test shows the SIGHUP itself.

## Cost
None.

## Review
A second model read the change, and found that a machine is still recorded before it runs, so the watchdog finds it without the shared group.
