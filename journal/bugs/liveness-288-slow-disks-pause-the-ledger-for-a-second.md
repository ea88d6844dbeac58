# liveness-288: A site's slow disks can pause the ledger for 1.1 s

**Status:** Open. It is the cost of liveness-261.

**Found by:** `site_with_slow_disks_is_evicted` and `drill slow-site`, once an eviction waited for a second.

**Cause.** The promise is a pause of at most 200 ms. At that time a stall that will pass looks the same as disks that stay slow, and an eviction costs the second copy. [Decision 370](../decisions/370-the-second-copy-comes-before-a-short-pause.md) chose the copy.
An answer within 200 ms needs either a write in the slow site, which takes longer, or an eviction. So no fix can keep both this promise and the one that a stall of under 850 ms evicts nothing.

**What stays strict.** The drill keeps its limit of 200 ms, and so fails at full size. The script's first form is the expected failure `site_with_slow_disks_pauses_the_ledger_for_at_most_200_ms`.
