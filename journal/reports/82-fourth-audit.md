# 82 The fourth audit: a full pass, and the gaps in coverage

**Status:** A report on commit `85905f3`. [95](95-fifth-audit.md) is the next audit.

- A reviewing model ran the whole audit once more, after adding checks for the promises that had not been tested. Those checks found two bugs.
- The errors that test the checker are now planted where the record proves them to be errors, and every rule has one.
- Eleven bugs had been in the commit that the third audit passed, and reviews found them where runs had not.

The [third](80-third-audit.md) left three debts. A fix came after its full pass, and only some runs were repeated. `plant` had failed
once. And several promises were listed as not tested. A reviewing model who wrote none of the Rust paid those, and then ran everything once on
`85905f3`. [103](103-audit-run-by-run.md#the-last-audit-at-full-size) has the counts.

## The passes before
| Commit | What ran | Result |
|---|---|---|
| `6739bcb` | Everything | No rule broken, once a wrong rule was mended. The soak then found bug 12, and two mistakes in its own schedule |
| `2bfc504` | All but Network, Unclean, Lossy and the control without `fsync` | No rule broken. `plant` caught 67 of 68 |

## The plant that was no error
It turned a decline into a settlement, for a transfer sent 5 ms before its account's closing was acknowledged. Either answer was lawful.
We read every plant for that weakness. Some others could also be lawful by chance: a replay whose first answer was lost, a posting moved by
nine cut-offs while a fault held up its answer, a backup from after the traffic. Two could find nothing to change, and panic.

| Option | Why, or why not |
|---|---|
| Plant elsewhere until one is caught | That is a rerun until it passes, and would hide a rule that sees only gross errors |
| Ask the rule under test where an error would be one | A blind rule would choose its own test |
| **Choose by the record's times and the traffic's design** | Chosen. Where the right place is known the error can be the smallest: one cut-off, one unit, one posting |

`plant` now also fails if a rule has no planted error. Two had none. Someone else checked that the new plants are as strict.

It starts its search in the middle of the record, so we tried six other places on one short record. At two of them it missed an error
that it had put on a revoked member's read, which nothing judges. With that mended (`490a51f`), those two and three more caught all 72.

## The gaps
| Added | How | Found |
|---|---|---|
| The live feed, and CSV | Recorded as their JSON would be, so that the same rules judge them | Nothing |
| A statement's cursor after a restore or an override | Cursors from the record, and one probe | Bug 25, in 101 of 263 cursors. Only a cluster that had had an override showed it |
| Fixed limits | Just past each, where the old probes were far past | Bug 26 |
| Rotation | Of a member, a node and the witness, and of a leader under load | Nothing |
| `verify` against a diverged replica | Pay, put every disk back, pay another amount, and give one replica the first archives. That needs no knowledge of their format | Nothing |
| `restore --fill`, a rate on transfers, `/readyz` | | Nothing |

One new probe was wrong. It wanted a revoked node to get no greeting, but such a node is greeted so that it can learn its fate. The probe
now starts the real node on its old key, and no peer may let it in. Someone else checked that too.

## What the runs missed
Bugs 13 to 23 were all in the commit that the last audit passed, and three of them could lose a transfer or settle one twice. Most need an
override and then two or three more events in one order. The lab's upkeep makes two overrides in a run. They were found by reading one
meeting of features at a time ([71](71-review-of-replica-moves.md), [83](83-review-of-the-grant-and-unsafe-recovery.md), [84](84-review-of-storage-after-unsafe-recovery.md)), and
it is their own tests that guard them, and not this audit.

## The last pass
We read the changes to the Rust since `ee6739a`, apart from the new tests and the commands' tidying, and found no wrong answer and no weaker
test. Two scripts now declare a loss with no pledges, in order to reach the rules behind them; their checks are the same.

The plans are as before, but for Lossy, whose steps had not been kept. We wrote it again from its description and its log: 1%, 5% and
then 20% of packets lost between the sites, and 20% of the witness's. The lab's upkeep has one more job, the rotation. The control broke
11 rules where it had broken 31; what a power loss takes from a disk that never syncs differs from run to run.
