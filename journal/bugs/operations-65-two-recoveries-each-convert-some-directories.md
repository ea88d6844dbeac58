# operations-65: Two runs of `recover` at once converted directories to two different ledgers

**Status:** Fixed.

**Found by:** A tester of the promises, on real processes.

## How it showed
Two operators named different machines as lost, and the first one's shell was slow. Site B was converted to one ledger, and site A and the witness to another, in 3 of 3 runs. Only the second could serve.
The first operator was advised to empty the witness's directory, which belonged to that ledger.

## Cause
A run converted all its survivors at once, and was refused only on those that both runs had named.

## Fix
A run converts the witness first, and the others only if that succeeded. A directory that another run has converted is reported as such, without that advice.
Two runs with different new witnesses and no survivor in common cannot learn of each other, and [the guide](../../docs/recovery.md) now says so.

## Tests
`of_two_runs_that_name_different_survivors_only_one_converts_any` failed without the fix. The tester's script no longer shows the bug.

## Cost
A recovery takes one more round of commands.
