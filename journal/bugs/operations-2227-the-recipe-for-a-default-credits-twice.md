# operations-2227: The manual's recipe for a default credits the bank twice

**Status:** Fixed.

**Found by:** A model that followed the manual of release 9 as an operator would.

**How it shows.** A bank pays its net late, and the operator books the money with `accounts fund`, as [the recipe](../../docs/risk.md#when-a-bank-defaults) says. The bank's row in the settlement report stays `no`. The daily check wants every member booked, so `settlement book` funds it again.

**Cause.** The report knows only the fundings that `book` made. The manual warns of that only for a member whose booking was refused.

**Fix.** The recipe books a late net with `settlement book --only`, and keeps `accounts fund` for money beyond the net.

**Test.** `the_recipe_for_a_default_books_a_net_where_the_settlement_report_sees_it`.
