# operations-723: `machines remove` reported a refusal, although the removal was under way

**Status:** Fixed.

**Found by:** `a_removal_waits_for_its_site_and_outlasts_the_replacement_of_its_machine`, which failed once in CI.

**Cause.** By reading. The command repeats its request until it gets a final answer. The machine was replaced after the first attempt had taken effect, so the repeat named an earlier machine.

**Fix.** After a refusal, the command goes on if the machine of that name is leaving.

**Test.** The one above. It shows the race only by chance, and no test forces it.

**Cost.** One more status request after a refusal.
