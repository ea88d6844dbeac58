# ledger-182: A member's own step was marked `by_operator`

**Status:** Fixed, from rules 5. It was a wrong answer.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** A member and an operator voided one hold in the same epoch. The member won, and both feeds said that an operator had acted.

**Cause.** The first pass sent the marks, before it was known which request had won.

**Fix.** The second pass sends them with the verdicts, and only for the request that has won its key.

**Test.** `only_the_request_that_wins_decides_whether_a_step_is_marked_as_an_operators`, which has the false marks by rules 4.

**Cost.** None.
