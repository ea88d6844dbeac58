# clients-2073: After a restore, one key is both `ACSC` and `RJCT`

**Status:** Fixed for a hub that compares by `event`. `key` is unchanged on purpose, which `testing/known_issues/after_a_restore_an_inbox_key_has_two_meanings.py` shows.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** A restore lost a post, and the hold expired. The `RJCT` had the key and the `MsgId` of the earlier `ACSC`. A resent return got the key of another that was lost. A cut-off that was taken again gave a statement with the old `Id`.

**Cause.** Those names came from the numbers of steps and cut-offs, which a restore winds back.

**Fix.** Each item has an `event`, and each entry an `NtryRef`, which follow from what happened. `MsgId` and a statement's `Id` now do too. See [the decision](../decisions/2061-names-that-outlast-a-restore.md).

**Test.** `test_an_event_and_a_statement_keep_their_meaning_across_a_restore` in `testing/e2e/test_iso20022_matching.py`.

**Cost.** A hub must store one more field.
