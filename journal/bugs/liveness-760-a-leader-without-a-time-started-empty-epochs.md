# liveness-760: A leader that waited for the witness's clock started empty epochs

**Status:** Fixed. No release had it.

**Found by:** The simulator, at seeds 1183 and 2826, after the fix of [ledger-636](ledger-636-a-lone-sites-clocks-drift.md).

**How it showed.** After a jump of its clock, a lone site's leader was in a busy loop.

**Cause.** One test said whether to start an epoch, and another whether its entry had a time. Only the second had learnt to wait for the witness, so the commands stayed queued and started one empty epoch after another.

**Fix.** Both ask `Clocks::entry_time`.

**Test.** Both seeds are among CI's random faults, and failed without the fix.
