# clients-2214: The answer that announces a new ledger has no checksum

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a restore, a request with `Meridian-Checksum` gets a 412 without one. A client that follows the guide discards that answer, retries for ever, and never learns of the loss.

**Cause.** `connection/requests.rs` answers before it reaches the handler that adds the checksum. From the code, a revoked caller's 401 and a few other early refusals do the same.

**The fix to try.** Add the checksum in `respond`, through which every answer passes.

**Test.** [`a_checksummed_request_never_learns_of_a_new_ledger.py`](../../testing/known_issues/a_checksummed_request_never_learns_of_a_new_ledger.py) is expected to fail.
