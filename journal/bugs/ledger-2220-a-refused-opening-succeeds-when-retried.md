# ledger-2220: A refused opening creates its money when it is retried

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** An opening with 5,000 for a suspended member got `member_suspended`. After the member was reinstated, the same request with the same ID opened the account. A retry should get the first outcome.

**Cause.** The refusal is stored nowhere: `admin/opening_batch.rs` remembers only the rows that a batch added. From the code, the retry of a successful opening also gets `conflict` once the account is closed.

**The fix to try.** Store all the results of a batch that has an ID, and replay them. That changes an outcome, so it needs new rules.

**Test.** [`a_refused_opening_creates_its_money_when_it_is_retried.py`](../../testing/known_issues/a_refused_opening_creates_its_money_when_it_is_retried.py) is expected to fail.
