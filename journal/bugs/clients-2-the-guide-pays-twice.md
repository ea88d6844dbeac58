# clients-2: A bank that followed the guide's steps after a restore paid an invoice twice

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
An invoice was declined for funds, and paid again under a new ID. After a restore, the bank resent both as the guide said, and both settled.

## Cause
Step 3 said to resend everything, including the declined transfers. The advice to use up a replaced ID came in step 4, too late. The recovery page
said that resending is always safe.

## Fix
Using up IDs is now a step of its own, before the resending, which leaves those IDs out. The steps also say what to do if the original has already
settled, to keep the earlier time if the ledger changes twice, and to reset `complete_through`. docs/recovery.md and `ledger.proto` agree with them.

## Tests
The guide's example now takes all seven steps through a restore that loses a decline, its replacement and a cut-off.
`test_the_guide_leads_from_a_certificate_to_a_reconciled_day` runs it, and `test_the_example_of_a_restore_takes_the_numbered_steps_in_their_order`
ties it to the list. With the declined invoice resent in place of step 3, the first failed: the payer was left with 25, and not 925. The
reproduction's payee now holds 500.

The example does not reach a `conflict` in step 3, or a second change of ledger.

## Cost
None.

## Review
A second model walked through the steps on paper. They paid twice if an invoice had been replaced twice and its first attempt had settled, because only one
replacement was used up. They also did not say what a second change of ledger means for used-up IDs. The text now covers both, but the example reaches neither.
