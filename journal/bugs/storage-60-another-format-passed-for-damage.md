# storage-60: Another release's files passed for damage

**Status:** Fixed.

**Found by:** A model's review of `d1827beb`.

## How it showed
With one field added to an account's row, a restarted lab moved all 36 checkpoints to `damaged/`. Going back to the earlier build did not bring service back.

## Cause
The store had one kind of error for a wrong checksum and for bytes that do not parse.

## Fix
The second kind stops the node, and nothing is moved: see [decision 137](../decisions/137-intact-but-unknown-is-not-damage.md).

## Tests
The store's `unknown_formats` scenarios, and `an_intact_policy_that_does_not_parse_stops_the_node_and_is_kept`.

## Cost
A file that faulty memory has made unparsable under a good checksum needs an operator.
