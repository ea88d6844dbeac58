# operations-2231: Two runs of `seal make` at once replace a seal

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** Two operators' runs overlapped, and the slower one overwrote the other's file. A check with the first signer's certificate then said that the seal had been altered.

**Cause.** `seal/src/make.rs` looks for the file before it reads the ledger, and writes it afterwards without looking again.

**The fix to try.** Create the file only if it is absent, and otherwise compare the two.

**Test.** [`two_runs_of_seal_make_replace_a_seal.py`](../../testing/known_issues/two_runs_of_seal_make_replace_a_seal.py) is expected to fail.
