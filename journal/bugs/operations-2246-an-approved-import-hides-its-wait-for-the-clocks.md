# operations-2246: An approved import hides that it waits for the clocks

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** With unsynchronized clocks, an approved `accounts import` was silent for 60 s. It then said that it had been interrupted and should be run again, which cannot help.

**Cause.** The node answers only that the outcome is not known yet.

**The fix to try.** Answer `clocks_in_doubt`, or print the status's waits whenever a command gives up.

**Test.** [`an_approved_act_hides_that_it_waits_for_the_clocks.py`](../../testing/known_issues/an_approved_act_hides_that_it_waits_for_the_clocks.py) is expected to fail.
