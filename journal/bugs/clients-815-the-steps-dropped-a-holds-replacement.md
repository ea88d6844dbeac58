# clients-815: The steps after a loss left the replacement of a voided hold unpaid

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `4702c5b8`.

**How it showed.** A hold was voided, and paid under a new ID. A restore kept only the hold. In step 3 the payer used up the new ID, and in step 4 the payee resent its void. Nothing was paid.

**Cause.** The manual said that an open hold counts as settled, and so did `transfer` and `batch`.

**Fix.** Both say to leave the replacement alone until the hold has ended, and then to go by how it ended.

**Test.** `a_hold_whose_void_is_lost_is_not_called_paid` fails on `4702c5b8`.

**Cost.** That one payment waits for its payee, or for the hold's expiry.
