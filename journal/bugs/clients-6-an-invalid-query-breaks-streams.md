# clients-6: One invalid query broke the Rust client's streams to every node

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A statement with swapped cut-offs failed only at its deadline. With fifty of them, the same client's transfers took 3 s.

## Cause
The client could not decode the reply `invalid`, and took that for a failure of the stream. Each retry then broke another node's stream.

## Fix
Feed and statement queries are checked before they are sent, and refused at once. A reply that cannot be read, such as one from a newer node, fails
only its own attempt. That call is still retried until its deadline.

## Tests
`a_statement_whose_cutoffs_are_swapped_is_refused`, `an_invalid_query_does_not_break_the_streams_that_carry_payments` and
`a_reply_that_cannot_be_read_fails_only_its_own_call`. All failed without the fix: with `NoAnswer`, with a healthy node abandoned, and with a
payment's reply lost. The first two are the reproduction.

## Cost
A query is encoded once more. That was not measured.

## Review
A second model read the checks of both queries, and found no gap in the Rust client. A huge cursor did the same harm in the other two: see
[clients-16](clients-16-a-huge-cursor-breaks-streams.md).
