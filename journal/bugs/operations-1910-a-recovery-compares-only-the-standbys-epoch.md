# operations-1910: A recovery compares only the standby's epoch with the survivors'

**Status:** Open. It needs [fault A](../../docs/failures.md#a-a-quorums-disks-go-back). The command and the manual no longer claim more than is checked.

**Found by:** A model's [attempt to break the recovery](../reports/1911-breaking-the-recovery-from-a-standby.md), on real processes.

## How it showed
Every disk went back by a second of payments while the standby was down. The ledger waited for the standby, and two operators wrongly vouched for the disks. It served for 8 s more, and then lost power and site A.
`recover --lost a --standby` said "No acknowledged transfer can be lost", and of the standby's cut, "The survivors have all of that". The new ledger failed 79 checks against answers from before that cut.

## Cause
`Plan::is_behind` compares epochs, and the second history had passed the standby's. The digests are compared only in a delivery, so never when the survivors seem to be ahead.
[Decision 1780](../decisions/1780-a-recovery-goes-on-from-the-standbys-cut.md#limits) knew of this for a history that parts after the survivors' checkpoints. But a plan that does without the standby misses an earlier parting too.

A ledger that only waits makes few epochs. In two runs without a vouch, with waits of 40 and 45 s, the survivors stayed behind, and the recovery kept all that the standby had.

## What a fix needs
A survivor must compute its archive's digest at the cut's end. That may lie in an object store, or in a log that it has yet to execute.
Comparing the time of the cut's epoch in the survivors' receipts is cheaper, but works only while their logs still have that epoch. Neither was built.

## Test
`proved_losses::known_issues::a_recovery_notices_that_the_survivors_have_overtaken_the_standby_in_another_history`, on real processes, is expected to fail.
