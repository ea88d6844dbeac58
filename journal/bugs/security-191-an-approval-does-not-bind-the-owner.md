# security-191: An approval did not bind the account's owner

**Status:** Fixed.

**Found by:** a model that reviewed the two-person rule.

**How it showed.** A funding of an account that did not exist was approved. One operator then opened that number for a member of their choice, and funded it.

**Cause.** An act names accounts, and an empty account is opened without an approval.

**Fix.** A proposal is refused with `unknown_account` unless every account that it funds, debits, credits or gives a limit exists. An owner never changes. Putting the owner into the act would have changed every line that programs build. A member with a quota can still take a number that an import was meant to use, and the import then reports a conflict.

**Test.** `money_is_not_proposed_for_an_account_that_has_no_owner_yet` and `an_act_names_the_accounts_that_it_changes_and_no_other`.

**Cost.** An account must be opened before its funding is proposed, and a file with an unknown account cannot be proposed.
