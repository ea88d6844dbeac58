# promises-556: Another member's hold keeps an empty account from being closed

**Status:** Fixed in the manual, which promised two things that contradict each other. The behaviour stays, and is a known issue.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Closing an empty account to which a hold was open got `funds_held`. A credit that fitted only without that hold was declined with `overflow`.

**Cause.** That is the fix of [ledger-183](ledger-183-a-payer-cancels-its-hold-by-filling-an-account.md).

**Why no fix is possible.** An emptied account can be closed at once, no money moves into a closed account, and only a block stops a post. With an open hold, one of the three must give way.
The first does, because the operator can void the hold and then close the account. The same goes for the room in an account, which needs a balance near 2^63.

A fourth way would be to accept the closing, and let it take effect when the hold ends. But the post then leaves money in the account, so the answer `done` would be false. The refusal is true, and moves no money.
[The promises](../../docs/promises.md) now state the condition, and how to close such an account at once.

**Test.** `p10_neither_a_funding_nor_a_closing_stops_a_post` shows the one broken under rules 4, and the other under rules 5. `an_empty_account_can_be_closed_although_anothers_hold_will_credit_it` and `a_credit_that_fits_settles_although_anothers_hold_will_credit_the_account` are expected to fail.

**Cost.** None.
