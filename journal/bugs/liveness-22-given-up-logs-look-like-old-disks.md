# liveness-22: Replicas that had given up their stranded logs looked like old disks after a second power loss

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, with a throwaway script. It cut the power, damaged checkpoints and logs on any replicas but the one with the longest log, and then restarted nodes at random.
It was stuck with 2 of 600 seeds, and with 7 of 150 when each site had six machines.

In the shortest case site A served alone, and a1 and a2 each had a damaged entry. a3 had every entry. All three rejoined, and the power failed again before a1 and a2 had caught up.
The ledger then waited for ever, and the status asked for the volumes of a1 and a2, which were mounted. Only a disaster recovery could end that. No transfer was lost.

## Cause
While a log is stranded, its replica reports where it ends. It does not count as lost if another log reaches as far. When it rejoined, it cleared that log and forgot the end.
It was then below the commit that its peers had recorded for it, as an old disk is, and a quorum of old disks stops every poll. The window lasted until it had caught up.

## Fix
The replica keeps the end of the entries that it gives up as its *lost end*, which restart recovery already uses for a log whose last entries were damaged. The write that clears the log
stores it in the group's state, and it is dropped when the log reaches that far again. Everything that the replica has acknowledged is at or below that position, so the rule is as safe
as it was while the log was stranded. An unknown end still overrides it.

## Tests
Without the fix, the script `power_fails_again_after_two_voters_have_given_up_their_damaged_logs` was stuck in 11 of 12 runs. With it, 36 of 36 passed, and so did the nine seeds that
first showed the bug. We did not run it on real processes.

## Cost
A group's stored state has one more field, which usually takes one byte. The format's version was not raised, because it has not been released. Speed was not measured.

## Review
A second model found no bug. Five new scripts begin where two voters have stored their lost ends. The last copy is then emptied, or the voters' logs lose their last writes,
or they go back to those disks later, or the ledger is recovered, or replicas move after they have caught up. The ledger waited in the first three, and nothing was lost. A recovery without
the last copy was refused, as it should be.

A later term that overwrites the entries was only read: its first entry is past the stored end, so the end is dropped. So was a move of a replica that still has a stored end:
the replica's state is cleared with its log. A recovery's term is above every survivor's, so its entries are past any stored end too.
