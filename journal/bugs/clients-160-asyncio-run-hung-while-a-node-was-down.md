# clients-160: With the Python client, `asyncio.run` could hang while a node was down

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
With one node dead, about the 15th job of 0.2 s never returned. Its payments had settled, and the stack ended in `_cancel_all_tasks`.

## Cause
`asyncio.run` cancels each task once. A task group drops a cancellation that arrives with an error, and a link to a dead node fails every 200 ms. The link then reconnected for ever.

## Fix
Each stream runs in a task of its own, so the link's task always gets its cancellation. We did not test `cancelling()` instead, because in Python 3.11 a task group can leave that count raised.

## Tests
`test_a_link_ends_with_its_event_loop_although_its_stream_fails_at_that_moment`.

## Cost
One more task for each node.
