# security-2154: One request closes the ledger for good, or reopens one that has moved

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
An open closure that named a later ledger made a moved ledger serve again. Under the two-person rule, one operator could post a final closure, or one with the greatest turn, and nobody could undo either.

## Cause
A closure was merged like any part of the policy, where the greater value wins. Nothing checked its ledger, its turn or who had asked.

## Fix
A node takes only a closure of its own ledger, from an operator or a peer. An operator can take only the next turn, or make the present closure final. Under the rule, two operators must ask to close.

## Test
`moved_ledger::under_the_two_person_rule_one_operator_cannot_close_the_ledger`, and `an_operator_can_only_take_the_next_turn_or_make_the_present_closure_final`.

## Cost
Under the rule, two operators must each run `standby promote --planned`.
