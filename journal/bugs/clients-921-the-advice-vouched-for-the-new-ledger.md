# clients-921: A command's advice let an old unblock lift a newer block

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester of the fix of [clients-881](clients-881-a-command-refused-the-repeat-that-it-advised.md), which caused it.

**How it showed.** After a restore, a script repeated an old `accounts unblock --id` while no node answered. The command advised repeating it with `--ledger` and the new ledger's ID. That lifted a newer block.
`members reinstate`, `accounts set-limit` and `members set-quota` share the code.

**Cause.** The advice took the ledger from the cluster file, although the user's ID could be from an earlier one.

**Fix.** The advice names a ledger only if the user has named it, or the command has just made the ID.

**Test.** `the_advice_after_an_unanswered_repeat_does_not_vouch_for_the_restored_ledger`.

**Cost.** None. After a loss the advised repeat is refused, as the first run would have been.
