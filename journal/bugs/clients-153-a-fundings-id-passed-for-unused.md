# clients-153: A funding's ID passed for unused

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
`meridian batch --dry-run` counted such a row as new, and a stopped batch reported it as `batch_stopped`. Its real answer is `conflict`.

## Cause
A lookup gave `unknown_transfer` for an ID that a funding had reserved.

## Fix
The lookup is still a 404, as the guide says, but has the reason `funding_id`. The node, the three clients and the dry run take that for a used ID.

## Tests
`a_fundings_id_is_not_taken_for_unused` on processes, and the tests of a stopped batch in Python and Java.

## Cost
None.
