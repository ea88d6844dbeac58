# operations-2227: The manual's recipe for a default credits the bank twice

**Status:** Open. No fix has been tried.

**Found by:** A model that followed the manual of release 9 as an operator would.

**How it shows.** A bank pays its net late, and the operator books the money with `accounts fund`, as [the recipe](../../docs/risk.md#when-a-bank-defaults) says. The bank's row in the settlement report stays `no`. The daily check wants every member booked, so `settlement book` funds it again.

**Cause.** The report knows only the fundings that `book` made. The manual warns of that only for a member whose booking was refused.

**The fix to try.** Let the recipe book a late net with `settlement book --only`, and keep `accounts fund` for money beyond the net.

**Test.** [`the_recipe_for_a_default_credits_a_bank_twice.py`](../../testing/known_issues/the_recipe_for_a_default_credits_a_bank_twice.py) is expected to fail.
