# clients-881: After a loss, a command refused the repeat that it had advised

**Status:** Fixed.

**Found by:** A model acting as a tester of the fix of clients-852, which caused it.

**How it showed.** `accounts unblock` and three other commands printed "repeat it with --id X". That repeat was refused, because it named no ledger.

**Fix.** The advice of those commands has `--ledger` too.

**Test.** The end of `an_operators_repeated_command_does_not_undo_a_newer_restriction_after_a_restore`, which fails without the fix.

The tester also showed that a payee's repeated block declines a resent payment that came before it. A block against fraud cannot wait, so step 4 of the manual now has the payer wait.
