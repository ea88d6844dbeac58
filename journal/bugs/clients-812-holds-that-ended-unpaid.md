# clients-812: After a restore, `transfer` placed an ended hold again, or called it paid

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs of `4702c5b8`.

Both have one cause: a hold keeps the answer `held` after it has been voided or has expired, and the commands took that for paid.

| How it showed | Fix |
|---|---|
| A hold expired, and the bank paid under a new ID. A restore lost both. The same commands asked nothing, the payee posted the hold, and the invoice was paid twice | A run that has a hold needs [the user's word](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md), even if it was answered here |
| A voided hold was kept, and its ID had a note of a conflict. Its command said that it "has been paid", so that the lost replacement must not be resent | The command looks at the hold's present state |

**Test.** `a_voided_hold_is_not_called_paid_if_it_is_kept_nor_placed_again_unasked_if_it_is_lost` shows both on `4702c5b8`.

**Cost.** Resending a lost hold needs `--reconciled` once.
