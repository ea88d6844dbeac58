# 232 Short queues in an overload, and refusals at the API

**Status:** In the product. It follows [189](189-slowness-does-not-multiply-the-work.md).

## The problem

A refusal waited for a turn of execution, which is busiest just then. The gateways ran what finished in 50 ms, so every member waited behind the flood. And the rate fell, because large epochs
went to a pool whose threads had no cores ([231](231-one-cheaper-execution-thread.md)).

## The options

| Option | Verdict |
|---|---|
| Shrink the API's capacity while the node is overloaded | One member's flood would get a part of another's payroll refused |
| Refuse once a queue has not been empty for 100 ms, as CoDel does | It refuses a client that rightly keeps thousands in flight. A long fair queue harms only its own member |
| The API learns a window from the gateway's refusals | About half of the refusals would still be the gateway's (calculated) |
| **Execution publishes which queues are full, and the API refuses their calls** | Chosen. The rule stays in the core. The API begins at 80 ms and the gateway at 100, so calls that are on their way are taken |

The simulator has no API, so it runs only the gateway's refusal.

## Measurements

`meridian drill overload --highest 300000`, so 600,000/s were offered, on a 32-core EPYC with a million accounts. One run each, and none had an election. The generator's busiest thread was at 0.9 of a core or more.

| | Answered a second | Their p50, ms | A refusal's p50, p99, ms |
|---|---|---|---|
| `3a62a275` | 260,000 | 221 | 1.5, 65 |
| 231's ledger and pool, and refusals at the API | 324,000 | 189 | 1.1, **209** |
| ... and a limit of what finishes in 20 ms | 344,000 | 47 | 0.9, **559** |
| ... and no pool | 343,000 | 51 | 0.7, **568** |

**The slowest refusals got worse,** which I had not foreseen. They look like calls that met the queue's deadline of 500 ms. The largest member is served at a small part of the rate at which it sends, so when
its oldest call has waited 80 ms, its newest will wait for many times that. A queue is therefore also full if its oldest call has waited 20 ms, and it holds over 256 calls and more than it starts in 100 ms.

With that rule and 500,000/s offered, one run at `4b8f2b14` answered 362,000 a second with a p50 of 37 ms, and refusals took 0.7 and 3.7 ms. It had no election. We did not repeat it at 600,000/s.

## Bursts

`standing-orders` had a p99 of 41 ms before 231, and 28 after. Leaving the shared thread at 4 ms of 10 gave 25, a least concurrency of 4,096 gave 25, sharing out small entries 24, and none 26.
Never returning to the shared thread gave 34. These are single runs of 6 s, and only the first difference is clear. With every change it had 20.0 ms,
and over HTTP/2 21.3, so the aim is just missed. `ticket-sale` over HTTP/2 had 19.9.
