# 1960. Survivors prove that a standby's cut is of their history

**Status:** accepted.

## The problem
A recovery did without the standby whenever the survivors had reached its epoch, even in another history: [operations-1910](../bugs/operations-1910-a-recovery-compares-only-the-standbys-epoch.md).

## The rule
Such a plan now asks the surviving data nodes about each partition of the cut, in a step that changes nothing.

- A log that has the receipt of the cut's epoch compares its digest, which covers all that came before.
- A replica whose checkpoint has passed the cut chains the cut's archive digest through its later records, and must arrive at the checkpoint's.

| The survivors show | The recovery |
|---|---|
| The same history in every partition | Keeps their own verdict |
| Another history in some partition | Refuses, as it does if the standby has found that itself |
| Neither, and the plan would execute the cut's epoch again after a loss | Goes on from the cut, which is within the announced time |
| Neither, otherwise | Refuses, unless it announces a loss of any age |

## Options that were not built
| Option | Against |
|---|---|
| Compare the time of the cut's epoch | The receipt that has the time has the digest too, and that trusts no clock |
| Go on without proof, and give a new reason for a loss | The reason is part of the plan that nodes store |
| Read the records from object storage | A recovery would then depend on the stores |

## Limits
- A sound ledger cannot give the proof if the records after the cut have left every survivor's disk, or if the survivors have the cut's epoch but not yet its receipt. The operator must then choose between `--announce-loss` and `--without-standby`.
- Another history looks the same as missing records if the cut ends within one of the survivors' records. That is refused too, with the weaker message.
- A dry run that counts on the witness's entries leaves an open question to the real plan, which may refuse after the seal.
- The survivors read all the records that the standby lacks, once for the dry run and once for the plan. That was not timed.
- Only a unit test covers the two cases without proof.
