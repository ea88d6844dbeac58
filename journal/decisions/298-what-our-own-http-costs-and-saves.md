# 298 What our own HTTP costs and saves

**Status:** Current. It confirms [237](237-one-state-machine-for-a-connection.md), by a smaller margin than that entry suggests.

## The problem
The project prefers well-kept libraries, and `framing` is 1,700 lines of our own. 237 changed the framing and the threads together, and never tried `h2` without `hyper`.

## What `h2` would cost
[A harness](../experiments/front/README.md) serves small POSTs as a node's API does, with one task for each connection, but without TLS, JSON or a ledger. These are the serving thread's µs for a request,
in three alternating runs of 3 s on a busy machine.

| | `framing` | `h2`, driven directly |
|---|---|---|
| 8,300 a second over 47 connections, as at one node under the contract | 11.0, 10.5, 9.7 | 16.4, 18.7, 18.9 |
| 40,000 a second over 2 | 3.1, 3.0, 3.5 | 6.8, 6.4, 6.9 |

A transfer of the contract is 1.25 requests, so `h2` would add **about 9 µs to the 175** that it costs over HTTP/2 (calculated). So only about a sixth of the 61 µs that 237 saved needed our own HTTP/2.
The rest came from dropping `hyper`, `tonic` and the second thread. A real node has a colder cache than the harness, so the true share may be larger.

We keep `framing`. It also charges each buffer to its member exactly, where `h2` needed three wrappers that guessed. Whoever values the library above 5% of the CPU should build that design; the harness shows how to drive it.

## Parts that a crate could do
| Part | Verdict |
|---|---|
| HTTP/1.1's heads and chunk sizes, protocol buffers, TLS, dates | `httparse`, `prost`, `rustls` and `httpdate` do them already |
| HPACK and its Huffman code, 250 lines; frames, 110 | `h2` does not export them. We know of no separate crate that is as well kept, and measured none |

## Conformance
| Check | Before | Now |
|---|---|---|
| `h2spec --strict` | 141 of 146 | **146** |
| `curl`, Go, Java 17 and `httpx` over both versions, and `nghttp`: small, full, oversized and refused batches, each plain, with `Expect`, and without a length | 119 of 135 | **135** ([clients-86](../bugs/clients-86-ordinary-clients-failed-over-http2.md)) |

Data on a closed stream now gets `STREAM_CLOSED`. That needs no memory of closed streams, only the number of the newest one that the node has reset itself. Frames on older ones are still dropped.
An unknown gRPC method is still refused only once its request has ended.
