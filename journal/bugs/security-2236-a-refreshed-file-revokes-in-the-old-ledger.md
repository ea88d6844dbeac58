# security-2236: After a promotion, a second admin host revokes keys in the old ledger

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The host ran `machines refresh` on the standby's cluster file, and most commands then worked. But `certs revoke` called the lost region and failed, so the stolen key went on paying. After a planned move it exited with 0 instead.

**Cause.** `adopt` in `config/src/machines.rs` takes the new ledger's ID and keeps `follows`, so the file still passes for a standby's.

**The fix to try.** Let `adopt` promote a standby's file.

**Test.** [`a_refreshed_file_revokes_in_the_dead_ledger.py`](../../testing/known_issues/a_refreshed_file_revokes_in_the_dead_ledger.py) is expected to fail.
