# operations-480: The console misreported holds, returns, legs and references

**Status:** Fixed.

**Found by:** A model acting as a tester, in a browser against a lab.

## How it showed
- A hold that had been voided or had expired was shown as "held" for ever.
- An account had no `held` or `available`, so a true decline looked false. A transfer showed neither its returns nor its linked legs.
- A statement's rows had no kind or code, so a linked leg looked like one ID debited twice.
- The reference `INV  7   A` was shown as `INV 7 A`.
- At 1,280 pixels, amounts over 2^53 pushed a member's position out of view, and the previous one read like it.

## Cause
The page read only the fields that existed before the ledger had payments. Its style collapsed spaces, and the position was the last column.

## Fix
A lookup shows `state`, every step and leg, the returns, the reference, and the held and available funds. A statement has each row's kind. Text keeps its spaces, and the position is the first column.

## Test
In `test_console.py`: `test_a_hold_that_has_ended_is_not_shown_as_held`, `test_every_step_and_leg_of_a_payment_is_shown`, `test_a_reference_keeps_its_spaces` and `test_a_large_position_stays_in_view`. Each runs on a lab, and failed without the fix.
An older test expects the same figures in the new order.

## Cost
None.
