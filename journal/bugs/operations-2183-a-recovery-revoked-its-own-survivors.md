# operations-2183: A recovery revoked its own survivors

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
The standby's `issued/` had been copied to the ledger's admin host, as the manual allows. A recovery then converted the survivors for good, and they refused each other.

## Cause
`standby init` records a range that revokes every earlier node, for the day of the promotion. A recovery repeated every record in `issued/`.

## Fix
A recovery repeats no range of every node. The only one that is meant for it comes from the restore or promotion that began its ledger, and is in every policy already.
Each survivor also reports its certificate, and the command refuses before it stops anything if a repeated revocation covers one.

We first meant to skip the ranges of later ledgers' generations. That fails after one recovery: the ledger's ID is then later than the old standby's, and the nodes' certificates are still earlier.
The admin host's copy of a node's certificate would not do for the check either, since another host may have rotated it.

## Tests
`a_recovery_heeds_neither_an_earlier_standby_nor_a_standbys_revocations_nor_a_rotten_machine`, on real processes.

## Cost
A survivor whose certificate is revoked needs a new one before the recovery, and not after it.
