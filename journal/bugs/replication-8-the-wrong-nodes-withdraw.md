# replication-8: A node that returned with lost commits of a later term made all the others withdraw

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The cluster was restarted twice after its disks had been copied. Every machine but a3 then went back to its copy, and the ledger resumed and served. When a3 returned,
the ledger stopped, and the status said that a1, a2, b1, b2 and b3 were to be examined. The runbook would have had an operator empty all five.

## Cause
The first fix of [promises-2](promises-2-a-node-with-lost-commits-waited-silently.md) took the history with the later term for the one that went on. But the old disks also take the term back,
so the lost history may have the later one.

## Fix
Terms no longer decide anything. A node withdraws only if every partition has a leader, and one of them is of another history and could commit with that history's nodes alone.
The node then reports nothing of its log, and the others drop their records of its commits, which would look like a lost log at the next poll.

If neither history serves, as after a power loss, no node can know which is right. Nobody then finishes restart recovery. The status names both sides, and
[the runbook](../../docs/runbook.md#the-ledger-has-two-histories) has the operator choose.

## Tests
- `the_ledger_goes_on_although_the_lost_commits_have_a_later_term` failed before the fix. It now also demands service after a later power loss.
- `the_ledger_waits_for_an_operator_to_choose_between_two_histories_of_which_neither_serves` runs the runbook's way out.
- `a_node_that_never_stopped_withdraws_with_its_lost_commits` freezes a3 instead of stopping it. This and the last fail if no histories are compared.

On real processes we ran the bug's case, and the runbook's steps for keeping each of the two histories. Keeping a3's needed `meridian recover`. `verify` passed each time.

## Cost
A power loss in which the node returns now stops the ledger until an operator stops that node. With an earlier term, it used to withdraw by itself.

## Review
A second model ran the power loss on real processes, with three and with six machines a site, and it ended as above. In a scenario, an emptied node is not judged by its earlier log, even by a peer
that it cannot reach. Two histories that both serve led to [replication-11](replication-11-the-runbook-emptied-both-histories.md).
