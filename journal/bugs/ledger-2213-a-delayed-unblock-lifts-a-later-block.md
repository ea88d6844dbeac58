# ledger-2213: A delayed unblock lifts a block that another program confirmed later

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** Two programs of one member have read revision 0. The first blocks the account, and then sends an unblock, which is delayed. The second blocks with revision 0, and is told that it succeeded. The unblock arrives, and the account pays.
This is what remains of [ledger-193](ledger-193-a-late-unblock-lifts-a-newer-block.md).

**Cause.** `gateway/own_account.rs` takes any block that aims at the present revision for a repeat, and does not raise the revision. HTTP says `replayed`, but the Python and Java clients drop that.

**The fix to try.** Give each block a random ID, and keep the last one beside the revision. Or let a client block again with the new revision when its first attempt is answered with `replayed`.

**Test.** [`a_delayed_unblock_lifts_a_block_that_was_confirmed_later.py`](../../testing/known_issues/a_delayed_unblock_lifts_a_block_that_was_confirmed_later.py) is expected to fail.
