# 284 A review of the front and the hot path

This is model-reviewed, by a model that wrote none of [the new front](../decisions/237-one-state-machine-for-a-connection.md). It found no panic from input, no lost wake-up, no smuggled request and no wrong answer about money.

## Found
| Bug | | Status |
|---|---|---|
| [clients-80](../bugs/clients-80-two-buffers-escaped-the-budget.md) | A member could hold 870 MiB on a budget of 256 | Fixed |
| [clients-81](../bugs/clients-81-a-malformed-chunk-got-no-outcome.md) | A transfer with a malformed chunk got no outcome | Fixed |
| [clients-82](../bugs/clients-82-close-notify-was-not-answered.md) | A client's `close_notify` was not answered | Fixed |
| [clients-83](../bugs/clients-83-a-request-out-of-order-was-never-answered.md) | A request on a skipped stream was never answered | Fixed |
| [clients-84](../bugs/clients-84-costly-messages-delay-other-members.md) | A member's costly messages delay the others | Open |
| [clients-85](../bugs/clients-85-large-cold-pools-displace-their-own-handshakes.md) | Large cold pools at one address displace their own handshakes | Open |

## The two fronts side by side
A lab of each got 42 hand-written HTTP/1 exchanges, and calls from `curl`, `httpx`, `grpcio`, Go and Java 17, with a good and a revoked certificate.
They covered pipelining, chunks, `Expect`, HEAD, HTTP/1.0, odd targets, oversized heads and bodies, compression, deadlines and pings. These differences remain:

| Request | Before | Now |
|---|---|---|
| Both a length and `chunked`, or `chunked` twice | Served | 400, on purpose |
| `Exchange` over HTTP/1.1 | 200 | `UNIMPLEMENTED` |
| An unknown gRPC method, while its request stays open | `UNIMPLEMENTED` at once | No answer until the request ends |

Both fronts share two faults. Over HTTP/2 neither sends `100 Continue`, so Java waits if it has asked for one. Both reset the stream of a large request that they refuse unread, and some clients then report the reset and not the refusal.

## Read, with nothing found
- The executor's wake-ups and locks, the handshakes, revocation, flow control and HPACK.
- Records that are written into their frames, pages without a reference count, packed rows, the pool of execution, refusals on the API's threads, guessed rows and members' hints.
- A poll's queries as one message, paced iterations, reports that wait for a write, and the cheaper heartbeats. The simulator splits that message, so only real processes see one with several queries.

## Tests
- `a_stream_is_charged_for_its_longest_message_however_its_bytes_are_split` had gone with the earlier front. It is back, over sockets.
- `a_caller_with_one_job_does_not_wait_for_all_of_anothers` failed 17 of 100 runs, because about 1,000 empty jobs now fit in a time slice. Each job now takes a hundredth of a slice at least, and the limit is 100.
- The simulator's check of a listing had come to excuse any account that its reference ledger lacks. It now does so only after a recovery.

## Not done
The generator's new clients were not read, and `h2spec` was not run again.
