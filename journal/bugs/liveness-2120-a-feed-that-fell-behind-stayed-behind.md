# liveness-2120: A large bank's feed that fell behind stayed behind, and its holds expired

**Status:** Fixed. It is the cause of [liveness-1901](liveness-1901-feeds-fall-behind-on-starved-machines.md).

**Found by:** A model's stress runs at `ee03c792`, and `drill site-loss --confirmed` at full size on a host that withheld a tenth of its cores.

**How it showed.** With site B down and one core for each node, the largest bank's reader went away for 10 s at 13,224 payments a second. Forty seconds after its return the feed was 24 s behind, and 114,158 holds had expired. The ledger granted every new hold meanwhile. The drill let 130,808 holds of prompt payees expire.

**Cause.** A feed got one page of 1,000 items for each call, and the next call waited for that page's cursor. On a busy node a call takes 40 to 65 ms, because it crosses the execution thread twice and a lone site also holds its reply for a round trip. That bank's feed grows about as fast. The partitions that were still in memory also took the page's room first, so the oldest items waited longest. And nothing related new holds to their payee's lag.

**Fix.** A follower that is behind gets up to 16 pages in one call, oldest first, and makes its next call while it sends them: see [2120](../decisions/2120-a-feed-catches-up-many-pages-at-a-time.md). A hold that its payee would see too late gets `retry`: see [2121](../decisions/2121-no-hold-that-its-payee-would-see-too-late.md).

**Cost.** Up to four more threads for each node, and up to 16 MiB of the API's memory for a member that is catching up. Holds to a bank whose feed is late wait until it is not.

**Tests.** `a_prompt_reader_that_is_behind_gets_many_pages_for_each_call`, and the scripts in `testing/sim/src/scripts/late_feeds.rs`.
