# replication-8: A node that returns with lost commits of a later term makes all the others withdraw

**Status:** Open. The ledger stops, and every disk is kept.

## How it showed
The cluster was restarted twice after its disks had been copied. Every machine but a3 then went back to its copy, and the ledger resumed and served. When a3 returned,
the ledger stopped, and the status said that a1, a2, b1, b2 and b3 were to be examined. The runbook would have had an operator empty all five.

## Cause
The fix of [promises-2](promises-2-a-node-with-lost-commits-waited-silently.md) takes the history with the later term for the one that went on. But the old disks also take the term back,
so the lost history may have the later one.

## Fix
None was tried. The node that has not rejoined should be the one to withdraw, and the others must then leave its log and its commits out of their polls and records.
The runbook now says to empty no disk in this state. We kept the fix that causes this, because the old bug was worse: it led an operator to erase the only record of lost transfers.

## Tests
`known_issues::the_ledger_goes_on_although_the_lost_commits_have_a_later_term` is expected to fail.

## Cost
None.
