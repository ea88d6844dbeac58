# operations-65: Two runs of `recover` at once converted directories to two different ledgers

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
Two operators named different machines as lost, and the first one's shell was slow. Site B was converted to one ledger, and site A and the witness to another, in 3 of 3 runs. Only the second could serve.
The first operator was advised to empty the witness's directory, which belonged to that ledger.

## Cause
A run converted all its survivors at once, and was refused only on those that both runs had named.

## Fix
A run converts the witness first, and the others only if that succeeded. A directory that another run has converted is reported as such, without that advice.
Two runs with different new witnesses and no survivor in common cannot learn of each other, and [the guide](../../docs/recovery.md) now says so.

## Tests
`of_two_runs_that_name_different_survivors_only_one_converts_any` failed without the fix. The testing model's script no longer shows the bug.

## Cost
A recovery takes one more round of commands.

## Review
A testing model who did not write the fix read it, and ran the first testing model's script, which passed. On real processes, a second run was then let in between the first one's witness and its other survivors. Both runs failed,
only one had converted anything, and running that one again completed it. So did a run that was killed when only the witness had the plan. The fix changed no existing test.

With different witnesses, both runs still convert directories even if they share a survivor, which the guide denied. That is [operations-67](operations-67-recoveries-with-different-witnesses.md).
