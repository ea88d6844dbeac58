# operations-67: Two runs of `recover` with different witnesses each convert some directories

**Status:** Fixed for runs of which either reaches a machine of the other: see [143](../decisions/143-fence-the-machines-that-are-given-up.md). The rest needs a false `--stopped`, and is fault B. Its test is `two_runs_that_reach_no_machine_in_common_cannot_learn_of_each_other`.

**Found by:** A testing model of the fix for [operations-65](operations-65-two-recoveries-each-convert-some-directories.md), on real processes.

## How it showed
One operator named site A as lost, and was slow after converting the witness. Another installed a new witness, and named b2 and b3. In 3 of 3 runs b2, b3 and the old witness were converted to one ledger,
and the other machines to another, although both runs had b1. The first run failed and started nothing, and no transfer was lost. With one witness, only one run converted anything.

## Cause
The witness decided between two runs only if it was the same machine. The other survivors were converted together, and only those that both runs had named could refuse.
The fault is older than that fix, whose guide admitted it only for runs with no survivor in common.

## Fix
A conversion has always begun by storing the plan, after which the directory refuses every other plan. That is now a step of its own, which must succeed on all of a run's survivors before it converts any.
Any common survivor therefore decides between two runs. The loser's directories stay sealed, so they cannot start as a second ledger. A run that is killed between the two steps leaves its directories as a kill
during a conversion always could, and the next run completes the plan.

We rejected having a machine refuse a second ID once it has adopted one, because a run that was killed before it stored its plan would then block every later one.

## Why the rest is open
Runs with no machine in common cannot learn of each other. Each sees exactly what it would see if the other's machines were really lost, and in that case it must succeed.

## Tests
`of_two_runs_with_different_witnesses_and_a_common_survivor_only_one_converts_any` tries every order of two runs' steps, and replaces the expected failure, which tried one. It failed without the fix.
So did `a_recovery_that_loses_one_survivor_to_another_run_converts_nothing`, on real processes. `a_recovery_that_fails_while_it_stores_the_plan_is_finished_by_the_next_run` interrupts the new step.
Two tests that act just before a plan is stored now name the new step, and demand what they did before.

`two_runs_that_reach_no_machine_in_common_cannot_learn_of_each_other` is expected to fail.

## Cost
A recovery takes two more rounds of commands, and writes its plan twice. We did not measure that. The losing run's machines may have stored its plan, and must then be emptied to rejoin, as they had to be before.

## Review
A testing model who did not write the fix read it, and ran it on real processes, each with its own cluster file, and found no bug that it brought.

Two runs were raced 24 times, with random delays at each machine: with different witnesses and one or three survivors in common, and with one witness. Directories were never converted to two ledgers, and each ledger kept every transfer.
Without the fix, 3 of 4 such races made two ledgers. In 11 of the 24 both runs were refused, and repeating them one at a time finished the recovery. The guide now says so.

The command was also killed 72 times, at ten points from the seal to the start. Before it was run again, a data node or the witness was lost or emptied, or both were lost, or everything was restarted, or nothing happened.
Sixty recoveries were finished, and kept every transfer. The other twelve were refused, as they must be once a plan is stored: six had an earlier copy of a directory put back, and six named the other site as lost.

By reading, a resumed run and a run with another witness can still each store their plan on one of two common survivors. Neither then converts anything, until an operator empties one of those directories or names it as lost.

The changed tests are as strict as before. The audit's `disasters` did not know the new step, so it no longer aimed a kill at the moment when a plan is stored. It now does, and a run of 200 seconds with two such kills broke no rule.
