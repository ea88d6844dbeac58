# ledger-2420: After a small step back of every clock, late payments settled

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it showed.** All seven clocks stepped 1.8 s back. Two minutes later, a payment settled that was sent 100 ms after its deadline.

**Cause.** The nodes follow such a step at 1 ms a second. They remembered how far they had followed a step forward, and not a step back, because that looks like a leap second ([ledger-442](ledger-442-small-jumps-pass-the-promised-200-ms.md)).

**Fix.** The time without the step stays possible, so a step whose deadline or expiry lies in between gets `retry`. New holds and plain transfers go on. The doubt lasts until the clocks are set right or the data nodes are restarted, and the status says so.
A leap second is told apart by its size and its hour: one second, within ten seconds of midnight UTC. It leaves no doubt.

We first meant to let a step back stand after ten minutes, as a step forward does. That would have passed the script, and only postponed the wrong answer.

**Test.** `a_small_jump_back_that_every_clock_takes_lets_no_deadline_pass_until_it_is_undone_or_confirmed`. It was an expected failure, and now runs for over 40 simulated minutes. The test of a leap second now has that at midnight.

**What remains.** A wrong step of exactly one second at midnight reads exactly as a leap second does, which must need no operator. A restart believes the clock that it starts with.

**Cost.** After a rightful step back of all clocks, a payment with less time left than that step cannot settle until the data nodes have restarted.
