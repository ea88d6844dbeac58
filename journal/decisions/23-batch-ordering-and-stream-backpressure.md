# 23 Order a batch only where its transfers conflict, and let HTTP/2 slow a slow reader

**Status:** Current, except that [111](111-batches-are-independent-and-chains-keep-order.md) makes order optional and a payroll fast. [54](54-fair-queueing-without-quotas.md) adds `any_order` and a share of the node for each member, and [50](50-transfer-lookups-go-to-the-leader.md) builds the lookup that answered 501.

- The transfers of a JSON batch run one after another only where they share an ID or an account.
- A client that stops reading its stream is slowed by HTTP/2 flow control, so the server needs no queue of replies for it.
- Three kinds of error never reached the client, because of the way in which a connection was closed. All three are fixed.

[08](08-grpc-stream-and-delay-relay.md) chose a gRPC stream as the fast path. This entry is about what the experiment left out:
batches, slow readers and refusals.

## A batch "in order"
A batch of JSON transfers is promised "each on its own, in order". The ledger underneath promises no order at all.

| Reading | A batch that funds an account and then spends from it | 1,000 transfers cost |
|---|---|---|
| Only the results are in order | may be declined, and a decline is for ever | one commit |
| Strictly one after another | settles | 1,000 commits |
| **One after another only where they share an ID or an account** | settles | the longest such chain |

We chose the last. Two credits to one account look independent, and we had meant to let them run together. But their
order decides which of them overflows, so they wait too, and the rule has no exception.

What follows a `retry` in a chain is not started. Otherwise it could be declined for want of money that the retried
transfer is about to bring.

The price is the payroll: 1,000 debits of one account took 2.5 s with no delay between the sites, and 8.7 s with 1 ms each
way (one run each, on a busy machine). A limit of 2 s would have answered every such batch in part, so the limit is 15 s.
A bank that needs no order among its debits can say so: see [54](54-fair-queueing-without-quotas.md).

## A client that stops reading
The usual shape for a stream is a task that reads and a task that writes, with a queue between them that someone must bound.
Ours is a single `Stream` that hyper polls for the response. It reads the next calls only when it has no reply to write. If
the client stops reading, hyper stops polling, nothing more is read, and HTTP/2's window stops the client.

Apart from that, each connection has an allowance of 16,384 calls, held from the start of a call until its reply is
collected. Past it the answer is `retry` at once.

**A trap.** `h2` hangs up when a peer's unread small frames exceed a budget of half the connection's window. It is a defence
against floods, but the backlog of a short stall looks the same. With a window of 1 MiB, hyper's default, a node that was
paused while 10,000 calls arrived singly broke the connection as it woke. The window is now 8 MiB, a frame for each call of
the allowance, and `a_stream_survives_the_backlog_of_a_pause` fails without it.

## Refusals that never arrived
Three errors were sent correctly and not heard. We found the first by a test and the others by trying real clients.
- In TLS 1.3 the client's handshake ends before the server has judged its certificate. Our client said "connection closed".
  It now waits for the server's first bytes, which are either HTTP/2's settings or the alert.
- Closing a socket with unread bytes sends a reset, which overtakes the alert. curl without a certificate said "Connection
  reset by peer". The port now closes its half and drains the other.
- A 404 left the request's body unread, which ends an HTTP/1.1 connection, and Python's next request on it failed. Refused
  and oversized bodies are now read and dropped, for up to 10 s.

Requests that are not HTTP at all, or whose URL is absurdly long, are still refused by hyper, with an empty body.

## Smaller choices
- **The handshake decides who may use a port.** A check in each handler could be forgotten in the next one.
- **A node is known to TLS by a made-up name** under `.invalid`, as well as by its hosts. Machines may share a host or sit
  behind a relay, and a1 must not pass for a2.
- **Unknown JSON fields are refused.** To ignore `"currency": "EUR"` is to move money on a guess.
- **`GET /v1/transfers/ID` is 501 until it exists.** The natural 404 would mean "this transfer never happened".
- **The OpenAPI document is written by hand** and tested against the routes and the fields served. Deriving it would have put
  a web library's annotations on the ledger's own types.
