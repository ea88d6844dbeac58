# operations-2226: One huge net stops every member's settlement

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A member with the largest overdraft limit had a net of 2^63. `settlement report` printed nothing, and `book --only` booked nothing for two other members. A cut-off never changes, so that lasts.

**Cause.** `settlement/src/lib.rs` fails the whole reading before the members are chosen.

**The fix to try.** Make it a state of that member's row, or book such a net in parts.

**Test.** [`one_huge_net_stops_every_members_settlement.py`](../../testing/known_issues/one_huge_net_stops_every_members_settlement.py) is expected to fail.
