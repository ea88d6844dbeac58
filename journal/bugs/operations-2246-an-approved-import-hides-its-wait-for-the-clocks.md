# operations-2246: An approved import hides that it waits for the clocks

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** With unsynchronized clocks, an approved `accounts import` was silent for 60 s. It then said that it had been interrupted and should be run again, which cannot help.

**Cause.** The node answers only that the outcome is not known yet.

The gateway does find `clocks_in_doubt`. But it has logged the act once, to learn that an approval is needed, and so may no longer say that nothing was taken.

**Fix.** An import or an operator's act that gives up prints what the status waits for. That covers every other wait too.

**Test.** `an_act_that_gets_no_answer_says_what_the_ledger_waits_for`.

**Cost.** Such a command takes up to 2 s longer to fail. An import is still silent for its 60 s.
