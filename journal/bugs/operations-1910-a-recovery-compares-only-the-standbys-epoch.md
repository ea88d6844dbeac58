# operations-1910: A recovery compares only the standby's epoch with the survivors'

**Status:** Fixed. It needed [fault A](../../docs/failures.md#a-a-quorums-disks-go-back).

**Found by:** A model's [attempt to break the recovery](../reports/1911-breaking-the-recovery-from-a-standby.md), on real processes.

## How it showed
Every disk went back by a second of payments while the standby was down. The ledger waited for the standby, and two operators wrongly vouched for the disks. It served for 8 s more, and then lost power and site A.
`recover --lost a --standby` said "No acknowledged transfer can be lost", and of the standby's cut, "The survivors have all of that". The new ledger failed 79 checks against answers from before that cut.

## Cause
`Plan::is_behind` compared epochs, and the second history had passed the standby's. The digests were compared only in a delivery, so never when the survivors seemed to be ahead.
[Decision 1780](../decisions/1780-a-recovery-goes-on-from-the-standbys-cut.md#limits) knew of this for a history that parts after the survivors' checkpoints. But a plan that does without the standby missed an earlier parting too.

A ledger that only waits makes few epochs. In two runs without a vouch, with waits of 40 and 45 s, the survivors stayed behind, and the recovery kept all that the standby had.

## Fix
A plan does without the standby only if the survivors' receipts or archives prove that its cut is part of their history, or if it announces a loss of any age. [Decision 1960](../decisions/1960-survivors-prove-the-standbys-cut.md) has the rule and its limits.

## Test
`proved_losses::a_recovery_notices_that_the_survivors_have_overtaken_the_standby_in_another_history`, on real processes. Two tests in `recovery_with_standby` show that a standby which is only behind costs nothing, one for each proof.
