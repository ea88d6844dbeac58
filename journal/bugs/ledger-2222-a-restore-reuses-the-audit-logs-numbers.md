# ledger-2222: After a restore, a reader of the audit log misses new entries

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A restore lost 60 entries. A reader went on from its stored `next`, got 200, and never saw the new ledger's eight fundings, which had lower numbers.

**Cause.** `after` is a bare number that names no ledger (`PageParameters` in `http/admin.rs`). From the code, the lists of cut-offs and proposals page in the same way.

**The fix to try.** Make `next` a cursor that names its ledger, and go on accepting a number as a place that the caller has chosen.

**Test.** [`a_restore_reuses_the_audit_logs_numbers.py`](../../testing/known_issues/a_restore_reuses_the_audit_logs_numbers.py) is expected to fail.
