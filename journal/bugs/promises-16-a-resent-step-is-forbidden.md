# promises-16: The manual did not say that a resent step can be `forbidden`

**Status:** Fixed in the manual. No money moved wrongly.

**Found by:** The first run of the black-box check's `payments-disasters`, with seed 1799437001 on `229cab29`, which a model wrote and ran.

## How it shows
A recovery loses a hold and its post. The payer resends the hold, which is now declined because its deadline has passed. The payee resends its post, and gets `forbidden`, with
"a member may only debit and read its own accounts". The manual named only `expired` and `not_held`. A void or a return gets the same, even from a member that owns both accounts.

## Cause
The answer is deliberate: any other would tell a payee that a payment to it was declined. Only a loss makes a member send such a step, and no run had had both payments and a loss.

## Fix
docs/payments.md names the answer. The general message now also says that a member may follow up only a payment to it that was not declined, which is true in both cases and reveals neither.

## Test
`payments-disasters` requires `forbidden` for every later step of a declined payment.
