# operations-2184: Two promotions at once converted machines to two ledgers

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
Two operators promoted at once, over shells that were slow to different machines. Each converted some machines, both failed, and no repeat could finish.

## Cause
Each run had prepared every machine, but not last on every machine, and each then converted them side by side. A machine that was converted already also agreed to any plan.

## Fix
A run converts the first machine that has the cut, and the others only after that. A converted machine refuses another plan. So one run gets through, and a repeat finishes its plan.

We also considered refusing to prepare an earlier plan over a later one. A repeat must do just that for a plan that is fixed, and a restart of the standby forgets the plan, so it would have needed this rule too.
Two runs could still differ on which machine is first, if that machine's data proves sound for one and damaged for the other.

## Tests
`a_promotion_that_loses_the_first_machine_to_another_run_converts_no_other`, and for the converted machine `a_repeated_promotion_stops_for_an_old_ledger_that_is_back_and_for_a_recovery`, on real processes.

## Cost
One more step through the shell.
