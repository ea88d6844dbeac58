# clients-151: An ordered batch went on past `approval_required` and `not_enabled`

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
Row 1 got one of those, and row 2, which spent its money, was declined for good. Once the cause had passed, row 1 settled with the later time.
Before rules 3, a plain transfer also got `not_enabled` if it stood beside a payment of the same account.

## Cause
The schedule took every reply but `retry` for final. It also put both kinds of row in one call, whatever the rules.

## Fix
The node and the clients stop at every refusal that may change ([decision 350](../decisions/350-one-rule-says-which-replies-are-final.md)). Before rules 3 the two kinds share no call.

## Tests
`an_ordered_batch_stops_at_every_refusal_that_may_change` and `before_payments_are_enabled_a_plain_transfer_shares_no_call_with_one` in the API.
`a_payment_that_is_not_enabled_stops_the_later_parts_of_an_ordered_batch` in Python and Java.

## Cost
An operator who sends an unapproved ordered batch is told the acts only of its first call. `--propose` lists them all.
