# operations-67: Two runs of `recover` with different witnesses each convert some directories

**Status:** Open.

**Found by:** A tester of the fix for [operations-65](operations-65-two-recoveries-each-convert-some-directories.md), on real processes.

## How it showed
One operator named site A as lost, and was slow after converting the witness. Another installed a new witness, and named b2 and b3. In 3 of 3 runs b2, b3 and the old witness were converted to one ledger,
and the other machines to another, although both runs had b1. The first run failed and started nothing, and no transfer was lost. With one witness, only one run converted anything.

## Cause
The witness decides between two runs only if it is the same machine. The other survivors are converted together, and only those that both runs have named can refuse.
The fault is older than that fix, whose guide admitted it only for runs with no survivor in common.

## Why it is open
Runs with no machine in common cannot learn of each other. For the others, no order of conversion helps, since a run does not know which survivors are shared. A machine could refuse a second ID once it has
adopted one, but then a run that was killed before it stored its plan would block every later one. We built neither. The guide now states the whole exception. The earlier fix should stay, because it only narrows the fault.

## Tests
`of_two_runs_with_different_witnesses_only_one_converts_any` is expected to fail.
