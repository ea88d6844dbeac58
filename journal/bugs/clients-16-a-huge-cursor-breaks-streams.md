# clients-16: A huge cursor broke the Python and Java clients' streams

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Against a lab, a Python feed with a cursor of 600,000 characters was retried until its timeout, and the nodes ended its streams with `decoded message length too large`.

## Cause
A node ends a stream whose message exceeds 512 KiB, with all the calls on it. Only the Rust client checked a cursor before sending it.

## Fix
Both clients refuse a cursor of more than 10,000 characters with `invalid_cursor`, as a node does.

## Tests
`test_a_cursor_that_would_break_the_stream_is_refused_without_being_sent` and its Java twin failed without the fix.

## Cost
None.

## Review
A second model found by reading that many cursors could still exceed the limit together: see clients-19.
