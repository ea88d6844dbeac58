# 105 The audit after a recovery began to require a witness

**Status:** A report on `175460e`, by a reviewing model who wrote none of that commit. [testing/audit.md](../../testing/audit.md) says what is still open.
[116](../decisions/116-recovery-skips-versions-and-records-last.md) has since closed both gaps, and found that three of the four stuck seeds showed a defect in the command.

- No run lost an acknowledged transfer without a warning, and none applied one twice. The black-box audit broke no rule, on one machine or on eight.
- Four of 100,000 simulator seeds failed, because of a fault in the simulated operator. With that fixed in `6f25207`, all 100,000 passed.
- Two gaps in `meridian recover` are open, and two scripts fail to set up their scenario in a few seeds.

## The black-box audit

Each run on one machine had eight cores to itself. The program was built with the `dev` profile, which is optimised. Each part ran once with each seed shown.

| Run | Seed | Records of calls | Recoveries | Rules broken |
|---|---|---|---|---|
| `accidents` | 105 | 823,195 | | None |
| `upkeep` | 105 | 742,474 | 2 | None |
| `disks` | 105 | 828,331 | | None |
| `disasters` | 105 | 612,929 | 10 | None |
| `disasters` | 106 | 623,396 | 10 | None |
| `attack` | 105 | 859 checks | | None |
| Separate machines: all seven lose power, and a1 is given up | | 599,828 | 1 | None |
| Separate machines: site A serves alone, it and the witness are lost, and then site B loses power | | 654,116 | 1 | None |

The checker caught all 72 errors that `plant` put in the record of `upkeep`, and all 36 in each record of `disasters`. The two `disasters` runs tried to recover
without a witness seven times, and were refused each time. No run used the exception for a bench that was still connecting.

In the runs on separate machines, a power loss discarded every write that had not been fsynced. The survivors' directories were copied to another machine,
converted there by `meridian recover --shell`, and copied back. The background bench's history passed `meridian check` in both runs.

- The first recovery said that nothing could be lost, and nothing was.
- The second had an **empty witness**, so no survivor knew that site A had served alone. The command warned all the same, and named a time. Requests from after that
  time really were lost, and everything that had been acknowledged while both sites served was kept. Site A was then started on its old disks, without its old
  witness, and gave no final answer to 2,672 calls.

## The simulator

| Commit | Random seeds 0 to 99,999 | All 208 scripts, with seeds 0 to 199 |
|---|---|---|
| `175460e` | **4 were stuck.** None broke a safety check | **10 of 41,600 failed in their setup** |
| `6f25207` | All passed | The same 10 failed |

On `175460e` the random seeds completed 27,464 recoveries, and started 5,875 new witnesses. A lost witness returned 1,635 times.

**The stuck seeds were 8944, 31954, 48584 and 54839.** In each, a recovery was killed when only a new witness had stored its plan. The simulated operator who
finishes recoveries at the end of a run always used the old witness, and so never found that plan. `6f25207` makes that operator return to the new witness. It
changes no random fault and no check. The reviewing model wrote it, so it has not had a second reader.

**The ten script runs never reached the state that they test.** In both scripts the nodes behaved correctly, and the scripts have not been changed.

| Script | Seeds | Cause |
|---|---|---|
| `checkpoint_arrives_after_the_log_has_passed_it` | 76, 78, 82, 91, 110, 156, 161, 166 | The script makes a2 campaign once, and a1 rejects the pre-vote. In seed 76, which we followed to its end, a1 and b2 had one entry more than a2, so a2 never led |
| `witness_gets_back_an_unheard_grant_before_the_voters_shrink` | 110, 120 | The script reads the commit index from a1, but a2 leads, and a1 has not yet heard of the commit |

## Two gaps in `meridian recover`

**An out-of-date cluster file can give a new witness the identity of the lost one.** `machines replace --for-recovery` takes the new machine's `since` from
the file's version. If the file missed an earlier replacement of the witness, that number can be the one that the lost witness has. We reproduced this in a lab:

1. Copy the cluster file, replace the witness, kill every node, and put the copy back.
2. A dry run correctly refuses, because the file is out of date.
3. Run `machines replace witness --for-recovery`. Both witnesses now have `since` 1, and the dry run accepts the file.

The rest comes from reading `reconcile` in the `recovery` crate, and was not run. The plan keeps the lost witness's address, so the survivors would dial that
machine, and would not serve. If somebody then emptied it and gave it the new ledger ID, the ledger would accept two witnesses, which [101](../decisions/101-recovery-requires-a-witness.md)
says cannot happen. `machines refresh` prevents this, but it needs a running survivor.

**The command can call intact survivors "given up".** Seeds 8944 and 54839 show it. A recovery is killed when only the witness has stored the plan. The operator runs
it again with every other machine named as lost. That run is refused, but it has already written the new ID to the operator's cluster file. If a later run
lacks that witness's disk, it says that each sealed survivor belongs to a ledger that has been replaced. An operator who follows that advice ends with no survivor that has data.
The fix to the simulator does not change this behaviour.

## The ways to lose a transfer

We read [When things fail](../../docs/failures.md) against the recovery's plan, risk and procedure, restart recovery, the witness and the grant. We found no way
for faults alone to lose an acknowledged transfer, short of the loss of a quorum's disks. Each of the two gaps above needs several mistakes by an operator.
The page omitted one form of a lost quorum, in which some of its machines stay down and another has an old disk. It now lists that.

## The tests that were changed since `84165ad`

We read these changes. We did not run the unit, process or console tests, or the suite of planted bugs. We did not read the changes that only rename or reword other tests.

| Change | Is it as strict as before? |
|---|---|
| The simulator's checks, after the witness became required | Stricter. The exception to P1, the exception to the fencing check, and the limit on rolling back a site's disks are all gone |
| The scripts that now install an empty witness | Yes. The script in which a new witness is lost before the ledger serves now waits for a fixed time, because the state that it awaited no longer exists |
| The unit tests of the `recovery` crate | Yes. The assertion on `witnessed` went with that field, and a new test compares the verdicts for every set of survivors |
| The process tests that now wipe the witness | Yes. They keep their assertions |
| The black-box disasters | Yes, and they add the refusal. The old witness's disk still returns |
| The exception for a bench that was still connecting | **Slightly weaker.** It excuses only an empty history, so it can hide no wrong answer. It could hide nodes that stall a bench's connections during the last 5 s of a ledger |
| The console's test | Yes. It waits for a more specific text, and then asserts the same things |
| The expectations in `scale.rs`, `first_day.rs` and `simulator.rs` | Yes. They follow reworded messages and renamed scripts |
| The three plants whose expressions were reworded | Yes. `closed > 0` is `any(closed)`, `next_read_round() - 1` is `read_round`, and `alive` is the same set as before |
