# operations-554: `drill mass-expiry` could not run on a starved machine

**Status:** Fixed.

**Found by:** `holds_that_expire_at_one_instant_are_all_released`, once, on a starved machine.

**How it showed.** The drill ended with "only N of 1000 holds were open at once".

**Cause.** It chose the holds' deadline before it sent them, and allowed 6 s more than the offered rate needs.

**Fix.** If the deadline passes before the last hold is answered, the drill says so in its events, and grants others with twice the time that those took. The checker judges both sets.

**Test.** That test, which is unchanged.

**Cost.** None.
