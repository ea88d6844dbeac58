# ledger-289: One slow clock of only two let payments settle after their deadlines

**Status:** Fixed.

**Found by:** A model that attacked the fix of ledger-192.

**How it showed.** A site served alone with two nodes, and one had started with a clock that was an hour behind. A payment settled 3 s after its deadline, and an expired hold was posted.

**Cause.** The lower median of two is the slow clock. Dissent was counted by whole sites, and that site agreed with itself.

**Fix.** If only two clocks are heard and they disagree, all the time between them is in doubt.

**Test.** `the_only_two_clocks_leave_all_the_time_between_them_in_doubt`.

**Cost.** One fast clock of two makes holds wait too, since the two cases look the same.
