# ledger-6: An opening balance moved money to a suspended member

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

A funding of a suspended member was refused, but opening a new account with a balance of 500 raised its position from 1,000 to 1,500.

## Cause

`Partition::open` did not look at the suspended members. The naive ledger of the random test had the same omission.

## Fix

A new account whose balance is not zero, in either direction, gets the result `member_suspended` and is not opened. An empty account may still be opened.
A repeat of an opening that took effect still gets `already_open`. The refusal is not stored, so the same import succeeds once the member is reinstated.
`meridian accounts import` and `open` count the refusals, and exit with 1.

## Tests

- `an_opening_balance_moves_no_money_to_or_from_a_suspended_member`, and `p2_p3_p4_p6_every_replica_answers_as_a_naive_ledger_does`. Both fail without the fix.
- The simulator accepts the refusal only for a member that an operator has asked to suspend.
- On processes, the first reproduction now gets `member_suspended`, and the position stays at 1,000.

## Cost

The API has a new result. A rule of execution changed, so the log entry's version is 6. Speed was not measured.

## Review
A second model read the rule for repeats and for both signs of the balance, and found no gap.
