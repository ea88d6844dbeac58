# ledger-50: A request for records at a huge offset stopped the node

**Status:** Fixed.

**Found by:** `fuzz_a_running_cluster`, once the routes of payments had changed which requests it made.

## How it showed
A node panicked with `attempt to multiply with overflow`, while it read its archive for the API. Only an operator can name an offset, when taking a backup.

## Cause
Cutting a range at the segments' edges computed where the last possible segment ends, which is 2^64.

## Fix
That product saturates.

## Tests
`fuzz_a_running_cluster` failed without the fix. `a_range_in_the_last_segment_that_an_offset_can_name_does_not_overflow` names the case.

## Cost
None.
