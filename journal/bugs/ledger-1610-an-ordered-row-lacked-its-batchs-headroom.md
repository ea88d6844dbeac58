# ledger-1610: An ordered row lacked the headroom that its batch had brought

**Status:** Fixed.

**Found by:** [reading the third pass](../reports/1612-a-day-and-the-cap-from-outside.md), and then on a lab. Member 11 has a cap of 0. An operator's ordered batch pays it 100, and then pays 100 in its name.
The second row was declined with `cap_exceeded`, and the position then showed a headroom of 100. Sent one after another, both settle, and an ordered batch promises the same.
P14 itself held, since the credit had not been acknowledged. A member's own batch debits only that member, so it cannot meet this.

**Cause.** The third pass gave a row the funds that earlier rows had brought, but not the headroom. The naive ledger had the same rule, and no checker had reported it.

**Fix.** An ordered row that pays a pooled member is a bid too, and names what it brings. The third pass adds that to the member's headroom. An ordered bid grows by at least one byte.
Leaving the second row undecided would have needed no new field, but two more rounds for each such row.

**Tests.** `p14_an_ordered_row_has_the_headroom_that_earlier_rows_have_paid_to_its_member`, and the comparison with the naive ledger, which now counts such credits. Both fail without the fix.
With it, the simulator's 200 runs with caps pass. They are redrawn, and the runs without caps are not.
