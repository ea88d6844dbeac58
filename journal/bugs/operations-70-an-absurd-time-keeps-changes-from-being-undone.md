# operations-70: After one change with an absurd time, no command could undo a drain or clear a limit

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of the operator's tools, on real processes.

## How it showed
An operator's script sent `POST /v1/policy` with `at_ms` in nanoseconds. From then on, `drain a2 --undo` and `limits clear 7` were refused with "a later change has overtaken this one", however often they
were run, in 2 of 2 runs. With milliseconds they worked. The thief of an operator's key could have done the same, and it would have outlasted the revocation.

## Cause
The fix of [operations-64](operations-64-a-delayed-request-undoes-a-later-drain.md) cut a change's time off at 2^52. The commands give each change a time after the last of any setting, so all later ones were cut off to the same time, and the greater value won.

## Fix
Above that bound, a change may still be one millisecond later than the last that the node has.

## Tests
`a_change_with_an_absurd_time_keeps_no_later_one_from_being_undone` failed without the fix. The testing model's script no longer shows the bug.

## Cost
None.

## Review
A testing model who did not write the fix read it and reran the script on real processes, where the drain was undone and the limit cleared. By reading, a delayed request keeps its earlier time above the bound too.
