# security-13: The witness's key could use up the numbers by which fallbacks are named

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of the fix of security-2 found it by reading. In a scenario in which the witness sent `Grant::first` as `u64::MAX`, the data nodes took that as the
number of the present outage. By the store's code, a fallback with that number is never deleted, and no later one is made. So a recovery long after the
witness's replacement would have found only that old copy. That consequence was not run.

## Cause
`Grant::first` was added beside the filter on the witness's packets, which bounded only the grant's number.

## Fix
A data node ignores a packet from the witness in which `first` is above the grant's number.

## Tests
`false_witness::the_witness_cannot_use_up_the_numbers_of_the_outages` failed without the fix.

## Cost
None.

## Review
A reviewing model saw the test fail without the check, and read each use of `Grant::first`. It cannot exceed the grant's number, which has a bound of its own. A false witness can still name too early an outage in a grant of its own. That was not run.
