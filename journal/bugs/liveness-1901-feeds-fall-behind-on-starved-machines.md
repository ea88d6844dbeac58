# liveness-1901: Feeds fall behind on starved machines, and prompt holds expire

**Status:** Fixed as [liveness-2120](liveness-2120-a-feed-that-fell-behind-stayed-behind.md), which traced the cause below on one machine. The runs on separate machines have not been repeated. No answer was wrong.

**Found by:** [Runs 8 and 12 on separate machines](../reports/1900-payments-on-separate-machines.md#a-sites-return), at `6b0b29d6`.

**How it showed.** `meridian bench --confirmed` sent 40,000 payments a second, while the hosts withheld up to 3.6 of a node's 8 cores. Both runs were overloaded for some seconds, and site B was then killed for 20 s.
The ledger answered the whole rate, but the p99 from a step to its feed was 22 and 53 s. Payees learn of holds from their feeds, so 246,117 and 910,842 of 2.8 million holds expired although their payees were prompt. None may expire through one failure.

At 20,000 a second the same fault let none expire. Nor did 40,000 without a fault, or 50,000 for 20 s, although the feeds' p99 then reached 4 s. On one machine [none expired](../reports/1670-rejoin-upgrade-and-payments-at-full-size.md) through a site's loss.

**Likely cause.** A feed that has fallen behind is scanned a page at a time, and each page waits for the last one's cursor. [1260](../decisions/1260-live-feeds-are-pushed.md) measured 39,000 items a second for that on a loaded node.
The largest bank's feed grows by [about 30,000](liveness-1413-a-rejoin-with-payments-did-not-finish.md), so on a slower node it would never catch up. In run 12 a1's lookup threads took 28% of a core, and `meridian status` waited for several nodes "to read faster".
We did not record which banks were behind. The one generator may be at fault too: its feed readers waited for a core three quarters as long as they ran.

**To try.** Time each bank's lag, with the generator on spare cores. Then scan several pages at once, as 1260 proposes.
