# operations-2164: A recovery refuses the standby that still follows the ledger

**Status:** Open. The fix of operations-2181 brought it in.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** `standby init` for a replacement only writes files, and the ledger goes on with the old standby until the new one calls. If a lone site and the witness are destroyed in between, `recover --standby OLD` is refused. The advised `--without-standby` lost a payment that the old standby had had for 6 s. The loss is announced.

**Cause.** `Standby::cut_of` in `commands/recover/standby.rs` refuses by IDs alone, and the admin host's file names the replacement at once.

**What to try.** Take the earlier standby's cut if it is of this ledger and ahead, and ask separately for the operator's word on the later one. Promoting the old standby instead was not tried.

**Test.** `testing/known_issues/a_recovery_refuses_the_only_standby_that_follows.py` is expected to fail.
