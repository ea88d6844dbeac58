# operations-2164: A recovery refuses the standby that still follows the ledger

**Status:** Fixed. The fix of operations-2181 had brought it in.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** `standby init` for a replacement only writes files, and the ledger goes on with the old standby until the new one calls. If a lone site and the witness are destroyed in between, `recover --standby OLD` is refused. The advised `--without-standby` lost a payment that the old standby had had for 6 s. The loss is announced.

**Cause.** `Standby::cut_of` in `commands/recover/standby.rs` refuses by IDs alone, and the admin host's file names the replacement at once.

**Fix.** `--standby` may name an earlier standby if `--without-standby` gives up the latest, and both refusals advise that. An earlier standby's file alone is still no word on the later one. The script that showed the bug keeps the payment once it follows the new advice.

**Test.** `a_recovery_heeds_neither_an_earlier_standby_nor_a_standbys_revocations_nor_a_rotten_machine`.
