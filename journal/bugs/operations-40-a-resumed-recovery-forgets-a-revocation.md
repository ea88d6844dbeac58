# operations-40: A recovery that was resumed without the witness could lose a revocation that the witness had

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In a review of [operations-31](operations-31-an-obsolete-site-revokes-through-the-witness.md), on real processes. Only site A and the witness had a revocation. A recovery was interrupted when it had converted
b1 alone. The next run could not reach the witness, so it converted b2 and b3 and then refused to go on. The witness returned, b1 was lost, and a third run succeeded. The revoked certificate worked again,
although the witness had survived.

## Cause
The fix of operations-31 gave each conversion the statements that the witness had reported in the same run. A run without the witness gave none. Nothing made up for that later, because a converted
machine is not converted again, and a second recovery takes only the statements of the ledger that it replaces.

## Fix
The statements are part of the plan, which is made after the witness is sealed and cannot be made without it. So every conversion saves the same revocations, in whichever run it happens. The command
no longer carries statements from one step to the next. A false witness also cannot add to them while a recovery is interrupted.

## Tests
`a_recovery_that_is_resumed_without_the_witness_keeps_the_revocation_that_only_it_had` failed with "the stolen certificate works again".

## Cost
The plan in the file `recovery` has one more field, and is larger by the witness's statements. A plan without that field is still read, and its code is unchanged.

## Review
The model who found it wrote the fix. A second model read it. A malformed file counts as empty, a forged statement is passed over, and the plan's code covers the new field.
But nothing limited the field's size: see [operations-51](operations-51-a-false-witness-inflates-the-plan.md).

Since the witness is converted first, `a_recovery_that_is_resumed_without_the_witness_keeps_the_revocation_that_only_it_had` fails only the conversions of b2 and b3. A testing model who did not make that change found it as strict as before:
with the statements taken out of a resumed plan, the test failed for its own reason.
