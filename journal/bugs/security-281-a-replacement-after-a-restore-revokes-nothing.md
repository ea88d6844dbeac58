# security-281: After a restore, `machines replace` revoked and issued nothing

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

**How it showed.** The command said that the old machine's certificate was revoked. It stayed valid, and the new machine had none.

**Cause.** The record of a machine's arrival was named for the topology's version alone. A restore numbers those from 0 again, so the earlier ledger's record made the run pass for a repetition.

**Fix.** The record's name has the ledger's ID.

**Test.** `a_replacement_after_a_restore_does_not_pass_for_the_earlier_ledgers`.

**Cost.** A `machines replace` that is repeated across a recovery or this upgrade is refused without `--again`. At first it counted as a new one, and a model that attacked the fix
saw it throw a stopped new machine out. `a_replacement_that_is_repeated_after_a_change_of_ledger_leaves_the_new_machine_in_place` guards that.
