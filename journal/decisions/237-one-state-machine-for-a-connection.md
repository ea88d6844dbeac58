# 237 One state machine for a connection, on one thread until that falls behind

**Status:** Current. It replaces the front of [204](204-a-cheaper-front.md).

## The problem
At 40,000/s the API's threads took 76 µs a transfer over gRPC and 109 over HTTP/2, of a target of 140 for the whole cluster. The profile was flat: no function had 5%.
A message passed through `tonic`, `hyper`, `h2`, three wrappers that estimated their memory, and two tasks. Each has its own locks and buffers, which leave the cache
between a connection's messages. Two threads on each node also woke about 3,000 times a second, for one or two calls each time.

## The roofline
A transfer of the contract brings a quarter of a read with it. [204](204-a-cheaper-front.md) puts their socket reads and writes at 13 µs, and the cipher needs about 2. A wake-up costs up to 31 µs, and
one thread on each of six nodes, waking every 300 µs, makes that 15 µs a transfer. So **about 30 µs** is the floor at this rate and this delay (calculated).

## Options
| Option | Verdict |
|---|---|
| Drive `h2` from one task, without `hyper` and `tonic` | Not built. It keeps the library's locks and header maps, and the guesswork about its buffers. `h2`, `hyper` and `http` were 12 to 23% of the old profile |
| **Our own framing,** with `httparse`, `prost`, `rustls`, and `axum` and `tonic` for all but the busiest calls | Chosen |
| Keep `hyper` for HTTP/1.1 | It would have needed a second way to meter memory, and the trick that rewrote its error responses |
| A fixed number of workers | One cannot carry `payday-morning`, and two pay for twice the wake-ups |
| **One thread, and up to three helpers that wake only for a backlog** | Chosen |
| A longer interval than 250 µs | Not run. Doubling it could save 7 µs, and would add a quarter of a millisecond to a median that is at its target (calculated) |

The framing is now the most exposed code that we own, although only a caller with a certificate reaches it. In return each buffer is charged exactly, and the estimates are gone.

## Results
A quiet 32-core machine, a million accounts, and one run of 4 or 5 s each, with [these programs](../experiments/front/README.md). The generator got the same framing in the next commit. Its threads are counted apart,
but it has a share in the latencies. **The framing and the threads were not measured apart.**

| Before, after | API, µs | All nodes, µs | Generator, cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| gRPC | 76, **39** | 202, 164 | 2.44, 2.04 | 5.7, 5.5 | 8.9, 7.8 |
| HTTP/2 | 109, **48** | 242, 175 | 4.30, 3.23 | 5.8, 5.7 | 8.6, 7.8 |
| HTTP/1.1 | 106, **58** | 244, 192 | 4.44, 3.65 | 5.9, 5.8 | 118, 78 |
| gRPC at 250,000/s | 21, **13** | 63, 55 | 7.27, 7.09 | 24.8, 21.1 | 87, 70 |
| `payday-morning` over HTTP/2 | 254, **160** | 399, 310 | 9.86, 9.29 | 13.5, 7.6 | 46, 14 |

With two connections (`aggregator`) the API takes 13 µs, which is mostly the wake-ups. The generator gained little, probably because its workers wake for nearly every request, so as to send it on time.

The same build, with p99 in ms over gRPC and HTTP/2. Each is one run of 3 s, so the start weighs much, and `tax-deadline` never reached its peak. `ticket-sale` ran for 10 s.

| Under 20 ms | | Missed | |
|---|---|---|---|
| `friends` | 10.0, 9.4 | `standing-orders` | 38.7, 36.0 |
| `shopping` | 8.5, 9.5 | `payroll` | 23.7, 34.5 |
| `tax-deadline` (reads) | 11.8, 12.6 | `ticket-sale` | 23.0, 29.8 |
| `correspondents` | 8.2, 8.3 | `benefits` | 33.2, 8.4 |
| `sweeps` | 9.2, 9.5 | `direct-debits` | 16.0, 22.1 |
| `gridlock` | 8.5, 8.8 | `payday-morning`, with 7 s stolen by the host | 21.0, 19.7 |
| `flaky-network` (reads) | 15.0, 15.2 | | |
| `aggregator` | 8.4, 9.2 | | |

The first three ask execution for 160,000 to 200,000 a second, or for 1,000 transfers at once, while the API is mostly idle. [238](238-stalls-while-connections-open.md) has what we found in the others.

## Checks, and what went wrong
- The API's 60 tests over sockets passed unchanged. So did the Python, Java and Rust clients' tests, `curl`, Go's client and the fuzzing of a cluster.
- `h2spec` passes 137 of its 145 cases. Six failures send a frame on a stream that has ended or was skipped, which we drop without an error. Two concern priorities, which we ignore.
- **A turn was first bounded by bytes read.** A few bytes can release a backlog, or wake a thousand streams, so it is now bounded by time ([clients-72](../bugs/clients-72-a-backlog-escaped-the-limit-on-a-turn.md)).
- Not solved: one long piece of work, such as a page of 1,000 lines, keeps the first thread from its sockets for that long.
