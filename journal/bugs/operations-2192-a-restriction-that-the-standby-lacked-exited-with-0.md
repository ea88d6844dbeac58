# operations-2192: A restriction that the standby lacked exited with 0

**Status:** Fixed.

**Found by:** A model's reading of the manual, and then a model acting as a tester, on real processes.

## How it showed
`members suspend` exited with 0 while the standby was cut off. After a promotion the member paid.

## Cause
The commands only printed `saved_at_standby`, although the Java and Python clients fail on it.

## Fix
They exit with 2, with the reason `not_at_standby`. The rest of the report is as before. `machines replace` and `remove` still exit with 0, because a promotion revokes every old node anyway.

## Tests
`a_restriction_acts_at_once_and_is_confirmed_only_when_a_promotion_would_keep_it` used to demand 0, and now demands 2.

## Cost
A script that restricts while the standby is down sees a failure until the standby is back or given up. The restriction is in force all the same.
