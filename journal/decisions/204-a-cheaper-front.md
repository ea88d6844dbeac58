# 204 A cheaper front, on the same libraries

**Status:** Replaced by [237](237-one-state-machine-for-a-connection.md), apart from the handshakes and the keys.

## The problem
At 40,000/s the front took 79 µs a transfer over gRPC and 112 over HTTP/2. The socket's read and write allow 13. Five kinds of traffic had a p99 over 120 ms.

## Where the time went
| Share of the API's threads | Kernel | `h2`, `hyper`, `http` | tokio | Allocator and copying | Ours | TLS | JSON or protobuf |
|---|---|---|---|---|---|---|---|
| gRPC | 27% | 12% | 14% | 8% | 9% | 7% | 3% |
| HTTP/2 | 14% | 23% | 9% | 16% | 8% | 4% | 3% |

No function of the front has over 5%. Each message passes through six libraries, in memory that has left the cache since the connection's last one.

| Traffic, on a quiet 32-core machine | p99 | Whose it was |
|---|---|---|
| `payday-morning`, HTTP/2 | 136 ms | The generator's first: its 7 workers used 7.0 cores. The API's 12 threads used 9.5 |
| `ticket-sale`, `standing-orders` | 160, 109 ms | The cluster's peak rate. The generator sent at most 3 ms late (p99.9), and the API's threads were mostly idle |
| The contract, HTTP/1.1 | 450 ms | The first 4 s, while pools grew one handshake at a time, on the threads that carry requests at both ends |

## What we changed
A second job had 9 to 13 of its 32 cores taken by the host, so its latencies compare only with each other. Each figure is one run.

| Change | Its own gain |
|---|---|
| The two busiest routes skip the router. A connection's timers are polled only when they fire. Futures are boxed apart, and a session is one pointer | The API's threads used 3.72 cores instead of 3.91 over HTTP/2, and 2.53 instead of 2.81 over gRPC. That is near the noise |
| Handshakes have their own threads, in the node and the generator. Its pools open up to 8 connections at once, and still start with one | With the rows above and below, HTTP/1.1 had a p99 of 1.2 s instead of 3.1, and the API used 3.9 cores instead of 5.5 |
| New keys are P-256. P-384 was only the certificate library's default, and a quarter of a reconnecting generator's CPU | Alone, it did not help HTTP/1.1: p99 was 677 ms against 450, on a disturbed host |
| The generator may use three eighths of the cores, instead of a quarter | With the first row, `payday-morning` answered 35,800/s instead of 27,200 |

## What we did not take
- **Draining an executor's queue between clock readings.** It escaped tokio's budget, and the test of fairness between callers failed. It could save 1%.
- **Opening the pools before the clock starts.** That would hide what a member's client meets after each restart.
- **Our own HTTP/2.** By the table it could remove about half of the cost, and nothing else gets near the floor. It would also be the most exposed code in the
  product. Driving `h2` from one task for each connection, without `hyper` and `tonic`, is the step to try first. Neither was built.
- **Another build profile or allocator.** Whole-program optimisation was not measured. Nor were the clients and the command line.
