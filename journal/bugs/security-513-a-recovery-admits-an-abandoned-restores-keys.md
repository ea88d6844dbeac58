# security-513: A recovery makes the nodes' keys of an abandoned restore valid again

**Status:** Fixed.

**Found by:** A model acting as a tester of the fix of [security-463](security-463-keys-of-an-abandoned-restore.md). Before that fix, the keys were always valid.

## How it showed
A restore is abandoned, and the old ledger later goes through a recovery. A node with one of the restore's keys then joined, and settled a transfer.

## Cause
Nodes refuse a key whose generation is beyond their ledger's. The recovery's ID is above the restore's, so those keys no longer look later, and no earlier range covers them.

## Fix
A recovery adds the old and the new ledger ID to `recoveries` in each cluster file. No ledger took over between the two, so nodes go on refusing the generations in that gap.
Each pair is true by itself, so a file that lacks one shuts nobody out. A plain list of earlier IDs would, if it had missed a ledger.

Data nodes report their pairs in the status, and every command that updates a cluster file's machines takes them. At first `machines refresh` derived the pair by itself, which it cannot after an unknown loss.
The witness's pairs are ignored, because a false one would make a new machine refuse its peers.

## Tests
`the_keys_of_an_abandoned_restore_are_still_refused_after_a_recovery` was expected to fail. `the_keys_of_a_restore_that_was_abandoned_are_no_peers_of_the_ledger_that_goes_on` now runs a recovery too, on real processes, and failed without the fix.
So did `a_host_that_missed_two_recoveries_learns_which_ledgers_were_abandoned_between_them`.

## Cost
One line in the cluster file for each recovery. Earlier releases ignore it.
