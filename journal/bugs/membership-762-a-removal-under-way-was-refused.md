# membership-762: `machines remove` reported a refusal while its removal was under way

**Status:** Fixed.

**Found by:** The process test `a_removal_waits_for_its_site_and_outlasts_the_replacement_of_its_machine`, once, on a busy machine.

**How it showed.** The status showed that b1 was leaving. b1 was then replaced, and the command ended with "b1 has been replaced since this cluster file was written".

**Cause.** The command repeats its request until it is answered. A replacement inherits the removal, but the repeat counted as made only for the very machine that it named.

**Fix.** It also counts as made if a later machine of that name is leaving.

**Test.** `removal_is_repeated_after_its_machine_has_been_replaced` fails without the fix.
