# security-2238: One operator ends the standby with a wrong ID, and a restore can then panic

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** An operator with the role `cluster` gave up a standby that did not exist, and the real one stopped for good. `standby remove` copied that ID into the cluster file. With the greatest possible ID, `standby init` and a restore then panicked.

**Cause.** `config/src/policy.rs` merges any ID, and the greatest wins. The next ledger's ID is derived from it, and `ledger_id.rs` asserts that there is room.

**The fix to try.** Give up only the present standby or an earlier one. Refuse IDs from the far future, and turn the assertion into an error.

**Test.** [`a_wrong_id_ends_every_standby.py`](../../testing/known_issues/a_wrong_id_ends_every_standby.py) is expected to fail.
