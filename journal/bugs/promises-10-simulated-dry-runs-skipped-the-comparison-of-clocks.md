# promises-10: The simulator's dry runs skipped the command's comparison of clocks

**Status:** Fixed. The fault was in the simulator, and the product did not change.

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
