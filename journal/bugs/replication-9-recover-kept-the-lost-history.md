# replication-9: A recovery kept a lost history in place of the one that had gone on

**Status:** Fixed, where the history that went on has the later term.

## How it showed
The ledger had resumed from old disks and committed again, while a3 was away with the lost commits. a3's checkpoint was beyond the end of the other logs. With every machine as a
survivor, the plan kept a3's log, and so gave up everything that had settled since. It did warn that entries were missing.

## Cause
A checkpoint was taken to hold every committed entry with a lower index, whatever that entry's term.

## Fix
A checkpoint holds no entry of a later term than its own. The recovery now refuses, and says to name the node with the lost commits as lost.
It still cannot tell the histories apart if the checkpoint's term is at least that of the others' last commit: see [replication-8](replication-8-the-wrong-nodes-withdraw.md).

## Tests
`a_checkpoint_of_lost_commits_does_not_replace_what_the_others_have_committed_since` kept a3's log without the fix. It was not run on real processes.

## Cost
None.
