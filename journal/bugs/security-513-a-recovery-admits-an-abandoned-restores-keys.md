# security-513: A recovery makes the nodes' keys of an abandoned restore valid again

**Status:** Open. No fix was tried.

**Found by:** A model acting as a tester of the fix of [security-463](security-463-keys-of-an-abandoned-restore.md). Before that fix, the keys were always valid.

## How it shows
A restore is abandoned, and the old ledger later goes through a recovery. A node with one of the restore's keys then joined, and settled a transfer.

## Cause
Nodes refuse a key whose generation is beyond their ledger's. The recovery's ID is above the restore's, so those keys no longer look later, and no earlier range covers them.

## Why it stays
A recovery would have to keep refusing the generations between the old ledger's last and its own first. A range has no lower end, and the survivors' certificates lie below that gap.
So it needs a new stored record, which every later recovery carries on. A mistake in it would shut out the survivors.

Revoke an abandoned restore's certificates with `--serial`, as docs/security.md says.

## Tests
`the_keys_of_an_abandoned_restore_are_still_refused_after_a_recovery` is expected to fail. It checks the nodes' rule, and runs no recovery.
