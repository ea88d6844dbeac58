# security-3: One member could exhaust a node's memory with a few kilobytes, and a client that took no replies was never closed

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Valid requests for a feed, with a closed HTTP/2 window, held 175 MiB for every 75 KB sent, for ever. Batches behind an unread reply, unfinished gRPC
messages and request bodies did the same. A revoked certificate could do it too.

## Cause
Admission control counted the calls in the node, and nothing counted bytes. The 60 s limit was TCP's, which never fires under HTTP/2 flow control.

## Fix
`api/src/memory/` charges each member for heads, bodies, waiting batches, replies, a stream's buffers, and the data that waits inside the HTTP/2 library.
A member may hold 256 MiB, or what is free of a pool of 768 MiB, and all together stop at 1 GiB. Beyond its budget a member gets 429 `too_much_memory`, `retry`
or `RESOURCE_EXHAUSTED`. A connection is closed only if it takes still more, or takes no reply for a minute. A refused connection may have 8 requests.

The first attempt charged a flat 1.5 MiB for a stream, and closed connections without a reason. It cut an honest member off at 171 streams.
In the second, a member whose streams had grown past its budget stayed there. Such streams are now ended.

The charges are estimates. Not charged are a connection's own buffers, which the limit on connections bounds, and operators.

## Tests
- `api/tests/api/memory.rs` has six. With the first attempt, `a_member_is_served_on_a_stream_on_each_of_its_1024_connections` lost its connection, and
  `a_refused_connection_may_have_only_a_few_requests` failed. Three more failed with the budget switched off, and the last without the ending of large streams.
- `a_client_that_takes_no_reply_is_closed_and_one_that_takes_a_long_reply_slowly_is_not` failed without the time limit. `memory/budget.rs` tests the sums.
- With 12 connections, the reproduction grew a node by 293 MiB (`feed`), 256 (`batch`), 18 (`grpc`) and 149 (`body`). The deaf client was closed after 65 s.

## Cost
A few atomic operations for each call, and a lock and sometimes a further poll for each read of a socket. That was not measured. When two or more
members use their whole budgets at once, a third's shrinks, to no less than 1 MiB. A client that leaves one stream unread for a minute may lose the connection.

## Review
A second model ran 140 banks with two Python clients each, with full batches and feeds, and no connection was closed. Reading found that idle streams could
keep a member over its budget, which is [security-15](security-15-idle-streams-keep-a-member-refused.md). The estimates were read, and not measured again.
