# security-862: Repeating an old `approvals off` made a host forget the rule

**Status:** Fixed.

**Found by:** A model acting as a tester of `4702c5b8`, by reading. It was then reproduced on installed nodes.

**How it showed.** `approvals off --id X`, `approvals on`, and the first command again left the rule on, but cleared the host's `keeps_two_person`. A restore could then lose the rule.

**Cause.** The command took the first attempt's answer for the present state.

**Fix.** With `--id`, the host forgets only once the ledger says that the rule is off. A repeated `approvals on` is still remembered, which errs on the safe side.

**Test.** `an_old_approvals_off_that_is_repeated_does_not_make_a_host_forget_the_rule`, on real processes.

**Cost.** One more read.
