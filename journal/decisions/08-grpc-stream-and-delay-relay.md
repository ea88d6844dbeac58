# 08 Clients use a gRPC stream, and a user-space relay simulates the link

**Status:** Current. [27](27-local-cluster-of-real-processes.md) and [42](42-batch-on-a-300-microsecond-interval.md) reduce the relay's threads, and [42](42-batch-on-a-300-microsecond-interval.md) makes the API's workers batch on an interval.

- The fast path for clients is a bidirectional gRPC stream. Unary gRPC and JSON share its port.
- A protocol of our own would save a quarter of the API's CPU, but every bank would then need our client library.
- A local cluster delays its links with a relay of plain threads, because that needs no root and tokio's timer is too coarse.

## What members speak
Banks need a protocol that their tools already know. Does that cost too much, next to frames of our own? `spikes/front`
measured a port with mutual TLS, 140 connections and no ledger behind it. All figures are in µs, from one 5 s run each.

| | 50,000/s: server CPU a transfer | p99 | 300,000/s: CPU | p99 |
|---|---|---|---|---|
| Unary gRPC | 57 | 475 | 26 (saturated) | 9,314 |
| HTTP/1.1 and JSON | 43 | 375 | | |
| **A gRPC stream** | 40 | 350 | 17 | 718 |
| … lingering 500 µs to batch | 35 | 833 | 14 | 1,046 |
| Our own frames | 30 | 325 | 13 | 660 |

**The fast path is a two-way gRPC stream that sends whatever is due, without lingering.** Our own frames would save a
quarter of the port's CPU, and cost every member a client library. Unary gRPC and JSON share the port for convenience;
curl and Python's grpcio both worked against it. HTTP/1.1 has one request in flight on a connection, so 140 of them and
5 ms commits cap it at 28,000/s: JSON needs batches, or HTTP/2.

We expected batching to be the lever. But 140 connections barely batch: 500 µs gathered 1.2 transfers a message at
50,000/s. Fewer threads did more. The same 300,000/s took 4.2 cores on eight workers, and 2.0 on two, though those were
saturated (p99 2,273 µs). As in 06, the cost is in waking up.

## Putting 1 ms between two sites on one machine
A local cluster should need no root, which rules out the kernel's traffic shaping. So links pass through a relay. We gave
it 18 links of 4,000 messages a second each.

| Relay | µs late: mean | p99 | % of a core a link |
|---|---|---|---|
| None (the probe's own time, part of every row) | 36 | 98 | |
| `tokio::time::sleep` | 634 | 1,201 | 6.9 |
| tokio and timerfd, one worker | 398 | 776 | 5.4 |
| tokio and timerfd, four workers | 176 | 354 | 11.8 |
| **Blocking threads, timer slack removed** | 132 | 260 | 14.9 |

Plain threads won. Their error makes the link slower than stated, so it counts against us.

## Traps
- **tokio's timer is too coarse to measure with.** As a relay it turned 1 ms into 1.6. As the load's pacer it added 0.7 ms
  to the median and 1.6 ms to p99, and by bunching requests it *hid* 39% of the server's CPU. Load is paced by timerfd.
- **A cut cannot drop bytes**, since that corrupts TLS. The relay holds them until the cut heals. Its kernel still
  acknowledges them, so nodes must detect failure by their own round trips, not by TCP's keep-alive.
- **p99.9 from a 5 s run does not repeat.** The chosen relay gave 436 µs once and 5,143 another time.

Not measured: a real network card, handshakes, slow readers, or a 2-core machine.
