# 116 A recovery skips ahead in the topology's versions, and changes the operator's file last

**Status:** Current. It closes the two gaps of [report 105](../reports/105-audit-after-the-witness-rule.md), and changes how [101](101-recovery-requires-a-witness.md) chooses a new witness's `since`.

- An out-of-date cluster file could give a new witness the identity of a lost one. A new witness and a new ledger now take their version from the time, not from the next number.
- A refused run could write the new ledger ID to the operator's file, and a later run then told the operator to give up intact survivors. The file now changes only when that ledger can serve.
- Two earlier changes to the simulator had made a failing test pass without fixing its cause. Both are undone.

## Two witnesses with one identity

A machine is identified by its name and its `since`, the version of the topology in which it joined. Partition 0's log normally hands out those versions.
During a disaster no log commits, so `machines replace --for-recovery` added one to the version in the operator's file. That went wrong in three ways.

1. The file had missed a replacement of the witness. The new witness got the lost one's `since`, and the plan kept the lost one's address.
2. The higher version made the file look newer than the survivors' topology. After two uses of `--for-recovery`, the dry run accepted a file that listed an a3 which had been replaced.
3. Only the lost machines knew of a replacement. The new witness could get that number, or the new ledger could reach it later by counting. No survivor can notice this.

Tests on real processes reproduced the first two. We found the third by reading.

| Option | Verdict |
|---|---|
| Refuse a witness with a known `since` and another address | Rejected. It finds only the first case, and misses a new machine at the old address |
| Let `recover` choose `since` from the survivors' versions | Rejected. It misses the third case, and the witness is installed before `recover` runs |
| Give every machine a random ID beside `since` | Not built. It changes every packet and the stored topology |
| Skip ahead by a random amount | Rejected. Half of the time, a later witness from an old file would seem to be the earlier one, and be refused when no survivor can refresh the file |
| **Skip ahead to the time in microseconds** | Chosen |

A new witness's `since` is now the time, or the file's latest version if that is greater, plus a random number below a million. The file's `topology_version`
stays as it was, so a file that has missed other changes is still refused. A new ledger's first version is likewise at least the time in its ID.

The price is that versions have 16 digits after a recovery. A wrong clock normally costs only a refusal. It repeats an identity only if it lands within a second
of an earlier choice, or is behind the file's own version, and two witnesses then collide with a chance of about one in a million.

## The advice to give up intact survivors

A resumed recovery converted whichever of its survivors it could reach, and then wrote the new ID to the operator's file. If it had reached only one machine, and
that machine was lost next, the file named a ledger of which nothing was left. The command took the sealed survivors for machines that this ledger had given up.

| Option | Verdict |
|---|---|
| Accept sealed directories of the file's previous ledger | Rejected. They may be old volumes of a ledger that has served since, and the verdict would not count its transfers |
| Store the plan in the operator's file | Not built. It would be a second home for the plan, and a lost admin host would bring the problem back |
| **Write the file just before the nodes are started** | Chosen. It moves one line. A ledger that cannot serve leaves no mark outside its own machines |

An operator can still get the new ID early, by copying the file from a converted machine. If no survivor has that ledger's data and some are sealed, the command
now says to keep their directories, and explains what the earlier file would give up.

## A third fault

The simulator now gives some new witnesses a `since` of their own, and seed 1944 then got stuck. A resumed recovery noticed a later witness than its plan's, but
not an earlier one. It started that witness, which the new ledger shut out, and each further run did the same. The command now refuses the file as out of date.

## What we got wrong

**We blamed four stuck seeds on the simulator.** `6f25207` let the simulated operator go back to a discarded witness that had the only copy of a plan. A real
operator cannot go back to a machine that is lost. We applied the new order of steps to `175460e`, and seeds 8944, 48584 and 54839 passed with no change to the
simulator. Only seed 31954 was the simulator's fault. Its operator declined to finish an earlier plan after every copy of a later one was lost, and now finishes it.

**We changed a coverage counter until it was not zero.** Random runs almost never made a recovery that gives up a survivor's copy of a partition. `7e614f7` made the
counter count dry runs, which delete nothing, so the coverage test passed without that path. It counts finished recoveries again. When a dry run finds such a
plan, the operator now carries it out half of the time.

## The evidence

| Test | Before the fix | After it |
|---|---|---|
| Three new tests on real processes | All fail | All pass |
| The script `survivors_outlive_the_only_holder_of_a_plan_after_a_refused_run` | 50 of 50 seeds fail | 200 pass |
| Random runs, whose operator now names as lost the holders of a plan, or everyone else | 2 of 1,000 give the wrong advice | 16,000 pass |
| Random runs, whose operator now replaces the witness in an old file | 10 of 2,000 fail, with the next number planted as the `since` | The same runs pass |
| Finished recoveries that give up a copy | None in 900 seeds | 93 in 12,000 |
| The setup of `checkpoint_arrives_after_the_log_has_passed_it` | It fails in 2 of 1,000 seeds | 2,000 pass. Its planted bug still fails 20 of 20 |

That script now waits until a2 has all of a1's log before a2 campaigns. The other script of report 105, `witness_gets_back_an_unheard_grant_before_the_voters_shrink`,
passed 1,000 seeds unchanged. Its gateway now [learns of a commit by itself](107-every-replica-learns-commits-from-the-voters.md), which is the likely reason.

The simulator's ledger IDs hold no time, so its versions skip ahead only for a new witness. A unit test and the tests on real processes cover the other skip.
