# ledger-65: A payer could cancel its hold by blocking its own account

**Status:** Fixed, before rules 3 were released.

**Found by:** reading, and then on a lab.

## How it showed
The payer held 100, and blocked the paying account. The payee's post was declined with `account_blocked`, which released the funds, and the payer unblocked.
Blocking one of its own accounts that took a linked fee did the same. The manual says that the payer cannot cancel.

## Cause
A block declines a post. That rule dates from when only operators could block. Members' blocks came later, and set the same status.

## Fix
A post heeds no member's own block but the payee's. An operator's block and a suspension still decline it. See [226](../decisions/226-what-other-members-can-do-to-you.md).

## Tests
`a_post_is_stopped_by_an_operator_or_by_the_payees_block_and_by_no_other_members`, the plant `payers_block_stops_a_post`, and two steps of
`a_member_and_the_house_run_their_day_from_the_command_line`.

## Cost
A bank that suspects fraud must ask an operator to stop the holds that are already open.
