# clients-72: A stream's backlog escaped the limit on a turn

**Status:** Fixed. No release had it.

**Found by:** Its author's reading of [the new front](../decisions/237-one-state-machine-for-a-connection.md).

## How it showed
A client held its replies back, sent a backlog of calls, and then sent empty DATA frames. Each frame made the stream read another 1,000 calls in the same turn.
Those beyond the member's share were refused, and no budget counts a refusal that waits: about 11 MB for each megabyte of backlog (calculated).

## Cause
The count of calls began anew at each event, but refusals come back only in the next turn.

## Fix
The count lasts until the stream has been given its answers. A turn is also bounded by time, however many streams have been woken. That costs one reading of the clock for each event.

## Test
`a_stream_with_a_backlog_takes_no_more_calls_until_it_has_sent_their_replies`. The bound on time has no test.
