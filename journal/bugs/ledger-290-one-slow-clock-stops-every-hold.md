# ledger-290: One slow clock stops every hold, if it is all that is heard of its site

**Status:** Open. It is a cost of ledger-192's fix.

**Found by:** A model that attacked that fix.

**How it showed.** Site A served alone, and one machine of site B came back with a clock that was 5 s behind. Every hold got `clocks_in_doubt`, and settlement times were 5 s early, until that clock was set right.

**Cause.** Site A's three clocks may share a time server that is fast, and the one clock may be right. The readings are the same.

**Why it is open.** Demanding two dissenting clocks would end the wait, and let a site's fast clocks expire holds in that other case. We kept the wait. No other fix was tried.

**Test.** `one_slow_clock_that_is_all_that_is_heard_of_its_site_delays_nothing` is expected to fail.
