# ledger-185: Opening a closed account reported success

**Status:** Fixed, from rules 5. It was a wrong answer.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** After `accounts close 77`, opening 77 said that it was so already. Its credits were then declined.

**Cause.** Neither kind of opening looked at the status.

**Fix.** Its member gets `account_closed`, and an operator gets `conflict`.

**Test.** `a_closed_account_is_not_reported_as_open_already`, which has the old answers by rules 4.

**Cost.** An import that is run again reports a conflict for each account that has been closed since.
