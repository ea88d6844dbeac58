# operations-2226: One huge net stops every member's settlement

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A member with the largest overdraft limit had a net of 2^63. `settlement report` printed nothing, and `book --only` booked nothing for two other members. A cut-off never changes, so that lasts.

**Cause.** `settlement/src/lib.rs` fails the whole reading before the members are chosen.

**Fix.** It is now a state of that member's row, and the other members are reported and booked. Such a net itself must be booked by hand, in parts.

**Test.** `a_net_that_no_funding_can_move_concerns_only_its_own_member`.
