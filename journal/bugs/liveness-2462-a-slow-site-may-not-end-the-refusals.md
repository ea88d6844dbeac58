# liveness-2462: Beside a witness in its reserve, a site that was judged slow may not vote again

**Status:** Open. It is what [liveness-2366](liveness-2366-a-hold-down-prolonged-an-outage.md)'s fix left.

**Found by:** A model acting as a tester, on a lab.

**What happens.** The witness's disk is in its reserve, and the link has 70 ms of delay. Site B freezes for a second. All 1,364 payments of the next 30 s got `disk_full`, with every machine up and caught up. Nothing is lost.
If the link is slow for only 3 s and then cut for 1 s, payments wait 4, 16 and 32 s in three rounds. The status says that it waits for "site b to stay caught up for 0ns".

**Cause (by reading).** In the reserve, `arbitration.rs` evicts no slow site, but the witness still publishes its verdict. Once another fault has given out the grant, `conf_change.rs` obeys that verdict and its growing wait.

**To try.** Drop the verdict where it is published, while the witness is in its reserve, so that no reader of it needs a rule of its own.

**Test.** [`a_slow_site_may_not_end_the_refusals.py`](../../testing/known_issues/a_slow_site_may_not_end_the_refusals.py) is expected to fail.
