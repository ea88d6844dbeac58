# operations-67: Two runs of `recover` with different witnesses each convert some directories

**Status:** Partly fixed. It remains for runs with no machine in common, which no fix can help.

**Found by:** A tester of the fix for [operations-65](operations-65-two-recoveries-each-convert-some-directories.md), on real processes.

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

`of_two_runs_with_no_survivor_in_common_only_one_converts_any` is expected to fail.

## Cost
A recovery takes two more rounds of commands, and writes its plan twice. We did not measure that. The losing run's machines may have stored its plan, and must then be emptied to rejoin, as they had to be before.

## Review
Nobody else has reviewed this fix.
