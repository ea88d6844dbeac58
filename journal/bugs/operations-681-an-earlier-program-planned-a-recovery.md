# operations-681: An earlier program planned a recovery under rules that it did not know

**Status:** Fixed.

**Found by:** A model acting as a tester of upgrades, on real processes.

## How it showed
A learner was down, and site A was then lost. `recover` was run from an admin host that still had `195606a9`. It converted the survivors to a ledger that did not serve, and a second recovery announced a loss.

## Cause
A survivor compared only the version number and the data format, and both programs have the same. By reading, the earlier one took an excused learner for a change of voters, and planned one entry too many.

## Fix
Each step names the newest rules that the command knows, and a survivor refuses fewer than its own. Adding them to the release's name would also have made a survivor that is not yet upgraded refuse the new command.

## Test
`a_survivor_refuses_a_command_that_may_not_know_its_rules`.

## Cost
An upgraded survivor refuses the command of `c7655730` too, which names no rules.
