# replication-1023: The simulator's check of the witness gate counted the lost site's voters

**Status:** Fixed. The test was wrong.

**Found by:** The simulator, with seeds 988 and 2842.

## How it showed
Just after a [handover](../decisions/1020-a-handover-is-an-election.md), the new leader told the witness of an entry that two of its site's three replicas had. The simulator called that a breach.

## Cause
A majority of the holder's voters is enough, because a voter that lacks the entry could not be elected. In the heir's site, its own three replicas take the place of the lost site's voters. The check did not know that.

## Fix
`check_witness_append` makes that substitution itself, without asking the replica. It still demands the grant, and two replicas of the holder.
