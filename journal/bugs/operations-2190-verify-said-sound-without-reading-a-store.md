# operations-2190: `verify` said `sound` without reading a store

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
Both stores had lost every object. A `verify` that began in the last moments of an outage exited with 0.

## Cause
It chose the readers of old records among the nodes that were ready in one earlier status. With none, all skipped them, which the verdict took for `--old-records none`.

## Fix
A site without a ready node gets a reader too. And whatever the reason, unread old records make the verdict `incomplete` unless `none` was asked for.

## Tests
`old_records_that_were_asked_for_and_that_nobody_has_read_are_a_gap`.

## Cost
None.
