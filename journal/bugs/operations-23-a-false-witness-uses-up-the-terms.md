# operations-23: A false witness could make a recovery use up the ledger's terms

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of security-19 gave the witness's disk the last term but one, and the recovery made a plan from it. By reading, every survivor would have been converted to the last term, so that no
election could follow, and a second recovery would have overflowed even with an empty witness. Only a backup would have been left. The grant's number, the topology's version and the ledger ID were open to the same.

## Cause
Each of the new ledger's numbers follows the highest that any survivor has. A running node bounds the witness's numbers, but the recovery did not.

## Fix
The recovery refuses a witness that is more than 2^32 ahead of every surviving data node in one of those numbers, and asks for an empty one. It checks again once the survivors are sealed.

## Tests
`a_false_witness_cannot_use_up_the_new_ledgers_numbers` tries six forgeries, and failed at the first without the fix. No false witness was run on real processes.

## Cost
None for a true witness. No format changed.

## Review
A second model read the fix, and found no true or empty witness that it refuses, also after an interrupted recovery or with an old cluster file.
