# ledger-445: A dispute within a lone site waived the witness's clock

**Status:** Fixed, before any release had it.

**Found by:** A model acting as a tester, which attacked [decision 411](../decisions/411-the-witness-breaks-ties-between-clocks.md) on real processes.

**How it showed.** A lone site restarted with clocks that were a day ahead, and 3 s apart. After a pause of 2 s, the ledger's time leapt by the day, and a hold expired.

**Cause.** A leader needed no witness if its estimate was in dispute. That was meant for a clock of the other site, but two of its own site's sufficed.

**Fix.** Only a clock of the other site stands in for the witness's.

**Test.** `a_lone_sites_fast_clocks_need_the_witness_also_if_they_differ_from_each_other`.

**Cost.** None.
