# clients-50: On a slow line, the clients filled it with copies of their large calls

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
An import of 100,000 accounts needs 1.8 MB. At 2 Mbit/s it carried 17 MB, and failed after 65 s.

## Cause
A ping queued behind the batch, so each node in turn seemed silent, and got a copy. Batches of transfers did the same in all three clients.

## Fix
See [decision 152](../decisions/152-space-out-the-copies-of-bulky-calls.md).

## Tests
`slow_line.rs` in the Rust client, and `a_slow_line_is_not_filled_with_copies_of_a_large_batch` in Python and Java.
