# clients-136: The steps for a change of ledger refunded twice, and held an invoice twice

**Status:** Fixed, in the steps and [in the recovery](../decisions/400-no-outcome-contradicts-an-answer.md).

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A return or a hold was declined, and made again under a new ID. A recovery without the witness granted the first. Step 3's transfer did not touch the return, and had no case for `held`, so step 4 sent the second too.

## Cause
The recovery executed declined requests ([promises-4](promises-4-recovery-pays-a-declined-transfer.md)), and step 3 knew only transfer IDs.

## Fix
The recovery still executes them, and lists them as doubtful. Step 3 counts `held` as settled, and says how to use up a post and a return. A return is sure to be declined while its account is blocked.

## Tests
`a_return_that_was_given_up_can_be_used_up_after_a_restore` follows the step. It needed no change of the program.

## Cost
Using a return up takes one of its payment's 64, and blocks the account for a moment.
