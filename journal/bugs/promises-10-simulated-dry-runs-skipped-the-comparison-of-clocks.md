# promises-10: The simulator's dry runs skipped the command's comparison of clocks

**Status:** Fixed. The fault was in the simulator, and the product did not change.

**Found by:** A random run of the simulator.

## How it showed
Random seed 2008374, with three machines a site, on `5afa9882`: a dry run named a time that was about 17 s too late. For over a second, every data node that ran had had a clock far ahead.

## Cause
For that case the command compares each survivor's clock with the admin host's, also with `--dry-run`: see [operations-4](operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md).
The simulated command did so, but the random dry runs read the directories without it.

## Fix
Both now take the same step. What they demand of the result is unchanged.

## Tests
The seed failed without the change and passed with it, on the same product code.

## Cost
None.

## Review
A second model found the change justified: the real command compares the clocks in every step, and the promise is about what it prints.
It had loosened another check by accident. The simulator excuses a settlement time by the furthest that the clocks were ahead when they were read, and the dry runs now read even those of stopped machines.
A recovery's readings no longer count for that. The script that is named for the plant `only_right_clock_is_passed_over` still catches it.

A third model read `WallClock::shows`. It returns what `read` did, and only the recovery calls it directly. It no longer raises the lead that excuses a settlement time, so that check is at least as strict as before.
