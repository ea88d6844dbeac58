# clients-2214: The answer that announces a new ledger has no checksum

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a restore, a request with `Meridian-Checksum` gets a 412 without one. A client that follows the guide discards that answer, retries for ever, and never learns of the loss.

**Cause.** `connection/requests.rs` answers before it reaches the handler that adds the checksum. From the code, a revoked caller's 401 and a few other early refusals do the same.

**Fix.** `Requests::run`, through which every such answer passes, adds the checksum.

**Test.** `the_news_of_another_ledger_has_a_checksum_if_the_request_has_one`.
