# operations-90: A directory that an abandoned run had converted blocked a resumed recovery, which named no way out

**Status:** Fixed.

**Found by:** CI, with random seed 709 on `80f43bbf`. The fix of [operations-65](operations-65-two-recoveries-each-convert-some-directories.md) had brought it.

## How it showed
A recovery was killed after it had converted the witness. A second one, with other survivors and an empty witness, was killed too, and that witness was lost. Every later run resumed the second plan, reached the first witness,
and said that another recovery was under way. None was, and the message named nothing else to do.

## Cause
Since operations-65, a directory that another run has converted is refused without the advice to empty it, because it may be part of a ledger that serves. That suits a run which has stored nothing, and can simply stop.
A stored plan cannot be dropped.

## Fix
A resumed run still refuses, but names the other ledger, and says how to keep either one. The command cannot make that choice, since it may not reach the machines on which the other has served.
The simulator's operator follows that advice, and so empties the directory as it did before operations-65.

## Tests
`a_resumed_recovery_says_how_to_get_past_a_directory_that_an_abandoned_run_has_converted` fails without the fix.

## Cost
None.

## Review
A testing model who did not write the fix applied only its changes of the source and of the simulator's operator to `80f43bbf`. Seed 709 then met the new refusal once, and passed every check.

On real processes, one run was killed after it had converted the witness, and another, with the other site and an empty witness, at the same point. With the first witness back, the second run gave the new message each time.
Both pieces of advice worked, in one run each: emptying the witness, and finishing the first run instead. The earlier transfers were there, the other site rejoined empty, and `meridian verify` passed.

The simulator is as strict as it was before operations-65. Its operator acts only on the new refusal, and a run that stays refused as a rival still fails.
That operator always empties the directory, so the simulator does not try the advice to keep the other ledger.
