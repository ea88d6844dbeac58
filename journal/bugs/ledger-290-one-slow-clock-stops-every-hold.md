# ledger-290: One slow clock stops every hold, if it is all that is heard of its site

**Status:** Fixed. It was a cost of ledger-192's fix.

**Found by:** A model that attacked that fix.

**How it showed.** Site A served alone, and one machine of site B came back with a clock that was 5 s behind. Every hold got `clocks_in_doubt`, and settlement times were 5 s early, until that clock was set right.

**Cause.** Site A's three clocks may share a time server that is fast, and the one clock may be right. The readings are the same.

**Fix.** Those readings alone allow none: demanding two dissenting clocks would let a site's fast clocks expire holds. The nodes now ask the witness, and a confirmed site and the witness together outvote one clock
([411](../decisions/411-the-witness-breaks-ties-between-clocks.md)).

**Test.** `one_slow_clock_that_is_all_that_is_heard_of_its_site_delays_nothing` was expected to fail. It now runs whole nodes' clocks and a witness, and also demands the wait if the witness sides with the one clock.

**Cost.** A node whose clocks are in dispute asks the witness 20 times a second.
