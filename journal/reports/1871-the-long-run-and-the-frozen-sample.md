# 1871 The long run, the frozen sample and the last checks of version 9

One lab ran for two hours with no wrong answer, but **its memory did not level off** ([operations-1870](../bugs/operations-1870-memory-still-grows-after-two-hours.md)).
A model made these runs, except the last section's, on one 32-core machine, whose load average was 100 to 600, so they say nothing about speed.

## The long run

| Run | Program | Payments | The largest node's memory, MB | Also |
|---|---|---|---|---|
| `testing/soak.py` | `c19ef49c` | 1,000 a second for 120 minutes | 989, 1,034, 1,129, 1,166 by quarter | **Failed,** for that and for its open files, which rose from 303 to 337. The archive, the log and the checkpoints levelled off |
| The same, with `MIMALLOC_PURGE_DELAY=0` | `681575ca` | 4,000 a second for 20 minutes | 563, 693, 649, 714 | **Failed,** since the log rose by one file. The other nodes' memory rose steadily, by about 30 bytes a payment |
| `bench --confirmed` alone, with that setting | `681575ca` | 8,000 a second for 10 minutes | From 467 to 553 | It had no object stores and no backups |

No run had a violation. We hoped that the second would show only memory that the allocator keeps, and it did not.

## The frozen sample

`ebe4a2e0` wrote the sample. The release is `681575ca`, which differs from it only in how `recover` compares a standby's cut.
Version 9 stores things that no earlier sample has, so there are three new archives: the witness's entries, a standby, and a relay's messages. Every ledger now has a cap and stopped debits, and one has a settlement and seals.

The tests first failed on three fields of the policy, and on `saved_at_standby`. Those belong to one ledger ID, and are now left out only after a restore, a recovery or a promotion.

`./test.sh compat` would have compared version 9 with itself once `RELEASED` existed. It now compares that commit with the checkout and the patch for version 10.
It passed with `6b0b29d6` as the release, and caught all six ungated changes. It was not run again on `681575ca`.

## Other runs

| Run | Program | Result |
|---|---|---|
| 2,000 new seeds of the simulator, from 71,000,000 | `6b0b29d6` | All passed. A seed takes 1.6 s of CPU, so 50,000 need 22 core-hours, and **were not run** |
| The reproduction of [operations-1910](../bugs/operations-1910-a-recovery-compares-only-the-standbys-epoch.md), and four other recoveries from a standby, with the scripts of [1911](1911-breaking-the-recovery-from-a-standby.md) | `681575ca` | The first is refused. The four lost nothing beyond their verdicts |
| The outside check's `disasters-6`, with the seed and the length that had [timed out](1840-the-check-of-version-9.md#the-failed-runs), on a less busy machine | `681575ca` | Passed, in one try |
| The outside check's `table`, with seed 58700094 | `681575ca` | Passed |

## The higher rates

[The final figures](1890-the-final-figures-of-release-9.md) had seconds at these rates, but only from a starved host. These four runs of `681575ca` ask whether the code is to blame, and suggest that it is not.
Unlike those above, they ran on an idle 32-core machine, for 10 s on 3 million accounts. All missed 20 ms, and none had a wrong answer. They did not alternate with another program.

| Load | Seed | p50, p99, ms | Withheld, s |
|---|---|---|---|
| 50,000 confirmed, holds | 3094942588 | 13.7, **25.4,** and the feeds missed 50 | 3.6 |
| 250,000 plain | 587385692 | 12.5, **21.3** | 1.8 |
| 50,000 confirmed, holds | 3980477699 | 13.0, **20.7** | 20 for this and the next |
| 250,000 plain | 69109378 | 15.8, **45.9,** with 5,233 retries | |
