# clients-25: Python and Java returned `Rejected` for a malformed transfer while an earlier attempt could settle

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
An attempt had no answer. The bank sent the same ID again with an amount of 0, and got `Rejected`, which promises that no earlier attempt by this client can settle.
This is a gap in the fix of [clients-14](clients-14-forbidden-beside-another-attempt.md). The Rust client cannot express a malformed transfer.

## Cause
The clients looked for unanswered attempts only after `forbidden`.

## Fix
They look after `invalid` too. They now count attempts by their whole content, and `invalid` clears all that have the same. A malformed transfer that was retried would otherwise stay unknown for ever.

## Tests
`invalid_is_not_final_while_an_attempt_with_another_content_can_settle`, in each client's spelling, failed without the fix.

## Cost
A malformed transfer is reported as unknown if another malformed one with its ID has had no answer.

## Review
A second model read the fix and found nothing: a node calls a whole batch invalid only above 1,000 transfers, which neither client sends, so a well-formed attempt stays in doubt.
