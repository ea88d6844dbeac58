# storage-2234: Two seconds of errors from a store make `verify` say `unsound`

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** An object store answered the reads of an intact object with `500 InternalError` for two seconds. `verify` reported a damaged copy. It waits out a 503 of the same length.

**Cause.** `objects/src/error.rs` takes any 500 for possible rot, and `stores/inspect.rs` makes its three reads without a pause.

**The fix to try.** Back off as for a 503, and call a copy damaged only if a much later read fails too.

**Test.** [`two_seconds_of_500_make_the_ledger_unsound.py`](../../testing/known_issues/two_seconds_of_500_make_the_ledger_unsound.py) is expected to fail.
