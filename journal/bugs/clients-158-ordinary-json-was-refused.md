# clients-158: A byte-order mark, or a member in quotes, was refused without its cause

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
A request body or a cluster file that began with the mark got "expected a JSON object" or "expected value at line 1 column 1". An opening with `"member": "7"` was told that a member is a whole number.

## Cause
Nothing left the mark out, and a member was read only as a JSON number, although every other number in an opening must be a string.

## Fix
The mark is left out. A member may be a number or a string, in an opening and in a change.

## Tests
`ordinary_input.rs` among the API's tests.

## Cost
None.
